// One call's wait for missing keys. A key may appear and go again, so its watch stays in force
// while the call reads others.
//
// Invariant: each key that it was given is in one place: watched, waiting for a watch, or due.
#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "client/core/round.h"

namespace leasehold::client {

class KeyWait final : private Conversation {
 public:
  using Indices = absl::InlinedVector<size_t, kFewKeys>;

  KeyWait(Call& call, Keys keys, Time until)
      : call_(call), keys_(keys), until_(until), driver_(call) {}

  // Adds `missing` to the keys that it waits for, and moves to `due` those to look up again: any
  // that may have appeared, and each after a second or more, or at `until`. None is due only if
  // none is left. On a failure, all are.
  Result<> wait(std::span<const size_t> missing, Indices& due);

 private:
  void choose_next_end();
  Result<> watch();
  bool may_watch_more() const;
  Result<> watch_more();
  void end_rounds();
  void make_due(size_t index);

  bool emit(size_t index, uint32_t id, Stream& stream) override;
  void on_reply(size_t index, const Reply& reply) override;
  void on_failure(size_t index, const Error& error, bool sent) override;
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
  bool parked() const override { return true; }

  Call& call_;
  Keys keys_;
  Time until_;
  Time watches_end_{0};  // Many at once, so that their keys are looked up together.
  size_t ending_together_ = 0;
  std::vector<size_t> unwatched_;
  absl::btree_set<size_t> watched_;  // In order, so that a simulation replays.
  Indices due_;
  bool failed_ = false;
  std::list<Round> rounds_;
  Driver driver_;
};

}  // namespace leasehold::client
