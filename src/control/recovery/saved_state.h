// What a node keeps of its cluster in its segment: the newest map that it has adopted, and the
// processes that have registered from that segment. Each is saved before anything rests on it.
#pragma once

#include <memory>

#include "control/etcd/records.h"
#include "control/recovery/storage.h"

namespace leasehold::control {

class SavedState {
 public:
  SavedState(std::string name, Member self, Storage storage, DataPlane& data);

  static bool is_of_an_earlier_release(std::string_view found);

  // Reads what the last process left.
  Result<> open();
  // Notes this process. It must come before the process registers.
  Result<> enlist();
  Result<> keep(std::shared_ptr<const PartitionMap> map);
  // Promises to adopt no further map of a lower epoch. If the next map is `ordered` by an operator,
  // it counts as one under which the copies have changed.
  Result<> raise_floor(uint32_t epoch, bool ordered);
  // It must come before an edit of the saved map is sent that brings those processes up.
  Result<> note_admissions(const std::vector<Member>& admitted);
  // Each save counts as progress, by which a copy of the segment from before it is known.
  Result<> save();
  // A node on its own has no map to keep its jobs in.
  const std::string& lone_jobs() const { return record_.lone_jobs; }
  Result<> keep_lone_jobs(std::string jobs) {
    record_.lone_jobs = std::move(jobs);
    return save();
  }
  // Lets go of the map, so that another cluster's may be adopted.
  void leave_cluster();

  // Whether this cluster's map with that lineage is the saved one, or may follow it.
  bool admits(const Lineage& lineage) const;

  // The last map under which this node's copies took a write, or were filled or erased.
  Lineage last_change() const { return last_change(data_.sum_of_versions()); }
  Version last_version(PartitionId id) const { return data_.last_version(id); }

  const std::shared_ptr<const PartitionMap>& shared_map() const { return map_; }
  const PartitionMap& map() const { return *map_; }                 // Of epoch 0 if there is none.
  const std::string& cluster_name() const { return record_.name; }  // That the map was under.
  const std::vector<NodeId>& admitting() const { return record_.admitting; }
  uint32_t floor() const { return record_.floor; }
  const Ancestry& ancestry() const { return ancestry_; }  // As it was found.
  uint64_t progress() const { return progress_; }
  bool would_lose_objects() const { return storage_.would_lose_objects(); }

 private:
  struct Record {
    std::string name;
    uint32_t floor = 0;
    Ancestry ancestry;  // This process is last, once it has enlisted.
    std::string map;
    uint64_t versions = 0;  // Their sum when that map was saved.
    Lineage changed;        // The last change before then.
    bool ordered = false;
    std::string lone_jobs;          // 0.3.0 lacks it.
    uint32_t format = 0;            // Its writer's kRecordFormat, from 6 on.
    std::vector<NodeId> admitting;  // See Vote.

    using IsMessage = void;
    static void fields(auto& m, auto& coder) {
      coder(m.name, m.floor, m.ancestry, m.map, m.versions, m.changed, m.ordered);
      if (!is_at_end(coder)) coder(m.lone_jobs);
      if (!is_at_end(coder)) coder(m.format, m.admitting);
    }
  };

  bool is_listed(const Ancestry::Process& process) const;
  Lineage last_change(uint64_t versions) const;

  const std::string name_;
  const Member self_;
  Storage storage_;
  MapPacker packer_;
  DataPlane& data_;
  Record record_;
  Ancestry ancestry_;
  std::shared_ptr<const PartitionMap> map_ = std::make_shared<PartitionMap>();
  uint64_t progress_ = 0;
  bool enlisted_ = false;
};

}  // namespace leasehold::control
