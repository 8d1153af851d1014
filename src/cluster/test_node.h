// For tests: one node, with its maps and its peers' answers scripted.
#pragma once

#include <gtest/gtest.h>

#include "cluster/engine.h"
#include "cluster/listing.h"
#include "cluster/test_outlet.h"
#include "replication/chain.h"
#include "replication/messages.h"
#include "replication/read_counts.h"

namespace leasehold::cluster {

inline Copy in_sync(uint16_t member, Term since = 1) { return {member, CopyState::kInSync, since}; }
inline Copy joining(uint16_t member, Term since) { return {member, CopyState::kJoining, since}; }

// Member 1 has left the chain with its data.
inline leasehold::Partition with_old_copy(Term term, std::vector<Copy> chain) {
  return {
      .term = term, .chain = std::move(chain), .fallback = {.margin = 1, .old_copies = {{1, 1}}}};
}

// Member 2 is being merged into a chain of that term.
inline leasehold::Partition merging(Term term, std::vector<Copy> chain) {
  return {.term = term,
          .chain = std::move(chain),
          .dormant = {{in_sync(2)}},
          .fallback = {.merging = term}};
}

// The node is member 0. All writes are of one key, and have one id unless they are given another.
class OneNode : public testing::Test, public Links {
 protected:
  using What = wire::Notice::What;

  void send(const std::shared_ptr<Peer>& peer, Traffic traffic, std::string_view frame,
            std::span<const Bytes> /*value*/, std::string_view /*trailer*/) override {
    wire::Header header;
    ASSERT_TRUE(wire::decode(frame.substr(0, sizeof header), header));
    if (header.type == wire::Type::kConsumptions) {
      ASSERT_TRUE(wire::decode(frame.substr(sizeof header), pages_.emplace_back()));
      page_in_flight_ = {peer, header.id};
      return;
    }
    sent_to_ = peer;
    sent_as_ = traffic;
    if (header.id != 0) sent_header_ = header;
    const auto decode = [&](auto message) {
      EXPECT_TRUE(wire::decode(frame.substr(sizeof header), message));
      return message;
    };
    using enum wire::Type;
    using replication::operation_of;
    if (header.type == kNotice) {
      noticed_ = decode(wire::Notice{}).what;
      notice_number_ = decode(wire::Notice{}).number;
    }
    if (header.type == kCopyCount) sent_ = operation_of(decode(wire::CopyCount{}));
    if (header.type == kCopyValue) sent_ = operation_of(decode(wire::CopyValue{}));
    if (header.type == kCopyRemove) sent_ = operation_of(decode(wire::CopyRemove{}));
    if (header.type == kRecordMiss) sent_ = operation_of(decode(wire::RecordMiss{}));
  }

  std::shared_ptr<PartitionMap> map_with(const leasehold::Partition& partition,
                                         std::optional<uint16_t> down = {}) const {
    auto map = std::make_shared<PartitionMap>(PartitionMap{.cluster = 1, .copies = 2});
    for (uint16_t i = 0; i < 4; ++i)
      map->members.push_back({.id = i, .incarnation = i, .up = i != down});
    map->partitions.resize(kPartitions);
    map->partitions[key_.partition()] = partition;
    return map;
  }

  void adopt(const leasehold::Partition& partition, std::optional<uint16_t> down = {}) {
    term_ = partition.term;
    adopt_map(map_with(partition, down));
  }
  void adopt_map(const std::shared_ptr<PartitionMap>& map) {
    map->epoch = engine_.replica.epoch() + 1;
    engine_.adopt(map);
    engine_.serve_until(kNever);
    pass(20ms);
    pass(20ms);
  }

  void pass(Duration time) {
    clock_.advance(time);
    Context here = context();
    engine_.tick(here);
    if (page_in_flight_ && answers_pages_) answer_page(here);
  }
  void answer_page(Context& here) {
    const auto [peer, id] = *std::exchange(page_in_flight_, std::nullopt);
    engine_.on_peer_reply(here, *peer, {.id = id}, wire::encode(wire::Outcome{}));
  }

  std::shared_ptr<Answer> write(Operation write) {
    write.key = key_.text;
    write.term = term_;
    if (write.id == 0) write.id = 1;
    if (write.floor == 0) write.floor = first_version(term_) + engine_.replica.ticks();
    auto answer = std::make_shared<Answer>();
    Upload upload{write, key_.hash, {answer}, store_->reserve(0, evictor_)};
    Context here = context();
    submit(engine_.replica.lock(here, key_.partition()), std::move(upload));
    return answer;
  }

  void next_copy_answers(Status status) {
    Context here = context();
    on_reply(engine_.replica.lock(here, key_), sent_header_.id, status, 0);
  }

  // The last thing sent was a question for the peer's clock, which is that far ahead.
  void peer_tells_the_time(Duration lead = 0s) {
    ASSERT_EQ(sent_header_.type, wire::Type::kPing);
    const wire::Pong answer{engine_.replica.uptime() + lead};
    {
      Context here = context();
      engine_.on_peer_reply(here, *sent_to_, {.id = sent_header_.id}, wire::encode(answer));
    }
    pass(20ms);
  }

  Reads::Answer look_for(const wire::Search& search) {
    Context here = context();
    return engine_.reads.contains(here, {key_.text, search});
  }
  Status contains() { return look_for({}).status; }

  void hear(What what, Version version, Term term, uint32_t number = 0) {
    Context here = context();
    take_notice(engine_.replica.lock(here, key_), key_, {what, key_.text, version, term, number});
  }

  Status concede(Version up_to) {
    Context here = context();
    return engine_.reads.concede(here, {key_.text, term_, up_to});
  }

  wire::Survey survey(bool lasting = false, Status expected = Status::kOk,
                      std::string_view prefix = {}) {
    Context here = context();
    wire::Survey found;
    EXPECT_EQ(
        cluster::list(engine_.replica, here,
                      {.partition = key_.partition(), .prefix = prefix, .lasting = lasting}, found),
        expected);
    return found;
  }

  // Another key of the same partition.
  std::string next_key() {
    for (;;) {
      std::string text = std::to_string(keys_++);
      if (Key(text).partition() == key_.partition()) return text;
    }
  }

  // As a client sends it to the head, or the copy before to any other.
  std::optional<Status> put_another_key(Retention retention = {}) {
    const std::string text = next_key();
    const Key usual = std::exchange(key_, Key(text));
    const bool heads = [&] {
      Context here = context();
      return engine_.replica.lock(here, key_).role().is_head();
    }();
    const auto answer = write({.origin = heads ? Origin::kClient : Origin::kChain,
                               .id = keys_,
                               .retention = retention,
                               .version = first_version(term_) + keys_});
    if (!answer->status) next_copy_answers(Status::kOk);
    key_ = usual;
    return answer->status;
  }

  uint64_t misses_until_refused(uint64_t most) {
    const Key usual = key_;
    uint64_t misses = 0;
    for (; misses <= most; ++misses) {
      const std::string text = next_key();
      key_ = Key(text);
      contains();
      next_copy_answers(Status::kOk);
      if (contains() != Status::kAbsent) break;
    }
    key_ = usual;
    return misses;
  }

  void remove_other_keys(uint64_t count) {
    for (; count > 0; --count) {
      const std::string text = next_key();
      ASSERT_TRUE(
          store::Guard(*store_).lock(store::shard_of(key_.partition())).remove(Key(text), 1, 0));
    }
    pass(20ms);
    pass(4s);  // So long that a checkpoint is overdue.
  }

  store::Object entry() {
    return store::Guard(*store_).lock(store::shard_of(key_.partition())).find(key_);
  }
  store::Terms terms() { return entry().terms(); }

  Context context() { return {store::Guard(*store_), evictor_, *this}; }

  Key key_{"key"};
  ManualClock clock_;
  segment::PrivateMemory memory_{segment::Geometry::for_memory(kMiB, 0)};
  std::unique_ptr<store::Store> store_ = *store::Store::open(memory_, clock_, {});
  Engine engine_{*store_, clock_, {.piece_size = kKiB}};
  store::Evictor evictor_;
  Term term_ = 0;
  std::shared_ptr<Peer> sent_to_;
  Traffic sent_as_{};
  wire::Header sent_header_;
  Operation sent_;
  std::optional<What> noticed_;
  uint64_t notice_number_ = 0;
  uint64_t keys_ = 0;
  std::vector<wire::Consumptions> pages_;  // These leave the other records of sending alone.
  std::optional<std::pair<std::shared_ptr<Peer>, uint32_t>> page_in_flight_;
  bool answers_pages_ = true;
};

}  // namespace leasehold::cluster
