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
    : objects_(objects),
      operations_(tally.counts["operations"]),
      objects_put_(tally.counts["objects_put"]),
      bytes_put_(tally.counts["bytes_put"]),
      refusals_(tally.counts["refusals"]),
      wrong_(tally.counts["wrong"]),
      failed_(tally.counts["failed"]) {
  with_patience(settings, [&] { store_ = open_store(settings); });
  if (settings.entries().contains("by_reference") && settings.flag("by_reference"))
    under_ = settings.text("prefix");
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
    const std::span ops = std::span(puts_).first(left);
    under_ ? store_->put_under(*under_, ops) : store_->put(ops);
    const Time now = boot_time();
    left = sort_out(left, now, stored);
    refusals_ += left;
    if (now >= patience) break;
    if (left > 0) wait_until(now + kRetryPause);
  }
  put_ids_.clear();
  return left;
}

size_t Session::sort_out(size_t count, Time now, OnStored stored) {
  size_t refused = 0;
  Stored run{.time = now};
  const auto end_run = [&] {
    run.keys = named_;
    if (run.count > 0) stored(run);
    run.count = 0;
    named_.clear();
  };
  for (size_t i = 0; i < count; ++i) {
    const PutOp& op = puts_[i];
    if (op.outcome == Outcome::kDone) {
      ++operations_;
      ++objects_put_;
      bytes_put_ += op.header.size() + op.body.size();
      const ObjectId id = put_ids_[i].first;
      if (id != run.first + run.count || named_.size() + op.key.size() >= Stored::kMostKeyBytes)
        end_run();
      if (run.count++ == 0) run.first = id;
      if (under_) named_.append(op.key).push_back('\0');
    } else if (op.outcome == Outcome::kFull) {
      std::swap(puts_[refused], puts_[i]);
      std::swap(put_ids_[refused++], put_ids_[i]);
    } else {
      ++failed_;
    }
  }
  end_run();
  return refused;
}

void Session::put_all() {
  if (put(boot_time() + kLongestRefusal, [](const Stored&) {}) > 0) {
    give_up("the store has no room for this workload's objects");
  }
}

ReadOp& Session::add_read(ObjectId id, std::string_view key) {
  ReadOp& op = op_at(reads_, read_ids_.size());
  key.empty() ? objects_.write_key(id, op.key) : void(op.key = key);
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
    if (ops[i].outcome == Outcome::kDone && !objects_.matches(read_ids_[i], ops[i].value)) {
      ++wrong_;
      ops[i].outcome = Outcome::kFailed;
    }
  }
  operations_ += ops.size();
  read_ids_.clear();
  return ops;
}

}  // namespace leasehold::bench
