#include "bench/relay_load.h"

#include <cmath>
#include <deque>

#include "bench/failure.h"
#include "bench/hosts.h"

namespace leasehold::bench {
namespace {

// Purposes for Objects::draw.
enum : uint8_t { kReads = 1, kSingle, kGap, kDelay, kLeak = kDelay + 2, kReader = kLeak + 2 };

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
      bytes_(tally.amounts[name]["call_bytes"]),
      queued_(tally.amounts[name]["queued_us"]),
      in_call_(tally.amounts[name]["in_call_us"]),
      timeline_(settings.flag("timeline") ? &tally.timelines[name] : nullptr) {}

void Waits::add(Window window, Time due, const CallNote& call, uint64_t count) {
  const Duration wait = call.done - due;
  all_.add(wait, count);
  bytes_.add(wait, count * call.bytes);
  queued_.add(wait, count * (std::max(call.began - due, Duration{}) / 1us));
  in_call_.add(wait, count * ((call.done - std::max(call.began, due)) / 1us));
  if (timeline_ == nullptr || !window.holds(due)) return;
  const size_t second = (due - window.begin) / 1s;
  if (second >= timeline_->size()) timeline_->resize(second + 1);
  (*timeline_)[second].add(wait, count);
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
  CallNote call{.began = boot_time()};
  if (call.began < window.end + kOverrun) {
    for (ObjectId id = first; id < first + count; ++id) {
      call.bytes += objects_.size(id);
      const Retention retention{.reads = counted_reads_ ? reads_of(objects_, id, most_reads_) : 0};
      session_.add_put(id, {.retention = retention, .wait = room_wait_});
    }
    call.began = wait_until(due_);
    refused = session_.put(window.end + kOverrun, [&](const Stored& run) {
      stored(run);
      call.done = run.time;
      if (window.holds(due_) || window.holds(run.time)) waits_.add(window, due_, call, run.count);
      if (!window.holds(run.time)) return;
      puts_ += run.count;
      for (uint64_t i = 0; i < run.count; ++i) bytes_ += objects_.size(run.first + i);
    });
  }
  call.done = boot_time();
  if (refused > 0) waits_.add(window, due_, call, refused);
  unsent_ += refused;
  return true;
}

class RelayLoad::Reader {
 public:
  Reader(const RelayLoad& load, const Settings& settings, Tally& tally)
      : load_(load),
        tally_(tally),
        objects_(load.objects_),
        session_(settings, objects_, tally),
        batch_(load.settings_.positive("batch")),
        tick_(load.tick_),
        leak_share_(load.settings_.number("leak_share")),
        deletes_(load.settings_.flag("delete")),
        reads_(tally.counts["reads"]),
        bytes_(tally.counts["read_bytes"]),
        finished_(tally.counts["objects_finished"]),
        received_(tally.counts["objects_received"]),
        lost_(tally.counts["lost"]),
        waits_(load.settings_, "read_wait", tally) {}

  bool idle() const { return ticks_.empty(); }
  Time first_due() const { return idle() ? kNever : first_due_; }
  Duration lag(Time now) const { return idle() ? Duration{} : now - first_due_; }
  Duration pace() const { return busy_ / std::max<int64_t>(made_, 1); }  // For one read.
  int64_t made() const { return made_; }

  void schedule(const Stored& stored) {
    received_ += stored.count;
    const ObjectId last = stored.first + stored.count;
    std::string_view keys = stored.keys;
    for (ObjectId id = stored.first, end = 0; id < last; id = end) {
      end = std::min(objects_.group_from(id + 1), last);
      Read read{load_.due(id, 0, stored.time), id, end - id, kNever};
      if (reads_of(objects_, id, load_.most_reads_) == 2) {
        read.again = load_.due(id, 1, stored.time);
        if (read.again < read.due) std::swap(read.again, read.due);
      }
      if (!keys.empty()) {
        read.key = keys.substr(0, keys.find('\0'));
        keys.remove_prefix(read.key.size() + 1);
      }
      push(std::move(read));
    }
  }

  // Reads one batch of the groups that are due. False if none is.
  bool read_due(Time now, Window window) {
    taken_.clear();
    CallNote call{.began = now};
    for (uint64_t room = batch_; !idle() && first_due_ <= now && peek().count <= room;) {
      const Read& read = taken_.emplace_back(pop());
      room -= read.count;
      for (ObjectId id = read.first; id < read.first + read.count; ++id) {
        ReadOp& op = session_.add_read(id, read.key);
        call.bytes += op.size;
        op.abandon = fraction(objects_.draw(id, kLeak + read.is_last())) < leak_share_;
        op.remove = deletes_ && read.is_last() && !op.abandon;
      }
    }
    auto ops = session_.read();
    call.done = session_.arrival();
    busy_ += call.done - call.began;
    made_ += std::ssize(ops);
    for (Read& read : taken_) {
      if (!read.is_last()) push({read.again, read.first, read.count, kNever, std::move(read.key)});
      if (window.holds(read.due)) waits_.add(window, read.due, call, read.count);
      for (const ReadOp& op : ops.first(read.count)) {
        if (op.outcome == Outcome::kMiss) note_lost(call.done - read.due);
        if (op.outcome != Outcome::kDone || !window.holds(call.done)) continue;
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
    Time again;       // When its second read is due.
    std::string key;  // If the store named it. It is then a group of one.
    uint64_t is_last() const { return again == kNever ? 1 : 0; }
  };

  // Only a read that is about a turnover of the memory late should miss.
  void note_lost(Duration lateness) {
    ++lost_;
    tally_.times["lost_read_wait"].add(lateness);
  }

  void push(Read read) {
    if (idle()) first_due_ = read.due;
    for (; read.due < first_due_; first_due_ -= tick_) ticks_.emplace_front();
    const size_t index = (read.due - first_due_) / tick_;
    if (index >= ticks_.size()) ticks_.resize(index + 1);
    ticks_[index].push_back(std::move(read));
  }

  const Read& peek() const { return ticks_.front().back(); }

  Read pop() {
    Read read = std::move(ticks_.front().back());
    ticks_.front().pop_back();
    for (; !idle() && ticks_.front().empty(); first_due_ += tick_) ticks_.pop_front();
    return read;
  }

  const RelayLoad& load_;
  Tally& tally_;
  const Objects& objects_;
  Session session_;
  uint64_t batch_;
  Duration tick_;
  double leak_share_;
  bool deletes_;
  uint64_t& reads_;
  uint64_t& bytes_;
  uint64_t& finished_;
  uint64_t& received_;  // In the whole run.
  uint64_t& lost_;
  Waits waits_;
  std::deque<std::vector<Read>> ticks_;  // The reads that are due at each, from `first_due_` on.
  Time first_due_{};
  std::vector<Read> taken_;
  int64_t made_ = 0;  // Reads of objects.
  Duration busy_{};   // With those.
};

RelayLoad::RelayLoad(Settings settings, const Objects& objects)
    : settings_(std::move(settings)),
      objects_(objects),
      writers_(settings_.positive("writers")),
      readers_(settings_.positive("readers")),
      closed_loop_(settings_.count("rate") == 0),
      warmup_(settings_.time("warmup")),
      duration_(settings_.time("duration")),
      most_reads_(settings_.positive("most_reads")),
      max_delay_(settings_.time("read_delay")),
      tick_(std::max<Duration>(settings_.time("tick"), 1us)),
      first_(Stage::take_own_lanes(settings_, writers_)),
      inboxes_(readers_) {
  if (!settings_.text("couriers").empty()) outbox_.emplace();
  if (keeps_one_copy(settings_) && !settings_.flag("by_reference"))
    give_up("one_copy needs by_reference");
  if (!settings_.flag("by_reference")) return;
  if (settings_.count("group") > 1) give_up("by_reference leaves no key to give a group's tag");
  if (settings_.count("machines") > 1 && !outbox_)
    give_up("by_reference on several machines needs couriers");
}

void RelayLoad::join(Crew& crew) const {
  crew.add(writers_, [this](Worker& worker) { write(worker); });
  crew.add(readers_, [this](Worker& worker) { read(worker); });
  if (outbox_) crew.add(1, [this](Worker& worker) { carry(worker); });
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
  int64_t reads = 0;
  for (ObjectId id = stored.first; id < stored.first + stored.count; ++id)
    reads += reads_of(objects_, id, most_reads_);
  inbox.reads_given += reads;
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

// Reads fall due long after their puts, so the lag alone would let fast writers run far ahead.
bool RelayLoad::keeps_up(const Inbox& inbox) const {
  if (!closed_loop_) return true;
  const Duration work = inbox.pace.load() * (inbox.reads_given - inbox.reads_made);
  return std::max(inbox.lag.load(), work - max_delay_) <= kThrottleLag;
}

std::vector<Inbox*> RelayLoad::readers_for(const Settings& writer) const {
  std::vector<Inbox*> readers;
  const uint64_t hosts = settings_.count("hosts");
  for (size_t index = 0; index < readers_; ++index) {
    if (hosts == 0 || host_of_client(index, readers_, hosts) != writer.count("machine"))
      readers.push_back(&inboxes_[index]);
  }
  if (readers.empty()) give_up("hosts: every writer needs a reader on another host");
  return readers;
}

Inbox* RelayLoad::choose(std::span<Inbox* const> readers, uint64_t turn) const {
  for (size_t n = 0; n < readers.size(); ++n) {
    if (Inbox* inbox = readers[(turn + n) % readers.size()]; keeps_up(*inbox)) return inbox;
  }
  return nullptr;
}

void RelayLoad::write(Worker& worker) const {
  worker.role = "writer";
  const Settings settings = settings_of_client(settings_, worker.index, writers_);
  const ObjectId lane = first_ + worker.index * Stage::kLane;
  PacedWriter writer(settings, objects_, lane, worker.tally);
  const std::vector<Inbox*> readers = readers_for(settings);
  const bool draws = settings_.count("hosts") > 0;
  const Time start = worker.start();
  writer.begin_at(start);
  bool more = true;
  for (uint64_t call = worker.index; more; ++call) {
    const uint64_t turn = draws ? objects_.draw(lane + call, kReader) / 2 : call;
    const auto pass_on = [&](const Stored& run) {
      if (outbox_) return outbox_->post(run);
      Inbox* free = choose(readers, turn);
      hand_over(run, free != nullptr ? *free : *readers[turn % readers.size()]);
    };
    const bool held_back =
        outbox_ ? closed_loop_ && outbox_->backlog() >= writers_ : choose(readers, turn) == nullptr;
    more = held_back ? wait_until(boot_time() + kPause) < window(start).end
                     : writer.put_next(window(start), pass_on);
  }
  worker.tally.values["seconds"] = seconds(window(start).end - window(start).begin);
  ++control_->writers_done;
}

void RelayLoad::carry(Worker& worker) const {
  worker.role = "courier";
  Courier courier(settings_, *outbox_, worker.tally);
  const std::vector<Inbox*> readers = readers_for(settings_);
  worker.start();
  uint64_t turn = 0;
  courier.run([&] { return control_->writers_done == writers_; },
              [&](const Stored& stored) {
                Inbox* inbox = choose(readers, turn++);
                if (inbox != nullptr) hand_over(stored, *inbox);
                return inbox != nullptr;
              });
  control_->courier_done = true;
}

void RelayLoad::read(Worker& worker) const {
  worker.role = "reader";
  Reader reader(*this, settings_of_client(settings_, worker.index, readers_), worker.tally);
  Inbox& inbox = inboxes_[worker.index];
  std::string keys;
  const Time start = worker.start();
  for (bool finished = false; !finished;) {
    const bool all_came =
        outbox_ ? control_->courier_done.load() : control_->writers_done == writers_;
    const Time now = boot_time();
    for (Stored stored; reader.lag(now) < kBlockLag && inbox.pop(stored, keys);)
      reader.schedule(stored);
    finished = all_came && reader.idle();
    inbox.lag = reader.lag(now);
    inbox.pace = reader.pace();
    inbox.reads_made = reader.made();
    if (reader.read_due(now, window(start)) || finished) continue;
    inbox.alarm.set(std::min(reader.first_due(), now + kLongestSleep));
    if (inbox.empty()) inbox.alarm.sleep();
  }
}

}  // namespace leasehold::bench
