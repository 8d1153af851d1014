// Answers the questions about room that only a survey of the holes can, so that a put hears from
// every copy before any evicts for it.
//
// Invariant: nothing here evicts or holds room, and one survey runs at a time, with no lock held.
#pragma once

#include <list>

#include "cluster/types.h"
#include "store/store.h"

namespace leasehold::cluster {

// A client's timeout counts from the last word of progress, and may be far shorter than a hold.
inline constexpr Duration kProgressInterval = 50ms;

class RoomSurveys {
 public:
  // A question that is not asked again within `hold` is forgotten.
  RoomSurveys(store::Store& store, const Clock& clock, Duration hold)
      : store_(store), clock_(clock), hold_(hold) {}

  // It is told kMakingRoom at times, and keeps its turn if it is sent again. False if it is known
  // not to fit.
  bool ask(const wire::Reserve& question, Waiter waiter);
  // Forgets the question of write `id`, and says whether a value of that size was found to fit.
  bool end(uint64_t id, uint64_t size = 0);
  // Works for as long as evicting so many would take. Only one thread may call it. It gives the
  // write that it has found not to fit, if any.
  std::optional<uint64_t> step(uint64_t victims);

 private:
  struct Question {
    wire::Reserve request;
    Waiter waiter;
    Time asked_at{0};
    bool answered = false;
    std::optional<bool> fits;
  };

  // Tends the askers, and gives the first question that is open.
  std::optional<wire::Reserve> next();
  void answer_if_known(Question& question);
  std::list<Question>::iterator find(uint64_t id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  store::Store& store_;
  Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  Duration hold_;
  std::list<Question> questions_ ABSL_GUARDED_BY(mutex_);
  wire::Reserve surveyed_;  // These two are step()'s own.
  store::Effort effort_;
};

// The answer to a question whose room is not there.
void deny_room(const store::Store& store, const wire::Reserve& question, const Waiter& waiter);

}  // namespace leasehold::cluster
