#include "bench/relay_load.h"

#include <array>
#include <cmath>
#include <deque>

#include "bench/alarm.h"
#include "bench/failure.h"

namespace leasehold::bench {
namespace {

// Purposes for Objects::draw.
enum : uint8_t { kReads = 1, kSingle, kGap, kDelay, kLeak = kDelay + 2 };

constexpr Duration kPause = 1ms;      // Between a writer's looks at readers that are behind.
constexpr Duration kOverrun = 500ms;  // How long after the window late puts may still be made.
constexpr Duration kThrottleLag =
    50ms;  // Without a rate, writers pass over readers this far behind.
constexpr Duration kLongestSleep = 50ms;  // After it, a reader looks whether the run has ended.
constexpr Duration kBlockLag = 2s;        // A reader this far behind takes no more work.

uint32_t reads_of(const Objects& objects, ObjectId id, uint64_t most) {
  return 1 + objects.draw(objects.group_of(id), kReads) % std::min<uint64_t>(most, 2);
}

}  // namespace

Waits::Waits(const Settings& settings, const std::string& name, Tally& tally)
    : all_(tally.times[name]),
      timeline_(settings.flag("timeline") ? &tally.timelines[name] : nullptr) {}

void Waits::add(Window window, Time due, Time done, uint64_t count) {
  all_.add(done - due, count);
  if (timeline_ == nullptr || !window.holds(due)) return;
  const size_t second = (due - window.begin) / 1s;
  if (second >= timeline_->size()) timeline_->resize(second + 1);
  (*timeline_)[second].add(done - due, count);
}

PacedWriter::PacedWriter(const Settings& settings, const Objects& objects, ObjectId first,
                         Tally& tally)
    : objects_(objects),
      session_(settings, objects, tally),
      next_(objects.group_from(first)),
      batch_(settings.positive("batch")),
      single_share_(std::min(settings.number("single_share"), 1.0)),
      calls_per_second_(settings.number("rate") / settings.number("writers") /
                        std::lerp(static_cast<double>(batch_), 1, single_share_)),
      most_reads_(settings.positive("most_reads")),
      counted_reads_(settings.flag("reads")),
      room_wait_(settings.time("room_wait")),
      puts_(tally.counts["puts"]),
      bytes_(tally.counts["put_bytes"]),
      unsent_(tally.counts["puts_never_accepted"]),
      waits_(settings, "put_wait", tally) {}

bool PacedWriter::put_next(Window window, OnStored stored) {
  if (calls_per_second_ > 0) {
    due_ += from_seconds(-std::log1p(-fraction(objects_.draw(next_, kGap))) / calls_per_second_);
  } else {
    due_ = boot_time();
  }
  if (due_ >= window.end) return false;
  const uint64_t count = fraction(objects_.draw(next_, kSingle)) < single_share_ ? 1 : batch_;
  const ObjectId first = std::exchange(next_, objects_.group_from(next_ + count));
  uint64_t refused = count;
  if (boot_time() < window.end + kOverrun) {
    for (ObjectId id = first; id < first + count; ++id) {
      const Retention retention{.reads = counted_reads_ ? reads_of(objects_, id, most_reads_) : 0};
      session_.add_put(id, {.retention = retention, .wait = room_wait_});
    }
    wait_until(due_);
    refused = session_.put(window.end + kOverrun, [&](const Stored& run) {
      stored(run);
      if (window.holds(due_) || window.holds(run.time))
        waits_.add(window, due_, run.time, run.count);
      if (!window.holds(run.time)) return;
      puts_ += run.count;
      for (uint64_t i = 0; i < run.count; ++i) bytes_ += objects_.size(run.first + i);
    });
  }
  if (refused > 0) waits_.add(window, due_, boot_time(), refused);
  unsent_ += refused;
  return true;
}

// A ring from all writers to one reader. A slot holds entry n once its `filled` is n + 1.
struct RelayLoad::Inbox {
  static constexpr uint64_t kSlots = 16384;
  struct Slot {
    std::atomic<uint64_t> filled;
    Stored stored;
  };

  void push(const Stored& stored) {
    const uint64_t entry = pushed.fetch_add(1);
    while (entry - taken.load() >= kSlots) wait_until(boot_time() + kPause);
    slots[entry % kSlots].stored = stored;
    slots[entry % kSlots].filled = entry + 1;
  }

  bool pop(Stored& stored) {
    const uint64_t entry = taken.load();
    if (slots[entry % kSlots].filled != entry + 1) return false;
    stored = slots[entry % kSlots].stored;
    taken = entry + 1;
    return true;
  }

  alignas(64) std::atomic<uint64_t> pushed;
  alignas(64) std::atomic<uint64_t> taken;
  std::atomic<Duration> lag;
  alignas(64) Alarm alarm;
  std::array<Slot, kSlots> slots;
};

class RelayLoad::Reader {
 public:
  Reader(const RelayLoad& load, Tally& tally)
      : load_(load),
        objects_(load.objects_),
        session_(load.settings_, objects_, tally),
        batch_(load.settings_.positive("batch")),
        tick_(load.tick_),
        leak_share_(load.settings_.number("leak_share")),
        deletes_(load.settings_.flag("delete")),
        reads_(tally.counts["reads"]),
        bytes_(tally.counts["read_bytes"]),
        finished_(tally.counts["objects_finished"]),
        lost_(tally.counts["lost"]),
        waits_(load.settings_, "read_wait", tally) {}

  bool idle() const { return ticks_.empty(); }
  Time first_due() const { return idle() ? kNever : first_due_; }
  Duration lag(Time now) const { return idle() ? Duration{} : now - first_due_; }

  void schedule(const Stored& stored) {
    const ObjectId last = stored.first + stored.count;
    for (ObjectId id = stored.first, end = 0; id < last; id = end) {
      end = std::min(objects_.group_from(id + 1), last);
      const Time first = load_.due(id, 0, stored.time);
      if (reads_of(objects_, id, load_.most_reads_) == 1) {
        push({first, id, end - id, kNever});
      } else {
        const Time second = load_.due(id, 1, stored.time);
        push({std::min(first, second), id, end - id, std::max(first, second)});
      }
    }
  }

  // Reads one batch of the groups that are due. False if none is.
  bool read_due(Time now, Window window) {
    taken_.clear();
    for (uint64_t room = batch_; !idle() && first_due_ <= now && peek().count <= room;) {
      const Read& read = taken_.emplace_back(pop());
      room -= read.count;
      for (ObjectId id = read.first; id < read.first + read.count; ++id) {
        ReadOp& op = session_.add_read(id);
        op.abandon = fraction(objects_.draw(id, kLeak + read.is_last())) < leak_share_;
        op.remove = deletes_ && read.is_last() && !op.abandon;
      }
    }
    auto ops = session_.read();
    const Time done = session_.arrival();
    for (const Read& read : taken_) {
      if (!read.is_last()) push({read.again, read.first, read.count, kNever});
      if (window.holds(read.due)) waits_.add(window, read.due, done, read.count);
      for (const ReadOp& op : ops.first(read.count)) {
        if (op.outcome == Outcome::kMiss) ++lost_;
        if (op.outcome != Outcome::kDone || !window.holds(done)) continue;
        ++reads_;
        bytes_ += op.size;
        finished_ += read.is_last();
      }
      ops = ops.subspan(read.count);
    }
    return !taken_.empty();
  }

 private:
  struct Read {  // Of a group.
    Time due;
    ObjectId first;
    uint64_t count;
    Time again;  // When its second read is due.
    uint64_t is_last() const { return again == kNever ? 1 : 0; }
  };

  void push(const Read& read) {
    if (idle()) first_due_ = read.due;
    for (; read.due < first_due_; first_due_ -= tick_) ticks_.emplace_front();
    const size_t index = (read.due - first_due_) / tick_;
    if (index >= ticks_.size()) ticks_.resize(index + 1);
    ticks_[index].push_back(read);
  }

  const Read& peek() const { return ticks_.front().back(); }

  Read pop() {
    const Read read = peek();
    ticks_.front().pop_back();
    for (; !idle() && ticks_.front().empty(); first_due_ += tick_) ticks_.pop_front();
    return read;
  }

  const RelayLoad& load_;
  const Objects& objects_;
  Session session_;
  uint64_t batch_;
  Duration tick_;
  double leak_share_;
  bool deletes_;
  uint64_t& reads_;
  uint64_t& bytes_;
  uint64_t& finished_;
  uint64_t& lost_;
  Waits waits_;
  std::deque<std::vector<Read>> ticks_;  // The reads that are due at each, from `first_due_` on.
  Time first_due_{};
  std::vector<Read> taken_;
};

RelayLoad::RelayLoad(Settings settings, const Objects& objects)
    : settings_(std::move(settings)),
      objects_(objects),
      writers_(settings_.positive("writers")),
      readers_(settings_.positive("readers")),
      warmup_(settings_.time("warmup")),
      duration_(settings_.time("duration")),
      most_reads_(settings_.positive("most_reads")),
      max_delay_(settings_.time("read_delay")),
      tick_(std::max<Duration>(settings_.time("tick"), 1us)),
      first_(Stage::take_lanes(writers_)),
      inboxes_(readers_) {}

void RelayLoad::join(Crew& crew) const {
  crew.add(writers_, [this](Worker& worker) { write(worker); });
  crew.add(readers_, [this](Worker& worker) { read(worker); });
}

Window RelayLoad::window(Time start) const {
  return {start + warmup_, std::min(start + warmup_ + duration_, control_->stop.load())};
}

Time RelayLoad::due(ObjectId id, uint64_t pass, Time stored) const {
  const double share = fraction(objects_.draw(objects_.group_of(id), kDelay + pass));
  return next_tick(stored + from_seconds(share * seconds(max_delay_)));
}

// The reader is woken only if it would otherwise sleep through one of these reads.
void RelayLoad::hand_over(const Stored& stored, Inbox& inbox) const {
  inbox.push(stored);
  const Time wakes = inbox.alarm.time();
  if (wakes <= next_tick(stored.time)) return;
  for (ObjectId id = stored.first; id < stored.first + stored.count;
       id = objects_.group_from(id + 1)) {
    for (uint64_t pass = 0; pass < reads_of(objects_, id, most_reads_); ++pass) {
      if (due(id, pass, stored.time) < wakes) return inbox.alarm.ring();
    }
  }
}

void RelayLoad::write(Worker& worker) const {
  PacedWriter writer(settings_, objects_, first_ + worker.index * Stage::kLane, worker.tally);
  const bool closed_loop = settings_.count("rate") == 0;
  const Time start = worker.start();
  writer.begin_at(start);
  for (size_t call = worker.index, passed_over = 0;; ++call) {
    Inbox& inbox = inboxes_[call % readers_];
    if (closed_loop && inbox.lag.load() > kThrottleLag) {
      if (++passed_over % readers_ == 0) wait_until(boot_time() + kPause);
      continue;
    }
    passed_over = 0;
    if (!writer.put_next(window(start), [&](const Stored& run) { hand_over(run, inbox); })) break;
  }
  worker.tally.values["seconds"] = seconds(window(start).end - window(start).begin);
  ++control_->writers_done;
}

void RelayLoad::read(Worker& worker) const {
  Reader reader(*this, worker.tally);
  Inbox& inbox = inboxes_[worker.index];
  const Time start = worker.start();
  for (bool finished = false; !finished;) {
    const bool writers_done = control_->writers_done == writers_;
    const Time now = boot_time();
    for (Stored stored; reader.lag(now) < kBlockLag && inbox.pop(stored);) reader.schedule(stored);
    finished = writers_done && reader.idle();
    inbox.lag = reader.lag(now);
    if (reader.read_due(now, window(start)) || finished) continue;
    inbox.alarm.set(std::min(reader.first_due(), now + kLongestSleep));
    if (inbox.taken == inbox.pushed) inbox.alarm.sleep();
  }
}

}  // namespace leasehold::bench
