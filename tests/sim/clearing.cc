#include "clearing.h"

#include "wire/prefix_mark.h"

namespace leasehold::sim {

using Step = client::PrefixWalk::Step;

void Clearing::heard(const Request& request, const wire::Frame& reply) {
  if (request.sent < began_) return;
  const wire::Type type = request.header.type;
  if (type == wire::Type::kRemove && reply.header.status == wire::Status::kAbsent)
    on_removed(request);
  if (reply.header.status != wire::Status::kOk) return;
  if (wire::Vacant vacant; type == wire::FindVacant::kType && wire::decode(reply.body, vacant))
    on_vacant(request, vacant);
  if (wire::Survey survey; type == wire::Type::kList && wire::decode(reply.body, survey))
    on_survey(request, survey);
}

std::optional<Time> Clearing::missing_by(const std::string& key) const {
  const auto cleared = cleared_.find(Key(key).partition());
  if (cleared == cleared_.end() || listed_.contains(key)) return std::nullopt;
  return cleared->second;
}

Clearing::Place Clearing::place_of(const Request& request, PartitionId id, Term term) const {
  if (fleet_->setting.lone) return {};
  const std::vector<uint64_t>& chain = fleet_->chain_in(id, term);
  const size_t before = std::ranges::find(chain, request.incarnation) - chain.begin();
  LH_CHECK(before < chain.size());
  return {before, chain.size() - before - 1};
}

// A request of an earlier call may leave only now, if its connection was still being made. So it
// counts only if it has this prefix, and the copies before it have said that they have nothing.
void Clearing::on_vacant(const Request& request, const wire::Vacant& vacant) {
  const auto asked = request.as<wire::FindVacant>();
  if (asked.prefix != prefix_) return;
  for (const auto& [id, term] : asked.partitions) {
    if (std::ranges::count(vacant.partitions, id) == 0) continue;
    const Place place = place_of(request, id, term);
    std::vector<Time>& answers = vacant_at_[{id, term}];
    if (place.before != answers.size() || (!answers.empty() && request.sent < answers.back()))
      continue;
    answers.push_back(fleet_->world.now());
    if (place.after == 0) cleared_.emplace(id, answers.back());
  }
}

void Clearing::on_survey(const Request& request, const wire::Survey& survey) {
  const auto list = request.as<wire::List>();
  if (list.prefix != prefix_) return;
  for (const wire::Listed& object : survey.listing.objects) listed_.insert(object.key);
  listed_.insert(survey.unsettled.begin(), survey.unsettled.end());
  if (list.merging) return;  // The holders of a merge are in no chain's order.
  const Place place = place_of(request, list.partition, survey.term);
  auto& [walk, page, answered, answered_at] = progress_[list.partition];
  if (list.from != walk.from || walk.step == Step::kMark) return;
  if (place.before == 0) {
    page = survey;
  } else if (place.before != answered || request.sent < answered_at || survey.term != page.term) {
    return;
  }
  page.holders_outside |= survey.holders_outside;
  page.listing.next = std::min(page.listing.next, survey.listing.next);
  answered = place.after == 0 ? 0 : place.before + 1;
  answered_at = fleet_->world.now();
  if (place.after > 0 || walk.step == Step::kDone) return;
  walk.advance(page);
  if (walk.step == Step::kDone) cleared_.emplace(list.partition, answered_at);
}

void Clearing::on_removed(const Request& request) {
  const Key key(request.as<wire::Remove>().key);
  client::PrefixWalk& walk = progress_[key.partition()].walk;
  if (walk.step == Step::kMark &&
      wire::PrefixMark::in(key.text) == wire::PrefixMark::of(prefix_, walk.mark_term))
    walk.tried_mark(true);
}

}  // namespace leasehold::sim
