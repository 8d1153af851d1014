// What became of each key of a get, over as many runs as it takes: a key whose read came too late
// to count is looked up again, since it may have a newer value.
//
// Invariant: a value of a `reads` object is in the result only if its read has counted, or is held
// by the function that this thread works for. Any other read is given back.
#pragma once

#include "held_reads.h"
#include "held_signals.h"
#include "operation.h"

namespace leasehold::python {

class Outcomes {
 public:
  enum class Form : uint8_t { kOneKey, kRaisingBatch, kBatchWithErrors };
  // Gives the value, or a leasehold.Error, from the key's index and the object's size.
  using Convert = absl::FunctionRef<nb::object(size_t, uint64_t)>;

  static Form of_batch(bool return_exceptions) {
    return return_exceptions ? Form::kBatchWithErrors : Form::kRaisingBatch;
  }

  Outcomes(Keys keys, double wait, Form form) : keys_(keys), wait_(wait), form_(form) {}
  Outcomes(const Outcomes&) = delete;
  Outcomes& operator=(const Outcomes&) = delete;
  ~Outcomes() { held_reads(); }

  // The steps of a run. Only get() is called without the GIL.
  void get(const Client& client, absl::FunctionRef<void(std::span<BufferRequest>)> place);
  void take(Convert convert);
  void count(std::optional<HeldSignals>& signals, bool is_awaited);

  void note_origin(nb::object get) { origin_ = std::move(get); }
  bool has_late_keys() const { return !late_.empty(); }
  // If so, the call must go on to return, whatever befalls the late keys.
  bool has_used_reads() const { return has_used_reads_; }
  const Client& client() const { return *client_; }  // Of a get with late keys.
  void give_up_late_keys(nb::handle cause = nb::none());
  nb::object result();  // It raises instead, as the form says.

 private:
  Keys keys_of_run() const { return late_.empty() ? keys_ : late_keys_; }
  size_t index_of(size_t in_run) const { return late_.empty() ? in_run : late_[in_run]; }
  void set(size_t index, nb::object value);
  HeldReads held_reads();
  [[noreturn]] void raise_first_failure() const;

  const Keys keys_;
  Wait wait_;
  const Form form_;
  std::vector<size_t> late_;
  std::vector<std::string_view> late_keys_;
  std::vector<Maybe<Lease>> leases_;  // Of this run.
  std::optional<Client> client_;      // Set once there have been reads to count.
  std::vector<std::shared_ptr<client::Holding>> read_so_far_;
  Time late_since_ = kNever;
  bool has_used_reads_ = false;
  bool has_failed_ = false;
  nb::object result_;
  nb::object origin_;  // Only under aio.call.
};

}  // namespace leasehold::python
