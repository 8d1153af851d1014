// Runs a range of seeds, and prints those that break a promise and how often each probe was
// reached.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <span>
#include <thread>

#include "base/mutex.h"
#include "base/probe.h"
#include "run.h"
#include "setting.h"

namespace leasehold::sim {
namespace {

// A few hundred seeds reach all of these. If they stop doing so, the simulator has gone blind.
constexpr std::array kRequiredProbes{"chain.absence_passed_on",
                                     "chain.became_the_end",
                                     "chain.blind_remove",
                                     "chain.copy_owed",
                                     "chain.miss_recorded",
                                     "chain.no_room_for_copy",
                                     "chain.old_value_dropped",
                                     "chain.old_value_kept",
                                     "chain.overtaken",
                                     "chain.put_came_and_went",
                                     "chain.put_held_already",
                                     "chain.put_taken_back",
                                     "chain.refusal_in_doubt",
                                     "chain.repair_superseded",
                                     "chain.resent_while_pending",
                                     "chain.retry_found_done",
                                     "chain.retry_too_old",
                                     "chain.sole_value_kept",
                                     "chain.suspended_with_a_write",
                                     "chain.ttl_came_late",
                                     "chain.value_confirmed",
                                     "chain.write_from_old_link",
                                     "chain.write_unconfirmed",
                                     "checkpoint.mark_dropped",
                                     "checkpoint.met_a_value_in_doubt",
                                     "checkpoint.old_value_dropped",
                                     "checkpoint.tombstone_dropped",
                                     "control.challenged",
                                     "control.fell_back",
                                     "control.full_joiner_dropped",
                                     "control.handovers_waived",
                                     "control.layer_lost",
                                     "control.layer_restored",
                                     "control.layer_revived",
                                     "control.leaving_called_off",
                                     "control.map_from_a_peer",
                                     "control.merge_lost",
                                     "control.older_copies_chosen",
                                     "control.returned_before_drop",
                                     "control.shunned",
                                     "control.stand_in_relieved",
                                     "control.vouched_by_all",
                                     "control.vouched_by_all_but_one",
                                     "counts.added_before",
                                     "counts.read_noted",
                                     "queries.restored_on_demand",
                                     "reads.conceded",
                                     "reads.gone_from_the_head",
                                     "reads.passed_a_later_write",
                                     "recovery.staged_write",
                                     "recovery.two_versions",
                                     "repair.headroom_kept",
                                     "repair.no_room",
                                     "repair.value_matched",
                                     "replica.erased_old_data",
                                     "room.reservation_reclaimed",
                                     "session.wrong_digest",
                                     "sim.call_interrupted",
                                     "sim.lease_never_released",
                                     "sim.machine_lost_during_repair",
                                     "sim.machine_lost_within_budget",
                                     "sim.prefix_cleared_in_part",
                                     "sim.prefix_marked",
                                     "sim.read_of_a_dead_node",
                                     "sim.read_of_freed_memory",
                                     "sim.unanswered_put_was_read",
                                     "store.table_full"};
constexpr std::array kMergeProbes{"chain.range_came_after_its_value",
                                  "chain.value_came_after_its_range",
                                  "checkpoint.page_for_one_key"};
constexpr std::array kMoveProbes{"chain.fill_outlasted_its_repair", "control.donor_put_last",
                                 "control.handover_called_off"};
constexpr std::array kHostProbes{"control.stand_ins_merged", "sim.host_lost_within_budget"};
constexpr std::array kRackProbes{"control.fenced_by_sponsors", "control.notice_given_up",
                                 "control.regrouped", "control.served_on_notice",
                                 "sim.host_lost_within_budget"};
constexpr std::array kEtcdProbes{"control.map_put_back"};
constexpr std::array kReaderProbes{"counts.beyond_the_log", "counts.consumption_travelled",
                                   "counts.found_in_the_log", "counts.read_of_a_replaced_value",
                                   "counts.too_late"};
constexpr std::array kDamageProbes{"control.damaged_copy_returned"};
constexpr std::array kLargePutProbes{"session.pieces_missing", "session.put_of_pieces"};
constexpr std::array kQueueProbes{"queue.item_withheld",
                                  "queue.lease_expired",
                                  "queue.leases_passed_on",
                                  "queue.left_in_arrears",
                                  "queue.offer_passed",
                                  "queue.receipt",
                                  "queue.standby_became_the_item",
                                  "queue.standby_not_needed",
                                  "queue.offer_withdrawn",
                                  "queue.taker_resumed",
                                  "sim.done_lost_the_race",
                                  "sim.lead_followed",
                                  "sim.share_fetched",
                                  "sim.share_ended"};
constexpr std::array kPlacedProbes{
    "placed.abandoned",    "placed.leftover_removed", "placed.refused",
    "placed.spilt",        "placed.compared",         "placed.only_loaded",
    "sim.put_went_round",  "sim.one_host_wrote",      "deposit.came_first",
    "deposit.was_awaited", "deposit.missing",         "deposit.never_ordered",
    "deposit.taken_back",  "deposit.unfit",           "deposit.left_to_the_chain"};
constexpr std::array kOneCopyProbes{"single.partitions_added",
                                    "single.moved",
                                    "single.absent_copy_returned",
                                    "single.member_overdue",
                                    "single.given_up",
                                    "single.only_copy_down",
                                    "single.read_of_a_lost_value",
                                    "sim.single_outlived_a_restart",
                                    "sim.singles_stayed_near"};
constexpr std::array kPartsProbes{"queue.item_withheld", "queue.part_repeated", "queue.overdraft",
                                  "queue.overdraft_of_a_quiet_item", "queue.share_outdated"};
constexpr std::array kReservingProbes{"queue.reservation_lapsed", "queue.reservation_withdrawn",
                                      "queue.turn_lapsed", "sim.no_place",
                                      "sim.reservation_dropped"};
constexpr std::array kPipelineProbes{"queue.addition_after_its_lease", "queue.staged_part_removed",
                                     "queue.reader_dropped_an_item", "queue.load_met_a_given_item",
                                     "sim.stalled_load_finished"};
constexpr std::array kSavesProbes{"sim.fragment_refused", "sim.prefix_saved_whole"};

thread_local uint64_t running_seed = 0;

// A broken invariant aborts, on the thread that broke it.
void name_the_seed(int /*signal*/) {
  std::array<char, 64> line{};
  const auto written =
      fmt::format_to_n(line.data(), line.size(), "seed {}: crashed\n", running_seed);
  _exit(write(STDOUT_FILENO, line.data(), written.size) < 0 ? 3 : 2);
}

struct Options {
  uint64_t first = 1;
  uint64_t seeds = 1;
  unsigned jobs = std::min(std::thread::hardware_concurrency(), 8U);
  uint64_t max_failures = 10;
  bool large_puts = false;
  bool merges = false;
  bool moves = false;
  bool hosts = false;
  bool racks = false;
  bool etcd_losses = false;
  bool damage = false;
  bool readers = false;
  bool queues = false;
  bool parts = false;
  bool reserving = false;
  bool pipeline = false;
  bool placed = false;
  bool one_copy = false;
  bool saves = false;
  bool time_limits = false;
  bool lateness = false;
  bool trace = false;
  bool require_probes = false;
};

Verdict run(const Options& options, uint64_t seed) {
  if (options.lateness) return run_lateness_seed(seed, options.trace);
  if (options.queues && options.time_limits) return run_timed_queue_seed(seed, options.trace);
  if (options.queues) return run_queue_seed(seed, options.moves, options.trace);
  if (options.parts) return run_parts_seed(seed, options.trace);
  if (options.reserving) return run_reserving_seed(seed, options.moves, options.trace);
  if (options.pipeline) return run_pipeline_seed(seed, options.moves, options.trace);
  if (options.one_copy) return run_one_copy_seed(seed, options.moves, options.trace);
  if (options.placed) return run_placed_seed(seed, options.trace);
  if (options.saves) return run_saves_seed(seed, options.trace);
  if (options.time_limits) return run_timed_seed(seed, options.trace);
  if (options.racks) return run_racks_seed(seed, options.trace);
  if (options.hosts) return run_hosts_seed(seed, options.trace);
  if (options.etcd_losses) return run_etcd_seed(seed, options.trace);
  if (options.readers) return run_readers_seed(seed, options.trace);
  if (options.damage) return run_damage_seed(seed, options.trace);
  if (options.moves) return run_moves_seed(seed, options.trace);
  if (options.merges) return run_merge_seed(seed, options.trace);
  return run_seed(seed, options.large_puts, options.trace);
}

int simulate(const Options& options) {
  Mutex mutex;
  std::atomic<uint64_t> next{options.first};
  std::atomic<uint64_t> failures{0};
  uint64_t finished = 0;
  Verdict total;
  const auto work = [&] {
    while (failures < options.max_failures &&
           (running_seed = next++) < options.first + options.seeds) {
      const Verdict verdict = run(options, running_seed);
      const Lock lock(mutex);
      total.fingerprint ^= verdict.fingerprint;
      total.calls += verdict.calls;
      total.answered += verdict.answered;
      if (!verdict.violation.empty()) {
        ++failures;
        fmt::print("seed {}: {}\n", running_seed, verdict.violation);
      }
      if (++finished % 10000 == 0) fmt::print("{} seeds so far\n", finished);
      std::fflush(stdout);
    }
  };
  std::vector<std::jthread> threads(options.jobs);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();

  const std::map<std::string, uint64_t> probes = probe_counts();
  for (const auto& [name, count] : probes) fmt::print("{:>12} {}\n", count, name);
  fmt::print("fingerprint {:016x}\n{} seeds, {} calls, {} answered, {} seeds failed\n",
             total.fingerprint, finished, total.calls, total.answered, failures.load());
  using Names = std::span<const char* const>;
  for (const char* name : options.queues        ? Names(kQueueProbes)
                          : options.parts       ? Names(kPartsProbes)
                          : options.reserving   ? Names(kReservingProbes)
                          : options.pipeline    ? Names(kPipelineProbes)
                          : options.one_copy    ? Names(kOneCopyProbes)
                          : options.placed      ? Names(kPlacedProbes)
                          : options.saves       ? Names(kSavesProbes)
                          : options.merges      ? Names(kMergeProbes)
                          : options.moves       ? Names(kMoveProbes)
                          : options.racks       ? Names(kRackProbes)
                          : options.hosts       ? Names(kHostProbes)
                          : options.etcd_losses ? Names(kEtcdProbes)
                          : options.readers     ? Names(kReaderProbes)
                          : options.damage      ? Names(kDamageProbes)
                          : options.large_puts  ? Names(kLargePutProbes)
                                                : Names(kRequiredProbes)) {
    if (!options.require_probes || probes.contains(name)) continue;
    fmt::print("never reached: {}\n", name);
    ++failures;
  }
  return failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace leasehold::sim

int main(int argc, char** argv) {
  leasehold::sim::Options options;
  CLI::App app("Runs Leasehold's logic under simulated faults");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds");
  app.add_option("--jobs", options.jobs, "How many at a time")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failures, "Stop after this many");
  app.add_flag("--large-puts", options.large_puts,
               "Have many puts reserve room, and travel in pieces");
  app.add_flag("--merges", options.merges, "Have repairs last, and most of them lose a machine");
  app.add_flag("--moves", options.moves,
               "Have nodes join and drain, while their links lag, also with --queues");
  app.add_flag("--racks", options.racks, "Run replica sets in racks, and lose whole racks");
  app.add_flag("--hosts", options.hosts, "Run several nodes on each host, and lose them together");
  app.add_flag("--etcd-losses", options.etcd_losses, "Have etcd lose its data again and again");
  app.add_flag("--readers", options.readers, "Have readers compete for objects with reads");
  app.add_flag("--damage", options.damage, "Have nodes restart with damaged slots");
  app.add_flag("--queues", options.queues, "Run a work queue, in place of calls on keys");
  app.add_flag("--saves", options.saves, "Load, remove and save one prefix");
  app.add_flag("--parts", options.parts, "Run a work queue whose items are made of parts");
  app.add_flag("--reserving", options.reserving, "Run a work queue whose samplers reserve places");
  app.add_flag("--pipeline", options.pipeline, "Run a work queue with several readers");
  app.add_flag("--placed", options.placed, "Run puts whose keys the system names");
  app.add_flag("--one-copy", options.one_copy,
               "Run puts with one copy or, with the load of a queue, its items");
  app.add_flag("--time-limits", options.time_limits,
               "Time the calls through one fault or, with --queues, the deliveries");
  app.add_flag("--lateness", options.lateness, "Count what each call sends while nodes are late");
  app.add_flag("--trace", options.trace, "Print every fault, map, message between nodes and call");
  app.add_flag("--require-probes", options.require_probes,
               "Fail unless the rare branches were reached");
  CLI11_PARSE(app, argc, argv);
  leasehold::sim::copies_of_items = options.one_copy ? 1 : 0;
  spdlog::set_level(spdlog::level::off);
  std::signal(SIGABRT, leasehold::sim::name_the_seed);
  std::signal(SIGSEGV, leasehold::sim::name_the_seed);
  return leasehold::sim::simulate(options);
}
