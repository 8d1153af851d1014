// What a copy does with an item of parts when it takes over from a head that stopped halfway.
#include <gtest/gtest.h>

#include "queue/service.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

class NewHead : public testing::Test, public cluster::Links {
 protected:
  NewHead() {
    service_.attach(engine_);
    adopt(1, {{1, CopyState::kInSync, 1}, {0, CopyState::kInSync, 1}});
    for (const std::string_view name : {"a", "b"})
      copy(wire::PartKey{"q", "item", name, 2}.text(), {.keep = true});
  }

  void send(const std::shared_ptr<cluster::Peer>& /*peer*/, cluster::Traffic /*traffic*/,
            std::string_view /*frame*/, std::span<const Bytes> /*value*/,
            std::string_view /*trailer*/) override {}

  std::unique_ptr<store::Store> open() {
    store::Options options;
    service_.observe(options);
    return *store::Store::open(memory_, clock_, options);
  }
  cluster::Context context() { return {store::Guard(*store_), evictor_, *this}; }

  void adopt(Term term, std::vector<Copy> chain) {
    auto map = std::make_shared<PartitionMap>(PartitionMap{.cluster = 1, .copies = 1});
    for (uint16_t i = 0; i < 2; ++i)
      map->members.push_back({.id = i, .incarnation = i, .up = i < chain.size()});
    map->epoch = term;
    map->partitions.resize(kPartitions);
    map->partitions[item_.partition] = {term, std::move(chain)};
    engine_.adopt(map);
    engine_.serve_until(kNever);
    for (int tick = 0; tick < 8; ++tick) {
      clock_.advance(20ms);
      cluster::Context here = context();
      engine_.tick(here);
    }
  }
  void take_over() { adopt(2, {{0, CopyState::kInSync, 1}}); }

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
  uint64_t objects() const { return store_->counters()[store::kObjects]; }

  const wire::AssemblyId item_ = wire::AssemblyId::of("q", "item");
  const std::string seal_ = wire::seal_key("q", item_);
  ManualClock clock_;
  Service service_{clock_};
  segment::PrivateMemory memory_{segment::Geometry::for_memory(kMiB, 0)};
  std::unique_ptr<store::Store> store_ = open();
  cluster::Engine engine_{*store_, clock_, {}};
  store::Evictor evictor_;
  uint64_t writes_ = 0;
};

TEST_F(NewHead, SealsAnItemWhoseSealWasLostWithTheOldOne) {
  ASSERT_EQ(objects(), 2U);
  take_over();
  EXPECT_EQ(look_for_seal(), wire::Status::kOk);
  EXPECT_EQ(service_.stats()["q"].ready, 1U);
}

TEST_F(NewHead, FinishesARemovalThatTheOldOneBegan) {
  copy(seal_, {.keep = true, .reads = wire::kReadsOfRemoval});
  ASSERT_EQ(objects(), 3U);
  take_over();
  EXPECT_EQ(objects(), 0U);
}

}  // namespace
}  // namespace leasehold::queue
