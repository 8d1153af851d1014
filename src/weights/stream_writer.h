// Cuts one stream of a set into shards, and puts them in order.
#pragma once

#include "weights/records.h"
#include "weights/set.h"

namespace leasehold::weights {

class StreamWriter {
 public:
  StreamWriter(Client client, Set set, size_t stream, Duration wait)
      : records_(std::move(client)), set_(std::move(set)), stream_(stream), wait_(wait) {}
  virtual ~StreamWriter() = default;

  const Client& client() const { return records_.client(); }
  Result<> write(std::span<const Bytes> parts);
  Result<> read(uint64_t offset, MutableBytes buffer) const;
  virtual Result<std::string> receipt();
  virtual Result<> finish() { return {}; }
  virtual bool owes_base() const { return false; }  // Whether finish() has much to store.
  Result<> withdraw();

 protected:
  // Puts the next units, each of which is some parts end to end.
  virtual Result<> send(std::span<const std::vector<Bytes>> shards);
  virtual Result<> read_sent(uint64_t part, uint64_t at, MutableBytes piece) const;

  Records records_;
  Set set_;
  size_t stream_;
  Duration wait_;
  uint64_t unit_ = set_.shard_bytes;  // What the stream is cut into.
  uint64_t taken_ = 0;
  uint64_t units_sent_ = 0;
  Moves moves_;
  std::string unsent_;  // The start of a unit that the last write() did not fill.
  bool failed_ = false;
};

}  // namespace leasehold::weights
