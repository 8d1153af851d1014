#include "client/process.h"

#include "client/core/helpers.h"
#include "client/core/janitor.h"
#include "client/placement/placement.h"
#include "client/presence.h"
#include "client/queue/queue_readers.h"
#include "client/queue/queue_renewer.h"
#include "client/queue/queue_reserver.h"
#include "client/reads/carried_values.h"
#include "client/reads/counts.h"
#include "client/reads/damaged_copies.h"
#include "client/reads/lease_renewer.h"
#include "client/reads/own_reads.h"
#include "client/reads/read_patterns.h"
#include "client/reads/shown_tokens.h"
#include "client/writes/abandoned_writes.h"
#include "client/writes/leftovers.h"
#include "client/writes/task_writes.h"
#include "wire/secret.h"

namespace leasehold::client {
namespace {

class AllChores final : public Chores {
 public:
  explicit AllChores(Core& core) : core_(core) {}

  void begin(rpc::Executor& executor) override {
    if (core_.has_job_secret) executor.start([this] { stay_connected(core_); });
  }
  Time look(rpc::Executor& executor) override {
    return std::min({core_.part<LeaseRenewer>().renew_due(executor), resend_counts(core_, executor),
                     fence_old_writes(core_, executor)});
  }
  void finish() override { deliver_last_counts(core_); }
  void while_waiting_on(Endpoint& node) override { core_.part<LeaseRenewer>().renew_here(node); }

 private:
  Core& core_;
};

// The first base, so that the counts outlive the router's connections.
struct LastingParts {
  Counts counts;
};

struct Process final : LastingParts, Core {
  Process(const std::vector<std::string>& seeds, const ClientOptions& given, uint64_t cluster)
      : Core(seeds, given, cluster) {
    if (has_job_secret) janitor.wake();
  }

  AbandonedWrites abandoned_writes;
  TaskWrites task_writes;
  ReadPatterns read_patterns;
  RecentSizes recent_sizes;
  DamagedCopies damaged_copies;
  ShownTokens shown_tokens;
  Placement placement{salt, router.host()};
  LeaseRenewer lease_renewer{*this};
  AllChores chores{*this};
  // Last, so that they stop first.
  Janitor janitor{*this, chores};
  Renewer renewer{*this};
  Reserver reserver{*this};
  Agreements agreements;
  Leftovers leftovers{*this};
  HelperThreads helper_threads;

  auto parts() {
    return std::tie(counts, abandoned_writes, task_writes, read_patterns, recent_sizes,
                    damaged_copies, shown_tokens, placement, lease_renewer,
                    static_cast<Chores&>(chores), janitor, renewer, reserver, agreements, leftovers,
                    helper_threads);
  }
};

void give_up(Core& core) {
  core.closed = true;
  if (!core.inherited()) return;
  core.sign_of_life.close_inherited();
  core.sockets.let_go_of_inherited();
}

}  // namespace

template <typename Part>
Part& Core::part() {
  return std::get<Part&>(static_cast<Process*>(this)->parts());
}

template AbandonedWrites& Core::part();
template Agreements& Core::part();
template Chores& Core::part();
template Counts& Core::part();
template DamagedCopies& Core::part();
template HelperThreads& Core::part();
template Janitor& Core::part();
template LeaseRenewer& Core::part();
template Leftovers& Core::part();
template Placement& Core::part();
template ReadPatterns& Core::part();
template RecentSizes& Core::part();
template Renewer& Core::part();
template Reserver& Core::part();
template ShownTokens& Core::part();
template TaskWrites& Core::part();

std::shared_ptr<Core> make_core(const std::vector<std::string>& seeds, const ClientOptions& options,
                                uint64_t cluster) {
  return {new Process(seeds, options, cluster), [](Process* process) {
            if (!process->inherited()) delete process;
          }};
}

void finish_owed_work(Core& core) {
  deliver_last_counts(core);
  core.part<Leftovers>().await_removal();
}

PerProcess::PerProcess(std::vector<std::string> seeds, ClientOptions options)
    : seeds_(std::move(seeds)), options_(std::move(options)) {
  attend_job();
}

void PerProcess::attend_job() {
  if (wire::ticket_in(options_.secret).nonce == 0) return;
  const std::shared_ptr<Core>* inherited = current_;
  inherited != nullptr ? stay_connected_apart(seeds_, options_, (*inherited)->closed)
                       : void(core());
}

// Leases may keep the core until the process has ended.
PerProcess::~PerProcess() {
  const std::unique_ptr<std::shared_ptr<Core>> core(current_.load());
  if (core) give_up(**core);
  if (core && core->use_count() > 1 && !(*core)->inherited()) finish_owed_work(**core);
}

const std::shared_ptr<Core>& PerProcess::core() {
  std::shared_ptr<Core>* current = current_.load(std::memory_order_acquire);
  if (current != nullptr && !(*current)->inherited()) return *current;
  // An inherited core is leaked. Its thread does not exist here, and its locks may be held.
  if (current != nullptr) give_up(**current);
  const uint64_t cluster = current != nullptr ? (*current)->router.announced() : 0;
  auto fresh = std::make_unique<std::shared_ptr<Core>>(make_core(seeds_, options_, cluster));
  return current_.compare_exchange_strong(current, fresh.get()) ? *fresh.release() : *current;
}

}  // namespace leasehold::client
