// Cuts one stream of a set into shards, and puts them in order.
#pragma once

#include "weights/records.h"
#include "weights/set.h"

namespace leasehold::weights {

class StreamWriter {
 public:
  StreamWriter(Client client, Set set, size_t stream, Duration wait)
      : records_(std::move(client)), set_(std::move(set)), stream_(stream), wait_(wait) {}

  const Client& client() const { return records_.client(); }
  Result<> write(std::span<const Bytes> parts);
  Result<> read(uint64_t offset, MutableBytes buffer) const;
  Result<std::string> receipt();
  Result<> withdraw();

 private:
  // Puts the next shards, each of which is some parts end to end.
  Result<> send(std::span<const std::vector<Bytes>> shards);

  Records records_;
  Set set_;
  size_t stream_;
  Duration wait_;
  uint64_t taken_ = 0;
  uint64_t shards_sent_ = 0;
  Moves moves_;
  std::string unsent_;  // The start of a shard that the last write() did not fill.
  bool failed_ = false;
};

}  // namespace leasehold::weights
