// A last copy that gets a value from its writer, and the order to store it from the head.
#include "cluster/test_connection.h"
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class LastCopy : public OneNode {
 protected:
  static constexpr uint32_t kSize = 8 * kKiB;

  struct Node {
    Context context() const { return test.context(); }
    LastCopy& test;
    Engine& engine;
  };

  LastCopy() { adopt({1, {in_sync(1), in_sync(0)}}); }

  std::string deposit(std::string_view value, uint64_t id = 1, Spill spill = {}) const {
    std::string bytes;
    wire::append_request(
        bytes, 0,
        wire::Deposit{id, key_.text, static_cast<uint32_t>(value.size()), false, 0, spill});
    return bytes.append(value).append(4, 0);
  }

  wire::CopyValue copy(Retention retention = {}) const {
    return {{Origin::kChain, 1, 1, key_.text, first_version(1) + 5}, 1, Time(0), kSize, retention};
  }

  uint32_t digest() const {
    Chunker chunker;
    chunker.add(as_bytes(value_));
    return chunker.digest();
  }

  void order(Retention retention = {}) {
    std::string frame;
    wire::append_request(frame, 1, wire::CopyPieces{copy(retention), digest(), true});
    head_->feed(frame);
  }

  void expect_refused(Status status = Status::kInvalid) {
    EXPECT_EQ(head_->replies(), std::vector{status});
    EXPECT_FALSE(entry());
    EXPECT_EQ(store_->usage().writing, 0);
  }

  void expect_stored() {
    EXPECT_EQ(head_->replies(), std::vector{Status::kOk});
    ASSERT_EQ(contains(), Status::kOk);
    EXPECT_EQ(entry().version(), first_version(1) + 5);
    EXPECT_EQ(digest_of(entry().checksums()), digest());
    EXPECT_EQ(store_->usage().writing, 0);
  }

  const std::string value_ = std::string(kSize, 'v');
  Node node_{*this, engine_};
  const std::shared_ptr<TestConnection<Node>> writer_ =
      TestConnection<Node>::to(node_, wire::Role::kControl);
  const std::shared_ptr<TestConnection<Node>> head_ =
      TestConnection<Node>::to(node_, wire::Role::kPeer);
};

TEST_F(LastCopy, StoresADepositOnlyAtItsOrder) {
  writer_->feed(deposit(value_));
  EXPECT_FALSE(entry());
  order();
  expect_stored();
  EXPECT_EQ(writer_->out, "");
}

TEST_F(LastCopy, HoldsAnOrderUntilItsDepositHasCome) {
  order();
  pass(100ms);
  EXPECT_EQ(head_->out, "");
  writer_->feed(deposit(value_));
  expect_stored();
}

TEST_F(LastCopy, AsksTheHeadForTheValueOfAWriterThatStalls) {
  writer_->feed(deposit(value_).substr(0, kSize / 2));
  order();
  pass(600ms);
  EXPECT_EQ(head_->replies(), std::vector{Status::kInvalid});
  std::string whole;
  wire::append_request(whole, 2, copy());
  head_->feed(whole + value_ + wire::encode(digest()));
  writer_->feed(deposit(value_).substr(kSize / 2));
  pass(600ms);
  expect_stored();
}

TEST_F(LastCopy, RefusesOtherBytesThanTheHeadHas) {
  writer_->feed(deposit(std::string(kSize, 'x')));
  order();
  expect_refused();
}

TEST_F(LastCopy, RefusesADepositThatWasChargedAsAnotherKind) {
  writer_->feed(deposit(value_));
  order({.reads = 2});
  expect_refused();
}

TEST_F(LastCopy, RefusesToKeepADepositThatWasChargedAsEvictable) {
  writer_->feed(deposit(value_));
  order({.keep = true});
  expect_refused();
}

TEST_F(LastCopy, RefusesADepositThatWasChargedToAnotherKey) {
  std::string bytes;
  wire::append_request(bytes, 0, wire::Deposit{1, "another job's", kSize});
  writer_->feed(bytes.append(value_).append(4, 0));
  order();
  expect_refused();
}

TEST_F(LastCopy, RefusesAnOrderWhoseTermEndsWhileItWaits) {
  order();
  adopt({2, {in_sync(0), joining(2, 2)}});
  writer_->feed(deposit(value_));
  expect_refused(Status::kWrongNode);
}

TEST_F(LastCopy, FreesADepositThatIsTakenBackOrNeverOrdered) {
  writer_->feed(deposit(value_) + deposit(value_, 2));
  EXPECT_EQ(store_->usage().writing, 2 * kSize);
  writer_->feed(deposit(""));
  EXPECT_EQ(store_->usage().writing, kSize);
  pass(600ms);
  EXPECT_EQ(store_->usage().writing, 0);
}

TEST_F(LastCopy, DoesNotWaitForADepositThatItHasFreed) {
  writer_->feed(deposit(value_));
  pass(600ms);
  pass(600ms);
  order();
  expect_refused();
}

TEST_F(LastCopy, EvictsNoMoreThanItsSlackForDepositsThatAreNeverOrdered) {
  const uint64_t count = 2 * store_->capacity() / kSize;
  const Key usual = key_;
  for (uint64_t id = 1; id <= count; ++id) {
    const std::string text = next_key();
    key_ = Key(text);
    writer_->feed(deposit(value_));
    order();
  }
  key_ = usual;
  const uint64_t before = store_->usage().evictable;
  ASSERT_GT(before, store_->capacity() / 2);
  for (uint64_t id = 1; id <= count; ++id) writer_->feed(deposit(value_, id, Spill::at_any_risk()));
  EXPECT_EQ(store_->usage().evictable, before);
  for (uint64_t id = 1; id <= count; ++id) writer_->feed(deposit(value_, count + id));
  EXPECT_GE(store_->usage().evictable + 2 * store_->slack(), before);
}

TEST_F(LastCopy, EvictsNothingOfAFullJobToTakeADepositBack) {
  const auto map = map_with({1, {in_sync(1), in_sync(0)}});
  map->jobs = {{.prefix = std::string(key_.text), .nonce = 1, .limit = kGiB}};
  adopt_map(map);
  const auto jobs = engine_.jobs.current();
  store::Account& account = jobs->account_of(jobs->records[0]);
  writer_->feed(deposit(value_));
  order();
  expect_stored();
  account.share = account.used.load();
  writer_->feed(deposit("", 2));
  EXPECT_EQ(contains(), Status::kOk);
}

}  // namespace
}  // namespace leasehold::cluster
