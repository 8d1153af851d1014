// The client of the roofline model. The address lists pairs, as in "HEAD+TAIL,HEAD+TAIL". With
// store = indexed-model, the first pair is the index, and each batch goes whole to one of the rest.
#include <absl/strings/str_split.h>

#include <cstring>

#include "base/checksum.h"
#include "base/clock.h"
#include "base/key.h"
#include "bench/failure.h"
#include "bench/link.h"
#include "bench/model_frame.h"
#include "bench/store.h"

namespace leasehold::bench {
namespace {

// A reader of fewer keys seldom asks the same node again soon, so it releases at once.
constexpr size_t kFewestToHoldReleases = 8;
constexpr Duration kLongestHold = 1500us;  // It is looked at only in calls.

class ModelStore final : public Store {
 public:
  ModelStore(const Settings& settings, bool indexed) : indexed_(indexed) {
    for (const auto address : absl::StrSplit(settings.text("address"), absl::ByAnyChar(",+"))) {
      Link& link = links_.emplace_back(std::string(address));
      link.add_text(ModelFrame{.client = self_}.text());
      link.flush();
      link.expect(sizeof(ModelFrame));
      link.take(sizeof(ModelFrame));
    }
    tails_.resize(links_.size() / 2);
    if (links_.size() % 2 != 0 || tails_.size() <= (indexed ? 1 : 0))
      give_up("address: the model needs pairs of nodes, and one more for an index");
  }

  void put(std::span<PutOp> ops) override {
    ++batches_;
    for (size_t i = 0; i < ops.size(); ++i) {
      const PutOp& op = ops[i];
      ModelFrame frame = request(ModelFrame::kPut, i, op.key);
      if (indexed_) frame.pair = 1 + (self_ + batches_) % (tails_.size() - 1);
      Chunker chunker;
      chunker.add(op.header);
      chunker.add(op.body);
      frame.size = op.header.size() + op.body.size();
      frame.digest = chunker.digest();
      Link& head = links_[size_t{2} * frame.pair];
      head.add_text(frame.text());
      head.add_bytes(op.header);
      head.add_bytes(op.body);
      ++tails_[indexed_ ? 0 : frame.pair].replies;
    }
    exchange([&](const ModelFrame& reply, Bytes) { ops[reply.item].outcome = Outcome::kDone; });
  }

  void read(std::span<ReadOp> ops) override {
    lookups_.clear();
    for (size_t i = 0; i < ops.size(); ++i) {
      ops[i].outcome = Outcome::kMiss;
      lookups_.push_back(request(ModelFrame::kLookup, i, ops[i].key));
    }
    if (indexed_) locate();
    for (const ModelFrame& lookup : lookups_) ask(lookup, ops[lookup.item].size);
    const Time now = boot_time();
    queue_releases(now - kLongestHold);
    exchange([&](const ModelFrame& reply, Bytes value) {
      if (reply.type == ModelFrame::kValue) take_value(ops[reply.item], reply, value, now);
    });
    if (!indexed_ && ops.size() >= kFewestToHoldReleases) return;
    queue_releases(now);
    Link::flush_all(links_);
  }

 private:
  struct Tail {
    size_t replies = 0;  // These two are what the present exchange awaits.
    size_t bytes = 0;
    std::string releases;
    Time held_since{0};
  };

  Link& link_to_tail(size_t pair) { return links_[2 * pair + 1]; }

  ModelFrame request(ModelFrame::Type type, size_t item, const std::string& key) const {
    ModelFrame frame{.type = type,
                     .pair = static_cast<uint16_t>(Key(key).partition() % tails_.size()),
                     .client = self_,
                     .item = static_cast<uint32_t>(item)};
    if (key.copy(frame.key.data(), frame.key.size()) < key.size())
      give_up("the model's keys have at most {} bytes", frame.key.size());
    return frame;
  }

  void ask(const ModelFrame& frame, size_t bytes) {
    Tail& tail = tails_[frame.pair];
    link_to_tail(frame.pair).add_text(tail.releases += frame.text());
    tail.releases.clear();
    ++tail.replies;
    tail.bytes += bytes;
  }

  void locate() {
    for (ModelFrame where : lookups_) {
      where.type = ModelFrame::kWhere;
      where.pair = 0;
      ask(where, 0);
    }
    lookups_.clear();
    exchange([&](const ModelFrame& reply, Bytes) {
      if (reply.type == ModelFrame::kThere) lookups_.emplace_back(reply).type = ModelFrame::kLookup;
    });
  }

  void take_value(ReadOp& op, ModelFrame grant, Bytes value, Time now) {
    Chunker chunker;
    chunker.add(value);
    op.outcome = chunker.digest() == grant.digest ? Outcome::kDone : Outcome::kFailed;
    op.value = value;
    if (op.abandon) return;
    Tail& tail = tails_[grant.pair];
    if (tail.releases.empty()) tail.held_since = now;
    grant.type = ModelFrame::kRelease;
    tail.releases += grant.text();
  }

  void queue_releases(Time held_by) {
    for (size_t pair = 0; pair < tails_.size(); ++pair) {
      if (tails_[pair].held_since > held_by) continue;
      link_to_tail(pair).add_text(tails_[pair].releases);
      tails_[pair].releases.clear();
    }
  }

  // Sends every request, and then takes the replies one node after another.
  void exchange(const auto& on_reply) {
    Link::flush_all(links_);
    for (size_t pair = tails_.size(); pair-- > 0;) {
      Tail& tail = tails_[pair];
      if (tail.replies == 0) continue;
      Link& link = link_to_tail(pair);
      link.expect(tail.replies * sizeof(ModelFrame) + std::exchange(tail.bytes, 0));
      for (ModelFrame reply; tail.replies > 0; --tail.replies) {
        std::memcpy(&reply, link.take(sizeof reply).data(), sizeof reply);
        on_reply(reply, link.take(reply.type == ModelFrame::kValue ? reply.size : 0));
      }
    }
  }

  const bool indexed_;
  const uint32_t self_ = getpid();
  uint64_t batches_ = 0;
  std::vector<Link> links_;
  std::vector<Tail> tails_;
  std::vector<ModelFrame> lookups_;
};

}  // namespace

std::unique_ptr<Store> open_model(const Settings& settings, bool indexed) {
  return std::make_unique<ModelStore>(settings, indexed);
}

}  // namespace leasehold::bench
