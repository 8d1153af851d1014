// Random writers, some of whom wait, on a lone node whose memory, jobs and one shard are all full.
// Each goes as a client does: it is promised a slot and bytes, reserves them, and puts.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "cluster/session.h"
#include "store/test_store.h"

namespace leasehold::cluster {
namespace {

struct Writer final : Outlet {
  enum class Step : uint8_t { kSlot, kAsk, kAwait, kRoom, kPut };

  void reply(uint32_t /*id*/, wire::Response response) override {
    answer = response.status;
    if (response.status == Status::kOk && step == Step::kPut) served->push_back(key);
  }
  bool closed() const override { return false; }

  uint64_t id = 0;
  std::string key;
  uint64_t size = 0;
  bool keep = false;
  bool had_room = false;
  Time until{0};
  Time asked_at{0};
  Step step = Step::kSlot;
  std::optional<Status> answer;
  std::vector<std::string>* served = nullptr;
};

class RandomWriters : public testing::TestWithParam<int>, public Links {
 protected:
  using Step = Writer::Step;
  static constexpr uint64_t kMemory = 2 * kMiB;

  void send(const std::shared_ptr<Peer>& /*peer*/, Traffic /*traffic*/, std::string_view /*frame*/,
            std::span<const Bytes> /*value*/, std::string_view /*trailer*/) override {}

  void SetUp() override {
    pass(0s);
    PartitionMap map = lone_map(engine_.replica.self());
    map.jobs = {{.prefix = "a/", .nonce = 1, .limit = kMemory / 4},
                {.prefix = "b/", .nonce = 2, .limit = kMemory / 2}};
    engine_.jobs.adopt(map);
    int count = 0;
    while (store_.put_size(fmt::format("{{full}}{}", count), 0, {.keep = true})) ++count;
    for (int n = 0; n < 6; ++n) store_.remove(fmt::format("{{full}}{}", n));
  }

  void pass(Duration time) {
    clock_.advance(time);
    store_.step_clock(time);
    Context context{store::Guard(*store_), evictor_, *this};
    engine_.tick(context);
  }

  void feed(const std::shared_ptr<Writer>& writer, const auto& request,
            std::string_view rest = {}) {
    std::string in;
    std::string out;
    wire::append_request(in, 1, request);
    Session session(engine_, wire::Role::kControl, {out, writer, [] { return false; }});
    Context context{store::Guard(*store_), evictor_, *this};
    session.feed(context, as_bytes(in.append(rest)));
    wire::Header header;
    wire::Decoder{out}(header);
    if (!out.empty() && writer) writer->reply(1, {header.status});
  }

  void ask(const std::shared_ptr<Writer>& writer) {
    Writer& it = *writer;
    const Duration wait = std::max<Duration>(it.until - clock_.now(), 0s);
    it.answer.reset();
    if (it.step == Step::kSlot) it.asked_at = clock_.now();
    if (it.step == Step::kSlot)
      return feed(writer,
                  wire::PromiseSlot{.id = it.id, .key = it.key, .size = it.size, .wait = wait});
    if (it.step != Step::kPut) {
      return feed(writer, wire::Reserve{.id = it.id,
                                        .size = it.size,
                                        .wait = wait,
                                        .only_ask = it.step != Step::kRoom,
                                        .held_up = it.step == Step::kAwait ? 1ns : 0ns,
                                        .key = it.key});
    }
    const std::string value(it.size, 'v');
    Chunker chunker;
    chunker.add(as_bytes(value));
    feed(writer,
         wire::Put{.id = it.id,
                   .floor = engine_.replica.ticks(),
                   .key = it.key,
                   .size = it.size,
                   .retention = {.keep = it.keep}},
         value + wire::encode(chunker.digest()));
  }

  void begin() {
    const auto writer = writers_.emplace_back(std::make_shared<Writer>());
    writer->id = ++last_id_;
    const char owner = "abcc"[random_() % 4];
    writer->key = fmt::format("{}/{}{}", owner, random_() % 2 == 0 ? "{full}" : "", last_id_);
    const uint64_t most = kKiB << random_() % 10;
    writer->size = kKiB + random_() % most;
    writer->keep = random_() % 4 == 0;
    writer->until = clock_.now() + static_cast<int>(random_() % 3) * 2s;
    writer->served = &served_;
    ask(writer);
  }

  Step next_step(const Writer& it) const {
    if (it.answer != Status::kOk) return it.step == Step::kRoom ? Step::kSlot : Step::kAwait;
    if (it.step == Step::kSlot) return Step::kAsk;
    if (it.step == Step::kRoom) return Step::kPut;
    const bool is_fresh = it.step == Step::kAsk && clock_.now() - it.asked_at <= kEarmarkTime / 2;
    return is_fresh ? Step::kRoom : Step::kSlot;
  }

  // It goes through the node, which may need the object for a put.
  void lease(const std::string& key) {
    Context context{store::Guard(*store_), evictor_, *this};
    wire::Grant grant;
    if (engine_.reads.lookup(context, {key}, hash_key(key), grant).status != Status::kOk) return;
    context.guard.unlock();
    leases_.push_back(store_.find(key).value());
    leases_.back().sequence = std::bit_cast<lease::Token>(grant.token).sequence;
  }

  // False once it has ended.
  bool advance(const std::shared_ptr<Writer>& writer) {
    Writer& it = *writer;
    if (!it.answer) {
      ++waits_[it.step];
      return true;
    }
    if (it.step == Step::kPut) {
      EXPECT_EQ(it.answer, Status::kOk) << it.key << " was refused after it had its room";
      if (it.keep) kept_.push_back(it.key);
      if (random_() % 3 == 0) lease(it.key);
      return false;
    }
    if (it.answer == Status::kFull || it.answer == Status::kBusy) {
      EXPECT_FALSE(it.had_room) << it.key << " was refused after it had its room";
      ++refusals_[it.step];
      feed(nullptr, wire::Cancel{it.id});
      return false;
    }
    it.step = next_step(it);
    ask(writer);
    return true;
  }

  template <typename T>
  T take_any(std::vector<T>& from) {
    std::swap(from[random_() % from.size()], from.back());
    T taken = std::move(from.back());
    from.pop_back();
    return taken;
  }

  void release_one() {
    const store::TestLease lease = take_any(leases_);
    EXPECT_TRUE(store_.read(lease));
    store_.release(lease);
  }

  void remove_one() {
    const std::string key = take_any(kept_);
    EXPECT_TRUE(store_.find(key)) << key;
    store_.remove(key);
  }

  void step(size_t most_held, size_t most_writers) {
    const uint64_t choice = random_() % 8;
    if (choice == 0 && writers_.size() < most_writers) {
      begin();
    } else if (choice == 1 && kept_.size() > most_held) {
      remove_one();
    } else if (choice == 2 && leases_.size() > most_held) {
      release_one();
    } else if (choice == 3) {
      pass(random_() % 200 == 0 ? 2500ms : 10ms);  // Every client stalls now and then.
    } else if (!writers_.empty()) {
      if (auto writer = take_any(writers_); advance(writer)) writers_.push_back(std::move(writer));
    }
    feed(nullptr, wire::Cancel{});  // Any request has the node serve those who wait.
  }

  void check_victims() {
    for (const auto& writer : writers_) {
      if (engine_.rooms.holds(writer->id) && !std::exchange(writer->had_room, true))
        served_.push_back(writer->key);
    }
    const std::vector<std::string> served = std::exchange(served_, {});
    for (const std::string& victim : std::exchange(victims_, {})) {
      ++all_victims_;
      ASSERT_FALSE(served.empty()) << victim << " was evicted for a put that has no room";
      const bool others_are_left = store_->usage().evictable > store_->accounts().sheltered_bytes();
      const auto may_evict = [&](const std::string& key) {
        return key[0] == victim[0] ||
               store::shard_of(Key(key).partition()) == store::shard_of(Key(victim).partition());
      };
      ASSERT_TRUE(victim[0] == 'c' || !others_are_left || std::ranges::any_of(served, may_evict))
          << victim;
    }
    const auto jobs = engine_.jobs.current();
    for (const JobRecord& job : jobs->records) ASSERT_EQ(jobs->account_of(job).excess(), 0U);
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::vector<std::string> victims_;
  std::vector<std::string> served_;  // Those that have been given room, or stored, in this step.
  store::TestStore store_{
      kMemory,
      {.timing = {.ttl = 1h},
       .before_eviction = [this](std::string_view key, Version) { victims_.emplace_back(key); }},
      1};
  ManualClock clock_;
  Engine engine_{*store_, clock_, {.lone_origin = 1h}};
  store::Evictor evictor_;
  std::vector<std::shared_ptr<Writer>> writers_;
  std::vector<std::string> kept_;
  std::vector<store::TestLease> leases_;
  uint64_t last_id_ = 0;
  uint64_t all_victims_ = 0;
  std::map<Step, int> waits_;
  std::map<Step, int> refusals_;
};

TEST_P(RandomWriters, EvictOnlyForRoomThatTheyGetAndLeaveNothingBehind) {
  for (int n = 0; n < 50'000 && !HasFailure(); ++n) {
    step(n / 100 % 24, 12);
    check_victims();
  }
  for (int n = 0; writers_.size() + kept_.size() + leases_.size() > 0 && !HasFailure(); ++n) {
    ASSERT_LT(n, 20'000);
    step(0, 0);
    check_victims();
  }
  EXPECT_EQ(store_->vacancy(), kMemory);
  const auto jobs = engine_.jobs.current();
  for (const JobRecord& job : jobs->records)
    EXPECT_EQ(store_->vacancy(&jobs->account_of(job)), job.limit);
  EXPECT_GT(all_victims_, 100U);
  for (const Step kind : {Step::kSlot, Step::kAwait}) {
    EXPECT_GT(waits_[kind], 0);
    EXPECT_GT(refusals_[kind], 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomWriters, testing::Range(1, 21));

}  // namespace
}  // namespace leasehold::cluster
