// Sorts the failure of one attempt, for every loop that might make another.
#pragma once

#include "leasehold/result.h"

namespace leasehold::client {

enum class Fate : uint8_t {
  kRefused,  // For good. Another attempt would be refused too.
  kNoRoom,
  kInterrupted,
  kTryAgain,  // The node is well, and is only in the midst of some change. Or it was never asked.
  kSilence,   // The node, or a later copy, has not answered. A write may be in doubt.
};

inline Fate fate_of(const Error& error) {
  if (error.code == Errc::kFull) return Fate::kNoRoom;
  if (error.code == Errc::kInterrupted) return Fate::kInterrupted;
  if (error.code != Errc::kUnavailable) return Fate::kRefused;
  const Reason reason = error.reason;
  return reason == Reason::kBusy || reason == Reason::kMoved || reason == Reason::kNeverSent ||
                 reason == Reason::kForgotten
             ? Fate::kTryAgain
             : Fate::kSilence;
}

// For a chore, which is made again until it succeeds.
template <typename T>
bool is_settled(const Result<T>& result) {
  return result.ok() || fate_of(result.error()) == Fate::kRefused;
}

}  // namespace leasehold::client
