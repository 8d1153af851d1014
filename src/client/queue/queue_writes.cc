#include "client/queue/queue_writes.h"

#include "base/error.h"
#include "client/core/questions.h"
#include "client/placement/placement.h"

namespace leasehold::client {
namespace {

// Sends it for no reply. False unless all of it has left.
bool post(Endpoint& head, const wire::Confirm& confirm) {
  const Time now = boot_time();
  const rpc::Reactor::Scope reactor;
  Stream* stream = head.open_stream(*reactor, now);
  if (stream == nullptr) return false;
  wire::append_request(stream->out.text(), 0, confirm);
  reactor->flush(now);
  return stream->out.empty();
}

}  // namespace

Result<> check_item(const QueueItem& item, uint64_t limit) {
  if (item.step == wire::kNoStep)
    return fail(Errc::kInvalidArgument, "a step is below {}", wire::kNoStep);
  if (limit == 0 || size_of(item) <= limit) return {};
  return fail(Errc::kInvalidArgument, "an item of {} is larger than the queue's limit of {}",
              format_size(size_of(item)), format_size(limit));
}

Result<> check_part_name(std::string_view name) {
  if (!name.empty() && name.size() <= wire::kMaxPartName) return {};
  return fail(Errc::kInvalidArgument, "the name of an item or a part has 1 to {} bytes",
              wire::kMaxPartName);
}

Result<> check_key_of_part(std::string_view key) {
  if (key.size() <= kMaxKeySize) return {};
  return fail(Errc::kInvalidArgument,
              "the names of the queue, its readers, the item and the part are {} bytes too long",
              key.size() - kMaxKeySize);
}

Result<> check_has_groups(const Routes& routes) {
  if (routes.map.hashing == Hashing::kByGroup) return {};
  return Error{Errc::kInvalidArgument,
               "items of parts need a cluster that has groups of keys turned on"};
}

Result<> check_holder_is_up(const Routes& routes, PartitionId partition) {
  if (!routes.has_singles() || !lacks_its_holder(routes.map, routes.partition(partition)))
    return {};
  return Error{Errc::kUnavailable, "the item's name belongs to a node that is down",
               Reason::kOnlyCopyDown};
}

Error error_of_put(const Error& last, bool in_doubt) {
  if (!in_doubt || last.code == Errc::kUnavailable || last.code == Errc::kInterrupted) return last;
  return {Errc::kUnavailable, "the put may have happened, and its retry failed: " + last.message};
}

void send_confirm(Call& call, Endpoint& head, const wire::Confirm& confirm) {
  if (confirm.admission == 0 && post(head, confirm)) return;
  Call attempt = call.one_attempt(0s, call.core().part<Placement>().silence_timeout(0));
  clean_up(attempt, head, Question(confirm));
}

}  // namespace leasehold::client
