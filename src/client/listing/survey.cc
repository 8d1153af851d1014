#include "client/listing/survey.h"

#include <bitset>

#include "base/error.h"
#include "client/listing/vacancy.h"
#include "client/reads/counts.h"
#include "client/reads/own_reads.h"

namespace leasehold::client {
namespace {

using wire::Listed;

// Only below `next` has every copy told all that it has.
void merge(wire::Listing& listing) {
  std::vector<std::pair<uint32_t, Listed>> placed;
  for (Listed& object : listing.objects) {
    const uint32_t position = position_of(hash_key(object.key));
    if (position < listing.next) placed.emplace_back(position, std::move(object));
  }
  std::sort(placed.begin(), placed.end(), [](const auto& a, const auto& b) {
    return std::tie(a.first, a.second.key, b.second.version) <
           std::tie(b.first, b.second.key, a.second.version);
  });
  listing.objects.clear();
  for (auto& [position, object] : placed) {
    if (listing.objects.empty() || listing.objects.back().key != object.key)
      listing.objects.push_back(object);
    Listed& merged = listing.objects.back();
    merged.leased |= object.leased;
    if (merged.version == object.version)
      merged.reads_left = std::min(merged.reads_left, object.reads_left);
  }
}

Error copy_is_down() { return {Errc::kUnavailable, "a copy of some keys is down"}; }

bool is_in_chain(const Partition& partition, uint16_t member) {
  return std::ranges::count(partition.chain, member, &Copy::member) > 0;
}

// The member that sends the last layer of a merge that has no room, if it is up. Any other merge is
// waited for. A client is not told which holders have been compared, so `no_room` is also its only
// proof that the merge has begun.
std::optional<uint16_t> last_restorer(const PartitionMap& map, const Partition& partition) {
  if (partition.chain.empty() || partition.dormant.size() != 1 || !partition.no_room)
    return std::nullopt;
  return restorer_of(map, partition);
}

// A page that may list what this client has consumed fails.
void await_own_counts(Call& call, const PartitionMap& map, std::string_view prefix,
                      std::span<Page> pages) {
  Core& core = call.core();
  std::bitset<kAllPartitions> asked;
  for (const Page& page : pages) asked.set(page.partition);
  std::bitset<kAllPartitions> owed;
  const auto is_owed = [&](std::string_view key, uint64_t hash) {
    const PartitionId id = map.partition_of(hash);
    if (!asked[id] || !key.starts_with(prefix)) return false;
    owed.set(id);
    return true;
  };
  Call brief = Call::following_the_map(core, std::min<Duration>(call.remaining() / 4, 1s));
  if (deliver_counts(brief, core.part<Counts>().find(is_owed)).ok()) return;
  owed.reset();
  core.part<Counts>().find(is_owed);
  for (Page& page : pages) {
    if (owed[page.partition]) page.error = {Errc::kUnavailable, "a read cannot be counted yet"};
  }
}

}  // namespace

Result<> Surveyor::fetch(std::span<Page> pages) {
  const auto routes = call_.core().router.routes(call_);
  LH_TRY(routes);
  routes_ = *routes;
  // No node is asked about such a partition, so none would tell of a newer map.
  const auto has_no_copy = [&](const Page& page) {
    return (is_lasting() || is_single(page.partition)) &&
           routes_->partition(page.partition).chain.empty();
  };
  if (std::ranges::any_of(pages, has_no_copy)) {
    LH_TRY(call_.core().router.bring_up_to_date(call_));
    routes_ = call_.core().router.current();
  }
  pages_ = pages;
  answered_.assign(pages.size(), 0);
  holders_.clear();
  for (Page& page : pages) {
    const Partition& partition = routes_->partition(page.partition);
    page.survey = {.listing = {.next = kEndPosition}, .term = partition.term};
    page.error.reset();
    page.survey.partial = partition.chain.empty();
    holders_.emplace_back();
    const std::optional<uint16_t> restorer = last_restorer(routes_->map, partition);
    page.merging = aim_ != Aim::kInspect && restorer.has_value();
    if (page.merging) holders_.back().push_back(*restorer);
    for (const Copy& copy : partition.chain) {
      holders_.back().push_back(copy.member);
      if (!routes_->map.members[copy.member].up) page.error = copy_is_down();
    }
  }
  if (!call_.core().part<Counts>().empty()) await_own_counts(call_, routes_->map, prefix_, pages);
  for (bool asked = true; std::exchange(asked, false);) {
    Round round(call_, *this);
    for (size_t i = 0; i < pages.size(); ++i) asked |= ask(round, i);
    round.run();
  }
  for (Page& page : pages) merge(page.survey.listing);
  return judge_gaps(pages);
}

// A single partition has no key of a prefix that has never had one copy. Only its head's reply
// shows that the map which says so is new enough, so a page that got none still fails.
Result<> Surveyor::judge_gaps(std::span<Page> pages) {
  const auto is_single_gap = [](const Page& page) {
    return is_single(page.partition) && (page.survey.partial || page.survey.holders_outside);
  };
  Result<bool> singles_count = true;
  if (std::ranges::any_of(pages, is_single_gap))
    singles_count = call_.core().router.finds_singles(call_, prefix_);
  LH_TRY(singles_count);
  for (Page& page : pages) {
    if (is_single_gap(page) && !*singles_count)
      page = {page.partition, page.from, {.listing = {.next = kEndPosition}}};
    if (page.survey.partial && !is_lasting() && routes_->partition(page.partition).chain.empty())
      page.error = {Errc::kUnavailable, "some keys have no copy up"};
  }
  return {};
}

Result<> Surveyor::pause() {
  for (const auto& [node, why] : std::exchange(passed_over_, {})) waited_for_.insert(node);
  return call_.pause();
}

Endpoint& Surveyor::next_copy(size_t i) const {
  return *routes_->endpoints[holders_[i][answered_[i]]];
}

void Surveyor::add_holders(size_t i, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    const std::optional<uint16_t> member = routes_->map.find(node);
    if (!member || !routes_->map.members[*member].up) {
      pages_[i].error = copy_is_down();
    } else if (std::ranges::count(holders_[i], *member) == 0) {
      holders_[i].insert(holders_[i].begin() + 1, *member);
    }
  }
}

bool Surveyor::ask(Round& round, size_t i) {
  Page& page = pages_[i];
  if (page.error || answered_[i] == holders_[i].size()) return false;
  Endpoint& node = next_copy(i);
  if (const auto failed = passed_over_.find(&node); failed != passed_over_.end()) {
    page.error = failed->second;
    return false;
  }
  round.add(node, i, waited_for_.contains(&node) ? kNever : first_silence_timeout(call_));
  return true;
}

bool Surveyor::emit(size_t i, uint32_t id, Stream& stream) {
  const Page& page = pages_[i];
  wire::append_request(stream.out.text(), id,
                       wire::List{page.partition, page.from, prefix_, is_lasting(), page.merging});
  return true;
}

void Surveyor::on_reply(size_t i, const Reply& reply) {
  wire::Survey& all = pages_[i].survey;
  wire::Survey one;
  if (reply.status != wire::Status::kOk || !wire::decode(reply.body, one)) {
    pages_[i].error = reply.error();
    all.partial |= is_single(pages_[i].partition) && reply.status == wire::Status::kUnknown;
    return;
  }
  if (one.term != all.term) {
    pages_[i].error = {Errc::kUnavailable, "the partition of some keys has changed"};
    return;
  }
  if (pages_[i].merging && answered_[i] == 0) {
    add_holders(i, one.holders);
  } else if (!is_in_chain(routes_->partition(pages_[i].partition), holders_[i][answered_[i]])) {
    for (Listed& object : std::exchange(one.listing.objects, {}))
      one.unsettled.push_back(std::move(object.key));
  }
  ++answered_[i];
  all.holders_outside |= one.holders_outside;
  all.partial |= one.partial;
  all.listing.next = std::min(all.listing.next, one.listing.next);
  std::move(one.listing.objects.begin(), one.listing.objects.end(),
            std::back_inserter(all.listing.objects));
  std::move(one.unsettled.begin(), one.unsettled.end(), std::back_inserter(all.unsettled));
}

void Surveyor::on_failure(size_t i, const Error& error, bool /*sent*/) {
  pages_[i].error = error;
  passed_over_.emplace(&next_copy(i), error);
}

}  // namespace leasehold::client
