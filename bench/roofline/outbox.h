// What waits to be sent on one socket. Values are not copied, so they must stay in place.
#pragma once

#include <deque>
#include <vector>

#include "bench/model_frame.h"
#include "leasehold/types.h"
#include "wire/splice.h"

namespace leasehold::bench {

class Outbox {
 public:
  void add(const ModelFrame& frame, std::span<const MutableBytes> value);
  bool flush(const Fd& socket);  // False if some is left.

 private:
  ssize_t send_some(const Fd& socket);

  std::deque<ModelFrame> frames_;
  std::vector<iovec> parts_;
  size_t parts_sent_ = 0;
  size_t value_bytes_ = 0;
  wire::Splicer splicer_;
};

}  // namespace leasehold::bench
