// A head that passes a client's value on while it arrives, with the next copy's answers scripted.
#include "cluster/session.h"
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

using wire::Type;

class Head : public OneNode {
 protected:
  static constexpr uint64_t kHalf = 2 * kKiB;

  void feed(std::string_view bytes) {
    Context here = context();
    ASSERT_EQ(session_.feed(here, as_bytes(bytes)), bytes.size());
  }

  void send_first_half(Retention retention = {}) {
    std::string frames;
    wire::append_request(frames, 1, wire::Reserve{.id = 1, .size = 2 * kHalf});
    wire::append_request(frames, 2,
                         wire::Put{.term = term_,
                                   .id = 1,
                                   .floor = first_version(term_) + engine_.replica.ticks(),
                                   .key = key_.text,
                                   .size = 2 * kHalf,
                                   .retention = retention});
    feed(frames + half_);
  }

  void send_the_rest() {
    Chunker chunker;
    chunker.add(as_bytes(half_ + half_));
    feed(half_ + wire::encode(chunker.digest()));
  }

  const std::string half_ = std::string(kHalf, 'a');
  const std::shared_ptr<Answer> answer_ = std::make_shared<Answer>();
  std::string out_;
  Session session_{engine_, wire::Role::kControl, {out_, answer_, [] { return false; }, nullptr}};
};

// A value that is marked as resent is refused if it has a ttl and its link is slow.
TEST_F(Head, SendsTheWholeValueAtOnceAndAsNewIfItsPiecesAreMissing) {
  adopt({1, {in_sync(0), in_sync(1)}});
  send_first_half({.ttl = 1h});
  EXPECT_EQ(sent_header_.type, Type::kPiece);
  send_the_rest();
  EXPECT_EQ(sent_header_.type, Type::kCopyPieces);
  next_copy_answers(Status::kInvalid);
  EXPECT_EQ(sent_header_.type, Type::kCopyValue);
  pass(20ms);
  EXPECT_FALSE(sent_.resent());
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(Head, SendsAWholeValueThatIsCalledInvalidAgainOnlyAtTheNextTick) {
  adopt({1, {in_sync(0), in_sync(1)}});
  send_first_half();
  send_the_rest();
  next_copy_answers(Status::kInvalid);
  const uint32_t whole = sent_header_.id;
  next_copy_answers(Status::kInvalid);
  EXPECT_EQ(sent_header_.id, whole);
  pass(20ms);
  EXPECT_NE(sent_header_.id, whole);
}

// Its client tries again and again, and may well be faster than the link.
TEST_F(Head, PassesOnNoPiecesOfAPutThatItWillRefuse) {
  adopt({1, {in_sync(0), in_sync(1), in_sync(2)}}, 2);
  send_first_half();
  send_the_rest();
  EXPECT_EQ(answer_->status, Status::kBusy);
  EXPECT_EQ(sent_to_, nullptr);
}

TEST_F(Head, SendsNoMorePiecesOnceItHasHeldOneBack) {
  adopt({1, {in_sync(0), in_sync(1)}});
  engine_.serve_until(Time(0));
  send_first_half();
  engine_.serve_until(kNever);
  send_the_rest();
  EXPECT_EQ(sent_header_.type, Type::kCopyValue);
  EXPECT_EQ(sent_.size, 2 * kHalf);
}

}  // namespace
}  // namespace leasehold::cluster
