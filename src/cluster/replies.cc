#include "cluster/replies.h"

namespace leasehold::cluster {
namespace {

// Requests of one connection that await a later reply. A peer's are bounded by their partitions.
constexpr int64_t kMaxDeferred = 4096;

}  // namespace

void Replies::send(uint32_t id, wire::Response response) {
  const Status status = response.status;
  timer_.on_reply(id);
  const bool tentative = !tentative_.empty() && tentative_.erase(id) > 0;
  if (!to_peer() && !tentative && (status == Status::kFull || status == Status::kCopyFull))
    ++engine_.puts_refused;
  wire::Header header{.status = status, .id = id, .epoch = engine_.replica.epoch()};
  if (!response.body) {
    return wire::append_frame(out_, header,
                              wire::Outcome{response.version, engine_.replica.ticks(),
                                            std::move(response.why.message), response.why.reason});
  }
  header.size = static_cast<uint32_t>(response.body->size());
  wire::Encoder{out_}(header);
  out_.append(*response.body);
}

void Replies::send_read(uint32_t id, Reads::Answer answer) {
  const Status status = answer.status;
  send(id, status, answer.version,
       status == Status::kWrongNode ? "the node does not serve that partition now"
       : status == Status::kUnknown ? "no complete copy of the key's partition is up"
       : status == Status::kAskHead ? "only the head of its partition grants an object with reads"
       : status == Status::kBusy    ? "a write to the key is in flight, or its miss or its read "
                                      "cannot be recorded on enough copies yet"
                                    : "");
}

bool Replies::accept_key(uint32_t id, std::string_view key) {
  const Result<> valid = check_key(key);
  if (!valid.ok()) send(id, Status::kInvalid, 0, valid.error().message);
  return valid.ok();
}

// Each waiter holds the outlet, so its use count is how many there are.
std::optional<Waiter> Replies::defer(uint32_t id) {
  if (to_peer() || outlet_.use_count() < kMaxDeferred) return Waiter{outlet_.lock(), id};
  send(id, Status::kBusy, 0, "too many requests are waiting on this connection");
  return std::nullopt;
}

}  // namespace leasehold::cluster
