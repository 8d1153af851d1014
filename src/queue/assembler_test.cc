// What a copy does with an item of parts when it takes over from a head that stopped halfway.
#include <gtest/gtest.h>

#include "cluster/test_outlet.h"
#include "queue/service.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

struct Taker final : cluster::Outlet {
  void reply(uint32_t /*id*/, wire::Response response) override {
    EXPECT_TRUE(wire::decode(response.body.value_or(""), delivery)) << response.why.message;
  }
  bool closed() const override { return false; }

  wire::Delivery delivery;
};

// The node is member 0. Member 1 is the head that is lost, and member 2 the next copy.
class NewHead : public testing::Test, public cluster::Links {
 protected:
  explicit NewHead(std::initializer_list<std::string_view> parts = {"a", "b"}) {
    service_.attach(engine_);
    adopt(1, {{1, CopyState::kInSync, 1}, {0, CopyState::kInSync, 1}});
    for (const std::string_view name : parts)
      copy(wire::PartKey{"q", "item", name, 2}.text(), {.keep = true});
  }

  void send(const std::shared_ptr<cluster::Peer>& peer, cluster::Traffic /*traffic*/,
            std::string_view frame, std::span<const Bytes> /*value*/,
            std::string_view /*trailer*/) override {
    wire::Header header;
    ASSERT_TRUE(wire::decode(frame.substr(0, sizeof header), header));
    if (header.id != 0) unanswered_.emplace_back(peer, header.id);
    seal_was_copied_ |=
        header.type == wire::Type::kCopyValue && frame.find(seal_) != std::string_view::npos;
  }
  void answer_all() {
    for (const auto& [peer, id] : std::exchange(unanswered_, {})) {
      cluster::Context here = context();
      const bool is_handover = id >= cluster::QueueService::kFirstId;
      engine_.on_peer_reply(here, *peer, {.id = id},
                            is_handover ? wire::encode(wire::Heard{engine_.replica.epoch()})
                                        : wire::encode(wire::Outcome{}));
    }
  }

  std::unique_ptr<store::Store> open() {
    store::Options options;
    service_.observe(options);
    return *store::Store::open(memory_, clock_, options);
  }
  cluster::Context context() { return {store::Guard(*store_), evictor_, *this}; }

  void adopt(Term term, std::vector<Copy> chain) {
    auto map = std::make_shared<PartitionMap>(PartitionMap{.cluster = 1, .copies = 2});
    for (uint16_t i = 0; i < 3; ++i)
      map->members.push_back({.id = i, .incarnation = i, .up = i != 1 || term == 1});
    map->epoch = engine_.replica.epoch() + 1;
    map->lost_partitions = lost_partitions_;
    map->partitions.resize(kPartitions);
    map->partitions[neighbour()] = {term, {{2, CopyState::kInSync, 1}}};
    map->partitions[item_.partition] = {term, std::move(chain)};
    map->partitions[item_.partition].fallback.margin = 1;
    engine_.adopt(map);
    for (int tick = 0; tick < 200; ++tick) {  // The old head's leases end meanwhile.
      engine_.serve_until(kNever);
      clock_.advance(200ms);
      if (!next_is_silent_) answer_all();
      cluster::Context here = context();
      engine_.tick(here);
    }
  }
  void take_over() { adopt(2, {{0, CopyState::kInSync, 1}, {2, CopyState::kInSync, 1}}); }

  wire::Delivery take() {
    const auto taker = std::make_shared<Taker>();
    const std::string body = wire::encode(wire::Take{
        .queue = "q", .via = wire::Take::Via::kSweep, .claim = 1, .count = 2, .max_deliveries = 1});
    {
      cluster::Context here = context();
      EXPECT_TRUE(
          service_.serve(here, {{.type = wire::Take::kType}, body}, wire::Role::kControl, {taker}));
    }
    answer_all();
    return taker->delivery;
  }

  void copy(std::string_view key, Retention retention) {
    ++writes_;
    cluster::Upload upload{{.origin = cluster::Origin::kChain,
                            .term = 1,
                            .id = writes_,
                            .key = key,
                            .retention = retention,
                            .version = first_version(1) + writes_},
                           hash_key(key),
                           {},
                           store_->reserve(0, evictor_)};
    cluster::Context here = context();
    replication::submit(engine_.replica.lock(here, item_.partition), std::move(upload));
  }
  wire::Status look_for_seal() {
    cluster::Context here = context();
    return engine_.reads.contains(here, {seal_}).status;
  }
  PartitionId neighbour() const { return (item_.partition + 1) % kPartitions; }  // Of member 2.
  uint64_t objects() const { return store_->counters()[store::kObjects]; }

  const wire::AssemblyId item_ = wire::AssemblyId::of("q", "item");
  const std::string seal_ = wire::seal_key("q", item_);
  uint64_t lost_partitions_ = 0;
  ManualClock clock_;
  Service service_{clock_};
  segment::PrivateMemory memory_{segment::Geometry::for_memory(kMiB, 0)};
  std::unique_ptr<store::Store> store_ = open();
  cluster::Engine engine_{*store_, clock_, {}};
  store::Evictor evictor_;
  uint64_t writes_ = 0;
  std::vector<std::pair<std::shared_ptr<cluster::Peer>, uint32_t>> unanswered_;
  bool seal_was_copied_ = false;
  bool next_is_silent_ = false;
};

TEST_F(NewHead, SealsAnItemWhoseSealWasLostWithTheOldOne) {
  ASSERT_EQ(objects(), 2U);
  take_over();
  EXPECT_EQ(look_for_seal(), wire::Status::kOk);
  EXPECT_EQ(service_.stats()["q"].ready, 1U);
  EXPECT_TRUE(seal_was_copied_);
  const wire::Delivery taken = take();
  ASSERT_EQ(taken.items.size(), 1U);
  EXPECT_EQ(taken.items[0].parts.size(), 2U);
}

class NewHeadOfAnEmptyItem : public NewHead {
 protected:
  NewHeadOfAnEmptyItem() : NewHead({}) {}
};

TEST_F(NewHeadOfAnEmptyItem, AdmitsNoRivalOfAPartThatIsStillOnItsWay) {
  const auto key_at = [](uint64_t step) { return wire::PartKey{"q", "item", "a", 2, step}.text(); };
  next_is_silent_ = true;
  const Copy self{0, CopyState::kInSync, 1};
  const Copy next{2, CopyState::kInSync, 1};
  adopt(1, {{1, CopyState::kInSync, 1}, self, next});
  copy(key_at(1), {.keep = true});
  adopt(2, {self, next});

  const auto answer = std::make_shared<cluster::Answer>();
  const std::string rival = key_at(2);
  cluster::Upload put{{.term = 2,
                       .id = 99,
                       .floor = first_version(2) + engine_.replica.ticks(),
                       .key = std::string_view(rival),
                       .retention = {.keep = true}},
                      hash_key(rival),
                      {answer}};
  cluster::Context here = context();
  EXPECT_FALSE(service_.screen(engine_.replica.lock(here, item_.partition), put));
  EXPECT_EQ(answer->status, wire::Status::kBusy);
}

class NewHeadOfAStandby : public NewHeadOfAnEmptyItem {
 protected:
  NewHeadOfAStandby() {
    const std::string item = wire::ItemKey{"q"}.in(neighbour(), Hashing::kByGroup);
    copy(wire::standby_key(item, item_.partition, Hashing::kByGroup), {.keep = true});
  }
};

TEST_F(NewHeadOfAStandby, DeliversItAsNew) {
  take_over();
  const wire::Delivery taken = take();
  ASSERT_EQ(taken.items.size(), 1U);
  EXPECT_FALSE(taken.items[0].redelivered);
}

TEST_F(NewHeadOfAStandby, SaysRedeliveredIfItsItemMayHaveBeenLost) {
  lost_partitions_ = 1;
  take_over();
  const wire::Delivery taken = take();
  ASSERT_EQ(taken.items.size(), 1U);
  EXPECT_TRUE(taken.items[0].redelivered);
}

TEST_F(NewHead, FinishesARemovalThatTheOldOneBegan) {
  copy(seal_, {.keep = true, .reads = wire::kReadsOfRemoval});
  ASSERT_EQ(objects(), 3U);
  take_over();
  EXPECT_EQ(objects(), 0U);
}

TEST(Assemblies, AnItemIsUnfinishedThoughItsNamesakeWasSealed) {
  Assemblies all;
  const AssemblyId id{0, 1};
  const auto add = [&](std::string_view name, Version version) {
    all.add(id, true, {"q", "item", name, 2}, {std::string(name), version, 2, wire::kNoStep}, 1);
  };
  add("a", 1);
  add("b", 2);
  all.add_seal(id, true, 3);
  add("c", 4);
  all.remove_seal(id, 3);
  all.remove(id, "a", 1, 1);
  all.remove(id, "b", 2, 1);
  EXPECT_EQ(all.stats().unfinished, 1);
}

}  // namespace
}  // namespace leasehold::queue
