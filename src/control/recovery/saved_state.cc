#include "control/recovery/saved_state.h"

#include "base/error.h"

namespace leasehold::control {
namespace {

// Besides the one that the map lists, only the last few can still come to be listed.
constexpr size_t kMaxProcesses = 16;

}  // namespace

SavedState::SavedState(std::string name, Member self, Storage storage, DataPlane& data)
    : name_(std::move(name)),
      self_(std::move(self)),
      storage_(std::move(storage)),
      data_(data),
      record_{.name = name_, .ancestry = {.unrecorded_boots = storage_.unrecorded_boots}} {}

bool SavedState::is_of_an_earlier_release(std::string_view found) {
  Record record;
  return wire::decode(found, record) && record.format < kRecordFormat;
}

Result<> SavedState::open() {
  const std::string found = std::exchange(storage_.found, {});
  const Error unreadable =
      fail(Errc::kInvalidArgument, "the segment's copy of the map is not in this version's format");
  if (!found.empty() && !wire::decode(found, record_)) return unreadable;
  ancestry_ = record_.ancestry;
  if (record_.map.empty()) return {};
  Result<PartitionMap> map = unpack_map(record_.map);
  if (!map.ok()) return unreadable;
  map_ = std::make_shared<const PartitionMap>(*std::move(map));
  return {};
}

bool SavedState::is_listed(const Ancestry::Process& process) const {
  const auto index = map_->find(self_.id);
  return index && map_->members[*index].incarnation == process.incarnation;
}

Result<> SavedState::enlist() {
  if (std::exchange(enlisted_, true)) return {};
  std::vector<Ancestry::Process>& processes = record_.ancestry.processes;
  if (processes.size() >= kMaxProcesses)
    processes.erase(processes.begin() + (is_listed(processes[0]) ? 1 : 0));
  processes.push_back({self_.incarnation});
  return save();
}

Lineage SavedState::last_change(uint64_t versions) const {
  return versions == record_.versions ? record_.changed : tip_of(map_->lineage);
}

Result<> SavedState::keep(std::shared_ptr<const PartitionMap> map) {
  const uint64_t versions = data_.sum_of_versions();
  const bool ordered = map->epoch >= record_.floor && std::exchange(record_.ordered, false);
  const bool changes_jobs = map_->epoch != 0 && map->jobs != map_->jobs;
  record_.changed = ordered || changes_jobs ? tip_of(map->lineage) : last_change(versions);
  record_.versions = versions;
  record_.name = name_;
  if (map->lineage != map_->lineage) record_.admitting.clear();
  record_.map = packer_.pack(*map_, *map);
  map_ = std::move(map);
  Ancestry& ancestry = record_.ancestry;
  if (std::ranges::any_of(ancestry.processes, std::bind_front(&SavedState::is_listed, this)))
    ancestry.unrecorded_boots = 0;
  return save();
}

Result<> SavedState::raise_floor(uint32_t epoch, bool ordered) {
  if (epoch <= record_.floor && ordered == record_.ordered) return {};
  record_.floor = std::max(record_.floor, epoch);
  record_.ordered = ordered;
  return save();
}

Result<> SavedState::note_admissions(const std::vector<Member>& admitted) {
  std::vector<NodeId>& noted = record_.admitting;
  const size_t before = noted.size();
  for (const Member& member : map_->members) {
    const auto takes_its_place = [&](const Member& each) {
      return each.id == member.id || each.address == member.address;
    };
    if (std::ranges::any_of(admitted, takes_its_place) && std::ranges::count(noted, member.id) == 0)
      noted.push_back(member.id);
  }
  return noted.size() == before ? Result<>() : save();
}

Result<> SavedState::save() {
  if (enlisted_) record_.ancestry.processes.back().progress = progress_ + 1;
  record_.format = kRecordFormat;
  LH_TRY(storage_.save(wire::encode(record_)));
  if (enlisted_) ++progress_;
  return {};
}

void SavedState::leave_cluster() {
  map_ = std::make_shared<PartitionMap>();
  record_ = {.name = name_, .ancestry = std::move(record_.ancestry)};
}

bool SavedState::admits(const Lineage& lineage) const {
  return epoch_of(lineage) >= std::max(record_.floor, map_->epoch) &&
         includes(lineage, map_->lineage);
}

}  // namespace leasehold::control
