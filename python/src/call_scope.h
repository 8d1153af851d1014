// A function that a worker thread runs for a coroutine, and the reads that it has made. The GIL
// guards it.
//
// Invariant: none of those counts before the coroutine has the outcome, but for the last reads of
// an object that the function itself goes on to remove. So a cancellation uses none.
#pragma once

#include "client/core/belief.h"
#include "given_values.h"
#include "inner_call.h"
#include "read_ledger.h"
#include "rpc/thread.h"

namespace leasehold::python {

// The keys that a write removes or replaces, if its outcome depends on whether they exist.
struct Discarded {
  Keys keys;
  std::optional<std::string_view> prefix;
  bool replaced = false;
};

class CallScope {
 public:
  // Unless it `holds_reads`, each counts as the function gets it. See GivenValues for `is_a_get`.
  CallScope(bool holds_reads, bool is_a_get) : holds_reads_(holds_reads), given_(is_a_get) {}
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

  bool holds_reads() const { return holds_reads_; }

  // The first call of each task after a cancellation raises, and later ones may clean up.
  void begin_call();
  void note_use_of(const Client& client);
  // The function has raised, and nobody will see what.
  void drop_error() const { std::ranges::for_each(beliefs_, &client::Belief::restore); }
  void hold(nanobind::handle result, HeldReads reads);  // Those of one call.
  HeldReads take_reads_of(nanobind::handle returned);

  // Raises, for a call that cannot be made while reads are held. If the function then fails, none
  // of its reads is to count.
  [[noreturn]] void refuse(std::string_view why);
  bool has_refused() const { return refused_; }

  // These cover the functions that this one runs under.
  bool has_read(std::string_view key) const;
  // Whether the object would be gone if the reads had counted.
  bool has_used_up(std::string_view key, Version version, uint32_t reads_left) const;
  // It raises if another reader has had one of those.
  void count_used_up(const Client& client, const Discarded& discarded);

  // It runs for a function under `outer`, which holds the reads that were made before it.
  void begin_under(CallScope& outer);
  // Has cancel() run `stop`, unless the call cleans up after a cancellation.
  void adopt(InnerCall& call, std::function<void()> stop);
  InnerCall& as_inner_call() { return as_inner_call_; }

  // The function has ended. A task's traceback may hold this scope, in a cycle that Python misses.
  void note_end() { told_.clear(); }

  void cancel();  // Gives the reads back.
  bool is_cancelled() const { return cancelled_.raised || (outer_ && outer()->is_cancelled()); }
  void raise_if_cancelled();
  // For a call that is beginning. It is null for one that cleans up after a cancellation.
  const rpc::Cancelled* cancellation() const { return is_cleaning_up() ? nullptr : &cancelled_; }

 private:
  bool is_cleaning_up() const;
  void note_refusal();
  CallScope* outer() const { return outer_ ? nanobind::inst_ptr<CallScope>(outer_) : nullptr; }

  const bool holds_reads_;
  ReadLedger held_;
  GivenValues given_;
  std::vector<client::Belief> beliefs_;  // Of each client that the function has used.
  bool refused_ = false;
  rpc::Cancelled cancelled_;
  nanobind::set told_;  // The asyncio tasks that have heard of it. None stands for the thread.
  nanobind::object outer_;
  std::shared_ptr<InnerCall::Group> inner_calls_ = std::make_shared<InnerCall::Group>();
  InnerCall as_inner_call_;
};

[[noreturn]] void raise_cancelled();

}  // namespace leasehold::python
