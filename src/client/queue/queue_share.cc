// Shares of a batch. One is only a list of items and their claims, so it reads as any get does.
//
// Invariant: a fetch gives bytes only if each item's head has said, after they were read, that its
// claim is live. An item does not change while it is there, so they are that item's.
#include <map>

#include "base/error.h"
#include "client/core/questions.h"
#include "client/placement/placement.h"
#include "client/process.h"
#include "client/queue/queue_items.h"
#include "client/queue/queue_renewer.h"
#include "client/queue/queue_views.h"

namespace leasehold {

struct client::ShareState {
  void add(TakenItem item, const wire::Held& lease) {
    item.number = items.size();
    for (TakenItem& piece : pieces_of(item)) {
      piece.number = items.size();
      piece.data = nullptr;
      piece.view.reset();
    }
    items.push_back(std::move(item));
    leases.push_back(lease);
  }
  // The queue, or its reader's lane.
  std::string_view holder() const { return queue_of(items[0].key); }

  std::vector<TakenItem> items;
  std::vector<wire::Held> leases;  // One for each.
};

namespace {

using client::ShareState;
using wire::Standing;

// An item in a share's text.
struct SharedItem {
  std::string key;
  uint64_t size = 0;
  uint64_t step = wire::kNoStep;
  bool redelivered = false;
  wire::Held lease;
  std::vector<wire::PartSize> parts;  // By their keys.
  LH_FIELDS(m.key, m.size, m.step, m.redelivered, m.lease, m.parts)
};

// Leaves in `unsure` those of which no head could tell.
Result<> ask_heads_once(client::Call& call, const client::Routes& routes, std::string_view queue,
                        std::vector<wire::Held>& unsure) {
  std::map<uint16_t, std::vector<std::vector<wire::Held>>> by_head;
  for (const wire::Held& lease : std::exchange(unsure, {})) {
    if (routes.head_of(lease.item.partition) == nullptr) {
      unsure.push_back(lease);
      continue;
    }
    auto& lists = by_head[routes.way(lease.item.partition).head];
    if (lists.empty() || lists.back().size() == wire::kMaxTake) lists.emplace_back();
    lists.back().push_back(lease);
  }
  client::Questions<wire::Hold> questions(call);
  for (const auto& [head, lists] : by_head) {
    for (const std::vector<wire::Held>& list : lists) {
      questions.add(*routes.endpoints[head], {.queue = queue, .items = list, .only_asks = true},
                    call.core().part<client::Placement>().silence_timeout(0));
    }
  }
  const auto answers = questions.ask();
  auto next = answers.begin();
  for (const auto& [head, lists] : by_head) {
    for (const std::vector<wire::Held>& list : lists) {
      const Result<wire::Standings>& answer = *next++;
      if (!answer.ok() && answer.error().code != Errc::kUnavailable) return answer.error();
      const bool heard = answer.ok() && answer->items.size() == list.size();
      for (size_t i = 0; i < list.size(); ++i) {
        const Standing standing = heard ? answer->items[i] : Standing::kUnsure;
        if (standing == Standing::kEnded) return Error{Errc::kLeaseInvalid, wire::kClaimEnded};
        if (standing == Standing::kGone)
          return Error{Errc::kLeaseInvalid,
                       "the item's lease has ended: it is done, or was dropped or removed"};
        if (standing != Standing::kLive) unsure.push_back(list[i]);
      }
    }
  }
  return {};
}

Result<> check_leases(client::Core& core, std::string_view queue, std::vector<wire::Held> unsure) {
  for (client::Call call(core);;) {
    const auto routes = core.router.routes(call);
    LH_TRY(routes);
    LH_TRY(ask_heads_once(call, **routes, queue, unsure));
    if (unsure.empty()) return {};
    call.note({Errc::kUnavailable, "no head can tell yet whether an item's lease is live"});
    LH_TRY(call.pause());
  }
}

Result<> copy_unmapped(const Client& client, std::span<const TakenItem> pieces) {
  std::vector<std::string_view> keys;
  std::vector<MutableBytes> buffers;
  for (const TakenItem& piece : pieces) {
    if (piece.view) continue;
    keys.emplace_back(piece.key);
    buffers.emplace_back(piece.data, piece.size);
  }
  const std::vector<Maybe<uint64_t>> sizes = client.get_many_into(keys, buffers);
  for (size_t i = 0; i < sizes.size(); ++i) {
    LH_TRY(sizes[i]);
    if (*sizes[i] != buffers[i].size()) return Error{Errc::kLeaseInvalid, "the item has gone"};
  }
  return {};
}

}  // namespace

Result<Share> Batch::share(std::span<const size_t> indices) const {
  auto state = std::make_shared<ShareState>();
  for (const size_t index : indices) {
    LH_TRY(client::check_index(index, items_.size()));
    const TakenItem& item = items_[index];
    state->add(item,
               core_->inherited() ? claims_->inherited(item.number) : claims_->share(item.number));
  }
  return Share(Queue(cores_, claims_ ? wire::root_of(claims_->queue()) : "", {}), std::move(state));
}

Result<Share> Batch::detach() {
  if (core_->inherited()) return client::parents_batch();
  Result<Share> all = share(client::all_indices(items_.size()));
  if (all.ok() && claims_) claims_->detached = true;
  return all;
}

Result<Share> Share::share(std::span<const size_t> indices) const {
  auto state = std::make_shared<ShareState>();
  for (const size_t index : indices) {
    LH_TRY(client::check_index(index, state_->items.size()));
    state->add(state_->items[index], state_->leases[index]);
  }
  return Share(queue_, std::move(state));
}

std::span<const TakenItem> Share::items() const { return state_->items; }

std::string Share::text() const {
  std::vector<SharedItem> all;
  for (const TakenItem& item : state_->items) {
    all.push_back({item.key, item.size, item.step.value_or(wire::kNoStep), item.redelivered,
                   state_->leases[item.number]});
    for (const TakenItem& part : item.parts) all.back().parts.push_back({part.key, part.size});
  }
  return wire::encode(all);
}

Result<Share> Queue::share(std::string_view text) const {
  const Error malformed{Errc::kInvalidArgument, "that is not the text of a share of this queue"};
  std::vector<SharedItem> all;
  if (!wire::decode(text, all)) return malformed;
  auto state = std::make_shared<ShareState>();
  for (SharedItem& each : all) {
    const std::optional<wire::ItemKey> key = wire::ItemKey::parse(each.key);
    if (!key || wire::root_of(key->queue) != name_ || each.lease.item.partition >= kAllPartitions ||
        each.lease.claim == 0)
      return malformed;
    TakenItem item = client::describe_item(*key, each.step, each.size, each.redelivered, 0);
    item.key = std::move(each.key);
    for (wire::PartSize& part : each.parts) client::add_part(item, std::move(part.name), part.size);
    const auto is_a_part = [](const TakenItem& part) {
      return wire::PartKey::parse(part.key).has_value();
    };
    if (key->seal == item.parts.empty() || !std::ranges::all_of(item.parts, is_a_part) ||
        (!state->items.empty() && queue_of(item.key) != state->holder()))
      return malformed;
    state->add(std::move(item), each.lease);
  }
  return Share(*this, std::move(state));
}

Result<Fetched> Share::fetch(const FetchOptions& options) const {
  Fetched fetched{state_->items};
  if (fetched.items.empty()) return fetched;
  const Client client = queue_.client();
  std::vector<TakenItem> pieces;
  for (TakenItem& item : fetched.items)
    std::ranges::move(client::pieces_of(item), std::back_inserter(pieces));
  if (options.view) client::map_pieces(client, pieces);
  LH_TRY(client::give_buffers(pieces, options.buffers, fetched.memory));
  const Result<> copied = copy_unmapped(client, pieces);
  if (!copied.ok() && copied.error().code != Errc::kLeaseInvalid) return copied.error();
  LH_TRY(check_leases(*queue_.cores_->core(), state_->holder(), state_->leases));
  LH_TRY(copied);
  auto next = pieces.begin();
  for (TakenItem& item : fetched.items) {
    for (TakenItem& piece : client::pieces_of(item)) piece = std::move(*next++);
    client::watch_views(item, state_->leases[item.number]);
  }
  return fetched;
}

std::vector<Result<bool>> Share::done() const {
  return done(client::all_indices(state_->items.size()));
}

std::vector<Result<bool>> Share::done(std::span<const size_t> indices, const Additions& add) const {
  return end(indices, add, false);
}

std::vector<Result<bool>> Share::hand_back(std::span<const size_t> indices,
                                           const Additions& add) const {
  return end(indices, add, true);
}

std::vector<Result<bool>> Share::end(std::span<const size_t> indices, const Additions& add,
                                     bool goes_on) const {
  if (const Result<> valid = client::check_end(state_->items, add, indices.size(), goes_on);
      !valid.ok())
    return std::vector<Result<bool>>(indices.size(), valid.error());
  std::vector<client::Finishing> items;
  for (const size_t index : indices) {
    if (const Result<> valid = client::check_index(index, state_->items.size()); !valid.ok())
      return std::vector<Result<bool>>(indices.size(), valid.error());
    items.push_back({&state_->items[index], state_->leases[index]});
  }
  if (items.empty()) return {};
  return client::finish_items(*queue_.cores_->core(), items, add, client::all_indices(items.size()),
                              goes_on);
}

Result<> Share::hand_back() const {
  if (state_->items.empty()) return {};
  client::Core& core = *queue_.cores_->core();
  client::Call call(core);
  LH_TRY(core.router.routes(call));
  auto& renewer = core.part<client::Renewer>();
  LH_TRY(renewer.start());
  const auto claims = std::make_shared<client::Claims>(state_->holder());
  // It does not know the leases' TTL, so it tries for as long as any call.
  for (const wire::Held& lease : state_->leases)
    claims->add(lease, call.remaining(), call.started());
  claims->mark_returning(wire::Return::kFailed);
  renewer.keep(claims, kNever);
  renewer.hand_back(claims);
  return {};
}

}  // namespace leasehold
