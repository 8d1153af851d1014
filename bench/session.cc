#include "bench/session.h"

#include "bench/failure.h"

namespace leasehold::bench {
namespace {

constexpr Duration kRetryPause = 500us;
constexpr Duration kLongestRefusal = 90s;

template <typename Op>
Op& op_at(std::vector<Op>& ops, size_t index) {
  if (index == ops.size()) ops.emplace_back();
  return ops[index];
}

}  // namespace

Session::Session(const Settings& settings, const Objects& objects, Tally& tally)
    : store_(open_store(settings)),
      objects_(objects),
      operations_(tally.counts["operations"]),
      objects_put_(tally.counts["objects_put"]),
      refusals_(tally.counts["refusals"]),
      wrong_(tally.counts["wrong"]),
      failed_(tally.counts["failed"]) {
  // Enough absent keys to connect to the nodes of a cluster before anything is timed.
  std::vector<ReadOp> probes(256);
  for (size_t i = 0; i < probes.size(); ++i) {
    probes[i].key = fmt::format("{}probe-{}", settings.text("prefix"), i);
  }
  store_->read(probes);
  if (probes[0].outcome == Outcome::kFailed)
    give_up("{} does not answer", settings.text("address"));
  for (const ReadOp& probe : probes) failed_ += probe.outcome == Outcome::kFailed ? 1 : 0;
}

void Session::add_put(ObjectId id, const PutOptions& options, uint64_t edition) {
  PutOp& op = op_at(puts_, put_ids_.size());
  objects_.write_key(id, op.key);
  op.body = objects_.body(id, edition);
  op.options = options;
  put_ids_.emplace_back(id, objects_.tag(id, edition));
}

size_t Session::put(Time patience, OnStored stored) {
  size_t left = put_ids_.size();
  while (left > 0) {
    for (size_t i = 0; i < left; ++i)
      puts_[i].header = std::as_bytes(std::span(put_ids_[i].second));
    store_->put(std::span(puts_).first(left));
    const Time now = boot_time();
    size_t refused = 0;
    Stored run;
    for (size_t i = 0; i < left; ++i) {
      if (puts_[i].outcome == Outcome::kDone) {
        ++operations_;
        ++objects_put_;
        const ObjectId id = put_ids_[i].first;
        if (run.count > 0 && id != run.first + run.count) stored(std::exchange(run, {}));
        if (run.count++ == 0) run = {id, 1, now};
      } else if (puts_[i].outcome == Outcome::kFull) {
        std::swap(puts_[refused], puts_[i]);
        std::swap(put_ids_[refused++], put_ids_[i]);
      } else {
        ++failed_;
      }
    }
    if (run.count > 0) stored(run);
    refusals_ += refused;
    left = refused;
    if (now >= patience) break;
    if (left > 0) wait_until(now + kRetryPause);
  }
  put_ids_.clear();
  return left;
}

void Session::put_all() {
  if (put(boot_time() + kLongestRefusal, [](const Stored&) {}) > 0) {
    give_up("the store has no room for this workload's objects");
  }
}

ReadOp& Session::add_read(ObjectId id) {
  ReadOp& op = op_at(reads_, read_ids_.size());
  objects_.write_key(id, op.key);
  op.size = objects_.size(id);
  op.abandon = op.remove = false;
  read_ids_.push_back(id);
  return op;
}

std::span<const ReadOp> Session::read() {
  const std::span ops = std::span(reads_).first(read_ids_.size());
  if (!ops.empty()) store_->read(ops);
  arrival_ = boot_time();
  // Last first, since those bytes are the likeliest to be in the cache still.
  for (size_t i = ops.size(); i-- > 0;) {
    if (ops[i].outcome == Outcome::kFailed) ++failed_;
    if (ops[i].outcome == Outcome::kDone && !objects_.matches(read_ids_[i], ops[i].value)) ++wrong_;
  }
  operations_ += ops.size();
  read_ids_.clear();
  return ops;
}

}  // namespace leasehold::bench
