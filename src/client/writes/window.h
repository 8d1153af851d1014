// At most kWindow writes of distinct keys, from their first attempt until each has its result. Each
// kind of write says what its request is, and what a refusal means.
//
// A write keeps its identity through its retries, and tells the node how long ago it may first have
// happened, so that it takes effect once or the caller hears that no one can tell.
#pragma once

#include "client/core/round.h"
#include "client/writes/floors.h"
#include "client/writes/write.h"

namespace leasehold::client {

class WriteWindow : public Conversation {
 public:
  // A write that found nothing to do gives no version.
  using Results = std::span<Maybe<Version>>;

  void run(const Writer& writer);
  // Afterwards.
  Attempted take_attempt(size_t i);
  // Lists the writes that may still land among the AbandonedWrites.
  void note_abandoned();

 protected:
  struct Write {
    SentWrite sent() const { return {id, floors.floor(), floors.incarnation()}; }

    uint64_t id = 0;
    uint64_t hash = 0;
    Floors floors;
    bool unanswered = false;  // In its last attempt.
    bool done = false;
  };

  // How the present attempt is going.
  struct Attempt {
    std::vector<size_t> unfenced;                   // In order. They may not be sent yet.
    std::vector<std::pair<size_t, Error>> too_old;  // For their heads.
    Duration tick{1};
    bool stuck = false;      // There is to be a pause before the next.
    bool cut_short = false;  // What has yet to be routed waits for the next.
  };

  WriteWindow(Call& call, Keys keys, Results results)
      : call_(call), keys_(keys), results_(results), writes_(keys.size()), left_(keys.size()) {}

  virtual Result<> check(size_t i) const { return check_key(keys_[i]); }
  // Routes the writes that are due, and runs their rounds.
  virtual void send(const Routes& routes);
  // For any reply but one that says that the write has happened, or had nothing to do.
  virtual void on_setback(size_t i, const Reply& reply, const wire::Outcome& outcome);
  void on_failure(size_t i, const Error& error, bool sent) final;

  bool is_due(size_t i) const {
    return !writes_[i].done && !std::ranges::binary_search(attempt_.unfenced, i);
  }
  void route(const Routes& routes, size_t i, Round& round);
  uint64_t ticks_on(const Stream& stream) const {
    return stream.ticks(stream.queued_at, attempt_.tick);
  }
  uint64_t deadline_on(const Stream& stream) const;
  void settle(size_t i, Maybe<Version> result);

  Call& call_;
  const Keys keys_;
  const Results results_;
  absl::InlinedVector<Write, 1> writes_;
  Attempt attempt_;

 private:
  void end_those_that_may_not_begin(const Routes& routes, const Writer& writer);
  void attempt(const Routes& routes);
  void on_reply(size_t i, const Reply& reply) final;
  rpc::Effect effect() const final { return rpc::Effect::kLasting; }
  bool in_doubt(size_t i) const { return !results_[i].ok() && writes_[i].floors.in_doubt(); }
  bool give_up_unanswered(const Routes* routes, const Error& why);
  Path path_of(const Routes& routes, size_t i) const;
  void settle_if_given_up(const Routes& routes, size_t i);
  void fence_abandoned(const Routes& routes);
  void ask_second_copies(const Routes& routes);
  bool is_chasing_a_fence(Version before, const wire::Outcome& stale, Time now) const;

  size_t left_;
};

}  // namespace leasehold::client
