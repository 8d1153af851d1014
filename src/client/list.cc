// Listing. A cursor is a partition and a position in it. Each in-sync copy is asked for a short
// page, so no node is held up, and the pages are merged, since each copy evicts on its own.
#include "base/error.h"
#include "client/round.h"

namespace leasehold {
namespace {

using client::Call;

constexpr uint64_t kEndCursor = uint64_t{kPartitions} << 32;
constexpr size_t kMaxPartitionsAtOnce = 256;
constexpr size_t kRemoveAtOnce = 4096;

using Placed = std::pair<uint64_t, wire::Listed>;  // With its cursor.

// The pages of some partitions in a row, the first from a position and the rest from their start.
class Pages final : public client::Conversation {
 public:
  Pages(std::string_view prefix, uint64_t cursor, size_t partitions)
      : prefix_(prefix),
        cursor_(cursor),
        end_(std::min(((cursor >> 32) + partitions) << 32, kEndCursor)) {}

  Result<> fetch(Call& call, const client::Routes& routes) {
    client::Round round(call, *this);
    for (uint64_t id = cursor_ >> 32; id < end_ >> 32; ++id) {
      bool asked = false;
      for (const Copy& copy : routes.map.partitions[id].chain) {
        if (copy.state != CopyState::kInSync) continue;
        if (!routes.map.members[copy.member].up)
          return Error{Errc::kUnavailable, "a copy of some keys is down"};
        round.add(*routes.endpoints[copy.member], id);
        asked = true;
      }
      if (!asked) return Error{Errc::kUnavailable, "some keys have no copy up"};
    }
    round.run();
    return result_;
  }

  // Up to here, every copy has told all that it has.
  uint64_t end() const { return end_; }

  std::vector<Placed> merged() {
    std::erase_if(found_, [&](const Placed& each) { return each.first >= end_; });
    std::sort(found_.begin(), found_.end(), [](const Placed& a, const Placed& b) {
      return std::tie(a.first, a.second.key, b.second.version) <
             std::tie(b.first, b.second.key, a.second.version);
    });
    found_.erase(
        std::unique(found_.begin(), found_.end(),
                    [](const Placed& a, const Placed& b) { return a.second.key == b.second.key; }),
        found_.end());
    return std::move(found_);
  }

 private:
  bool emit(size_t partition, uint32_t id, client::Lane& lane) override {
    const auto from = static_cast<uint32_t>(partition == cursor_ >> 32 ? cursor_ : 0);
    wire::append_request(lane.out.text(), id,
                         wire::List{static_cast<PartitionId>(partition), from, prefix_});
    return true;
  }

  void on_reply(size_t partition, const client::Reply& reply) override {
    wire::Listing listing;
    if (reply.status != wire::Status::kOk || !wire::decode(reply.body, listing))
      return on_failure(partition, reply.error(), true);
    if (listing.next < kEndPosition) end_ = std::min(end_, partition << 32 | listing.next);
    for (wire::Listed& object : listing.objects) {
      found_.emplace_back(partition << 32 | position_of(hash_key(object.key)), std::move(object));
    }
  }

  void on_failure(size_t /*partition*/, const Error& error, bool /*sent*/) override {
    result_ = error;
  }

  std::string_view prefix_;
  uint64_t cursor_;
  uint64_t end_;
  std::vector<Placed> found_;
  Result<> result_;
};

}  // namespace

Result<ListPage> Client::list(std::string_view prefix, uint64_t cursor, size_t limit) const {
  if (prefix.size() > kMaxKeySize || limit == 0 || cursor > kEndCursor) {
    return Error{Errc::kInvalidArgument,
                 "a listing needs a prefix of at most 1024 bytes, a limit above 0, and a cursor "
                 "from an earlier page"};
  }
  Call call(*cores_->core());
  ListPage page;
  for (size_t partitions = 4; cursor < kEndCursor;) {
    const auto routes = call.core().router.routes(call);
    LH_TRY(routes);
    Pages pages(prefix, cursor, partitions);
    const uint64_t asked_to = pages.end();
    if (const Result<> fetched = pages.fetch(call, **routes); !fetched.ok()) {
      if (fetched.error().code != Errc::kUnavailable) return fetched.error();
      call.note(fetched.error());
      LH_TRY(call.pause());
      continue;
    }
    call.progressed(boot_time());
    for (auto& [place, object] : pages.merged()) {
      // Keys at one position stay on one page, since no cursor lies between them.
      if (page.objects.size() >= limit && place != cursor) {
        page.next = place;
        return page;
      }
      cursor = place;
      page.objects.push_back(
          {std::move(object.key), object.size, object.version, object.keep, object.reads_left});
    }
    cursor = pages.end();
    partitions = cursor == asked_to ? std::min(2 * partitions, kMaxPartitionsAtOnce) : 1;
  }
  return page;
}

Result<uint64_t> Client::remove_prefix(std::string_view prefix) const {
  uint64_t removed = 0;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    const Result<ListPage> page = list(prefix, *cursor, kRemoveAtOnce);
    LH_TRY(page);
    std::vector<std::string_view> keys;
    for (const ObjectInfo& object : page->objects) keys.emplace_back(object.key);
    for (const Result<bool>& existed : remove_many(keys)) {
      LH_TRY(existed);
      removed += *existed ? 1 : 0;
    }
    cursor = page->next;
  }
  return removed;
}

}  // namespace leasehold
