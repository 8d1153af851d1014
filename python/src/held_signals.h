// Keeps Python's signal handlers from dropping a value whose read has counted.
//
// The interpreter may run handlers between a call's return and the next instruction, and drops the
// result if one raises. A count cannot be undone, and must come before the return, since it decides
// what is returned. So a signal that comes from the count on is put off until that point is past.
#pragma once

namespace leasehold::python {

// It does nothing off the main thread, where no handler runs. It needs the GIL, and may be nested.
class HeldSignals {
 public:
  HeldSignals();  // Raises what the handlers of earlier signals raise.
  HeldSignals(const HeldSignals&) = delete;
  HeldSignals& operator=(const HeldSignals&) = delete;
  // The signals stay held until the interpreter has taken the call's result.
  ~HeldSignals();

 private:
  bool is_holding_ = false;
};

// For a caller that shows, by making another call, that it has had the last one's result.
void release_held_signals();
void follow_main_thread();

}  // namespace leasehold::python
