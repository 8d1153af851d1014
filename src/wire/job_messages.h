// How a node tells of its jobs.
#pragma once

#include "wire/messages.h"

namespace leasehold::wire {

// On one node.
struct JobUse {
  uint64_t share_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t evictable_bytes = 0;
  uint64_t leased_bytes = 0;
  uint64_t kept_bytes = 0;
  uint64_t writing_bytes = 0;
  uint64_t objects = 0;
  uint64_t connections = 0;
  uint64_t puts_refused = 0;
  uint64_t waiting_puts = 0;
};

struct ReportedJob {
  JobRecord record;
  JobUse use;
  Duration idle{0};  // For so long it has surely had no client that needed this node.
  bool overcommitted = false;
  bool counting = false;        // The node has yet to find some of its older objects.
  bool awaits_clients = false;  // It would be idle, but for those of an earlier process.
  LH_FIELDS(m.record, m.use, m.idle, m.overcommitted, m.counting, m.awaits_clients)
};

struct JobReport {
  uint64_t cluster = 0;
  uint32_t epoch = 0;
  uint64_t membership = 0;  // Stands for the processes that the node's map lists as up.
  uint32_t members_up = 0;
  uint32_t partitions = 0;  // In which it is in sync.
  bool serving = false;     // Otherwise a census may leave it out.
  std::vector<ReportedJob> jobs;
  LH_FIELDS(m.cluster, m.epoch, m.membership, m.members_up, m.partitions, m.serving, m.jobs)
};

struct ListJobs {
  static constexpr Type kType{38};
  using Reply = JobReport;
  uint16_t port = 0;  // A job's client holds it open while it lives. See node/former_clients.h.
  LH_FIELDS(m.port)
};

}  // namespace leasehold::wire
