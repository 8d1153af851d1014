#include "save/snapshot.h"

#include "base/checksum.h"
#include "client/core/questions.h"
#include "client/reads/holding.h"

namespace leasehold::save {
namespace {

using client::Call;
using Step = wire::Snapshot::Step;

constexpr Duration kSilence = wire::kLongestHold / 2;
constexpr Duration kRenewEvery = wire::kSnapshotTtl / 10;
constexpr int kMostRestarts = 5;
constexpr size_t kMostCursors = 32;  // For each worker.
constexpr uint16_t kNoHead = UINT16_MAX;
constexpr uint16_t kNotNeeded = kNoHead - 1;

bool is_no_partition(PartitionId id) { return id >= kAllPartitions; }

bool may_pass(const Error& error) {
  return error.code == Errc::kUnavailable || error.code == Errc::kLeaseInvalid;
}

// It has no complete copy up, but it has never taken a key with the prefix.
bool is_not_needed(const client::Routes& routes, PartitionId id, std::string_view prefix) {
  return is_single(id) &&
         (routes.head_of(id) == nullptr || !routes.partition(id).dormant.empty()) &&
         !routes.map.may_have_singles_with(prefix);
}

// A merge that has room is waited for. One that has none may last, so its holders are asked.
Result<> check_heads(const client::Routes& routes, std::string_view prefix,
                     bool passes_stuck_merges) {
  for (PartitionId id = 0; id < routes.partition_count(); ++id) {
    if (is_not_needed(routes, id, prefix)) continue;
    const Partition& partition = routes.partition(id);
    const bool passes = passes_stuck_merges && partition.no_room && partition.dormant.size() == 1;
    if (routes.head_of(id) == nullptr || !(partition.dormant.empty() || passes))
      return Error{Errc::kUnavailable, "some keys have no complete copy up"};
  }
  return {};
}

}  // namespace

struct Snapshot::Cursor {
  PartitionId partition = 0;
  uint64_t saved_below = 0;
  uint64_t from = 0;
  std::optional<uint64_t> next;  // Set once the page has come.
  std::vector<Sighting> page;
};

class Snapshot::Pages final : public client::Conversation {
 public:
  Pages(const Snapshot& snapshot, std::span<Cursor> cursors)
      : snapshot_(snapshot), cursors_(cursors) {}

  std::optional<Error> failure;

 private:
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  bool emit(size_t i, uint32_t id, client::Stream& stream) override {
    const Cursor& at = cursors_[i];
    wire::append_request(stream.out.text(), id,
                         wire::ReadSnapshot{snapshot_.prefix_, snapshot_.id_, at.partition,
                                            at.saved_below, at.from});
    return true;
  }

  void on_reply(size_t i, const client::Reply& reply) override {
    Result<wire::SnapshotPage> page = reply.as_reply_to<wire::ReadSnapshot>();
    if (!page.ok()) return on_failure(i, page.error(), true);
    Cursor& at = cursors_[i];
    at.next = page->next;
    const Time then = snapshot_.cuts_[snapshot_.heads_[at.partition]].now;
    for (wire::SnapshotObject& object : page->objects) {
      object.grant.released = true;  // The snapshot keeps it, so it needs no lease or deadline.
      object.grant.ttl = wire::kMaxDuration;
      auto holding =
          std::make_shared<client::Holding>(snapshot_.core_, reply.endpoint, reply.stream,
                                            std::exchange(object.grant, {}), reply.now);
      const Duration age = object.arrived == Time(0) ? 0s : then - object.arrived;
      at.page.push_back({std::move(object), at.partition, snapshot_.heads_[at.partition], age,
                         std::move(holding)});
    }
  }

  void on_failure(size_t /*i*/, const Error& error, bool /*sent*/) override {
    if (!failure || failure->code == Errc::kUnavailable) failure = error;
  }

  const Snapshot& snapshot_;
  std::span<Cursor> cursors_;
};

std::vector<Result<wire::Cut>> Snapshot::tell(Call& call, Step step,
                                              std::span<const uint16_t> members) const {
  const wire::Snapshot request{prefix_, id_, step};
  client::Questions<wire::Snapshot> questions(call);
  for (const uint16_t member : members)
    questions.add(*routes_->endpoints[member], request, kSilence);
  return questions.ask();
}

// So that no write is held while a connection is made, or for a node that is down.
Result<> Snapshot::ping(Call& call) const {
  LH_TRY(check_heads(*routes_, prefix_, /*passes_stuck_merges=*/true));
  client::Questions<wire::Ping> pings(call);
  for (const uint16_t member : members_)
    pings.add(*routes_->endpoints[member], wire::Ping{}, members_.size() > 1 ? kSilence : kNever);
  for (const auto& answer : pings.ask()) LH_TRY(answer);
  return {};
}

Result<> Snapshot::hold_and_cut(Call& call) {
  LH_TRY(ping(call));
  id_ = core_.next_write_id();
  const Time began = boot_time();
  vacant_layers_.clear();
  for (const Result<wire::Cut>& answer : tell(call, Step::kHold, members_)) {
    const Result<wire::Cut> held = cut_in(answer);
    LH_TRY(held);
    std::ranges::copy(held->vacant_layers, std::back_inserter(vacant_layers_));
  }
  std::ranges::sort(vacant_layers_);
  renewals_.emplace(core_, [this] {
    for (rpc::sleep(kRenewEvery); !rpc::Task::current()->interrupted(); rpc::sleep(kRenewEvery)) {
      Call call = Call::in_background(core_, kSilence);
      tell(call, Step::kRenew, members_);
    }
  });
  cuts_.assign(routes_->endpoints.size(), {});
  heads_.assign(routes_->partition_count(), kNoHead);
  for (PartitionId id = kPartitions; id < routes_->partition_count(); ++id) {
    if (is_not_needed(*routes_, id, prefix_)) heads_[id] = kNotNeeded;
  }
  for (std::vector<uint16_t> asked = members_;;) {
    const bool had_all = has_all_heads();
    LH_TRY(gather_cuts(call, asked));
    // No hold may have run out before the last partition was cut.
    if (!had_all && boot_time() - began >= wire::kLongestHold)
      return Error{Errc::kUnavailable, "the partition of some keys is changing heads"};
    if (has_all_heads()) {
      if (!had_all && members_.size() > 1) tell(call, Step::kLetGo, members_);
      std::erase_if(asked, [&](uint16_t member) { return !cuts_[member].awaits_writes; });
    }
    if (asked.empty()) return check_none_is_missed(call);
    if (call.remaining() <= 0s || call.interrupted(boot_time()))
      return Error{Errc::kUnavailable,
                   "writes of the prefix are still in flight, or it has no head"};
    rpc::sleep(
        std::clamp<Duration>((boot_time() - began) / 4, 1ms, has_all_heads() ? 100ms : 10ms));
  }
}

Result<> Snapshot::check_none_is_missed(Call& call) const {
  if (std::ranges::count(heads_, kNotNeeded) == 0) return {};
  const Result<bool> needs_them = core_.router.finds_singles(call, prefix_);
  LH_TRY(needs_them);
  if (!*needs_them) return {};
  return Error{Errc::kUnavailable, "the prefix got values with one copy as the save began"};
}

bool Snapshot::has_all_heads() const { return std::ranges::count(heads_, kNoHead) == 0; }

// A node that has come up since the hold might have taken writes.
Result<wire::Cut> Snapshot::cut_in(const Result<wire::Cut>& answer) const {
  LH_TRY(answer);
  const wire::Cut& cut = *answer;
  if (cut.terms.size() != cut.headed.size() || std::ranges::any_of(cut.headed, is_no_partition) ||
      std::ranges::any_of(cut.occupied, is_no_partition))
    return wire::malformed_reply();
  if (std::ranges::any_of(cut.headed, [&](PartitionId id) { return id >= heads_.size(); }))
    return Error{Errc::kUnavailable, "the single partitions were made as the save began"};
  if (cut.membership != wire::membership_of(routes_->map))
    return Error{Errc::kUnavailable, "a node has come or gone as the save began"};
  return cut;
}

// The nodes say who heads what, since moves can outdate every map before a client has used it. Of
// two that cut a partition, the later head may have writes that the earlier took after its cut.
Result<> Snapshot::gather_cuts(Call& call, std::span<const uint16_t> members) {
  client::Questions<wire::Snapshot> questions(call);
  for (const uint16_t member : members) {
    wire::Snapshot request{prefix_, id_, Step::kCut, {}, vacant_layers_};
    for (size_t id = 0; id < heads_.size(); ++id) {
      if (heads_[id] != kNoHead && heads_[id] != member) request.cut_elsewhere.push_back(id);
    }
    questions.add(*routes_->endpoints[member], request, kSilence);
  }
  const auto answers = questions.ask();
  std::vector<Term> earliest(kAllPartitions, std::numeric_limits<Term>::max());
  for (size_t i = 0; i < members.size(); ++i) {
    Result<wire::Cut> cut = cut_in(answers[i]);
    LH_TRY(cut);
    for (size_t n = 0; n < cut->headed.size(); ++n) {
      if (cut->terms[n] >= earliest[cut->headed[n]]) continue;
      earliest[cut->headed[n]] = cut->terms[n];
      heads_[cut->headed[n]] = members[i];
    }
    cuts_[members[i]] = *std::move(cut);
  }
  for (const uint16_t member : members) {
    for (std::vector<PartitionId>* ids : {&cuts_[member].headed, &cuts_[member].occupied})
      std::erase_if(*ids, [&](PartitionId id) { return heads_[id] != member; });
    // One that it had cut with a write in flight would otherwise pass for empty.
    if (std::ranges::count(heads_, member) != std::ssize(cuts_[member].headed))
      return Error{Errc::kUnavailable, "a partition has lost its head as the save began"};
  }
  return {};
}

Result<> Snapshot::take() {
  for (Call call(core_);;) {
    core_.router.refresh(call);  // No node checks the map.
    const Result<std::shared_ptr<const client::Routes>> routes = core_.router.routes(call);
    LH_TRY(routes);
    routes_ = *routes;
    members_.clear();
    for (size_t member = 0; member < routes_->endpoints.size(); ++member) {
      if (routes_->map.members[member].up) members_.push_back(member);
    }
    Result<> cut = hold_and_cut(call);
    if (cut.ok()) break;
    end();
    if (!may_pass(cut.error())) return cut;
    call.note(cut.error());
    LH_TRY(call.pause());
  }
  for (const wire::Cut& cut : cuts_)
    occupied_.insert(occupied_.end(), cut.occupied.begin(), cut.occupied.end());
  std::ranges::sort(occupied_);  // That spreads the work over the nodes.
  return {};
}

// A node that does not hear of it lets the snapshot expire.
void Snapshot::end() {
  renewals_.reset();
  if (id_ == 0 || core_.inherited()) return;
  Call call = Call::in_background(core_, kSilence / 4);
  tell(call, Step::kEnd, members_);
  id_ = 0;
}

bool is_gone(client::Core& core, const client::Endpoint& node) {
  const std::shared_ptr<const client::Routes> now = core.router.current();
  const size_t member = std::ranges::find(now->endpoints, &node) - now->endpoints.begin();
  return member == now->endpoints.size() || !now->map.members[member].up;
}

Result<> Snapshot::fetch(std::span<Cursor> cursors) {
  for (Call call(core_);;) {
    Pages pages(*this, cursors);
    client::Round round(call, pages);
    for (size_t i = 0; i < cursors.size(); ++i) {
      if (!cursors[i].next) round.add(head_of(cursors[i].partition), i);
    }
    round.run();
    if (!pages.failure) return {};
    if (pages.failure->code != Errc::kUnavailable) return *pages.failure;
    for (const Cursor& at : cursors) {
      if (!at.next && is_gone(core_, head_of(at.partition)))
        return Error{Errc::kLeaseInvalid, pages.failure->message};
    }
    call.note(*pages.failure);
    LH_TRY(call.pause());
  }
}

// A partition's last request only lets the node free its last page.
Result<> Snapshot::walk(const Workers& workers, Visit visit) {
  const size_t at_once =
      std::clamp<size_t>(occupied_.size() / (4 * client::kCopiers), 1, kMostCursors);
  for (std::vector<Cursor> cursors; workers.going();) {
    for (size_t next = 0; cursors.size() < at_once && (next = begun_++) < occupied_.size();)
      cursors.push_back({occupied_[next]});
    if (cursors.empty()) break;
    LH_TRY(fetch(cursors));
    std::erase_if(cursors, [](const Cursor& at) { return at.from == kEndPosition; });
    std::vector<Sighting> seen;
    uint64_t positions = 0;
    for (Cursor& at : cursors) {
      std::ranges::move(at.page, std::back_inserter(seen));
      const uint64_t next = at.next.value_or(at.from);
      positions += next - at.from;
      at = {at.partition, next, next};
    }
    LH_TRY(visit(seen));
    positions_walked_ += positions;
  }
  return {};
}

Result<bool> Snapshot::was_evicted(const Sighting& sighting) {
  const std::string& key = sighting.object.key;
  Cursor at{sighting.partition, 0, position_of(hash_key(key))};
  LH_TRY(fetch({&at, 1}));
  return std::ranges::none_of(at.page, [&](const auto& each) { return each.object.key == key; });
}

double Snapshot::fraction_walked() const {
  return static_cast<double>(positions_walked_) /
         static_cast<double>(std::max<size_t>(occupied_.size(), 1) * kEndPosition);
}

Result<> check_complete(const client::Routes& routes, std::string_view prefix) {
  return check_heads(routes, prefix, /*passes_stuck_merges=*/false);
}

Result<> restart_if_lost(absl::FunctionRef<Result<>()> use_a_snapshot) {
  for (int restarts = 0;; ++restarts) {
    Result<> result = use_a_snapshot();
    if (result.ok() || result.error().code != Errc::kLeaseInvalid) return result;
    if (restarts == kMostRestarts)
      return fail(Errc::kUnavailable, "a node failed in each attempt: {}", result.error().message);
  }
}

}  // namespace leasehold::save
