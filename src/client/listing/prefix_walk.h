// How far a remove_prefix has come in one partition. It does no I/O, so the simulator uses it too.
//
// Invariant: a walk that meets a holder outside the chain ends only if all its pages, and then its
// wire::PrefixMark, were acknowledged in one term. A survey after the mark shows that.
#pragma once

#include "wire/messages.h"

namespace leasehold::client {

struct PrefixWalk {
  enum class Step : uint8_t { kSurvey, kMark, kConfirm, kDone };

  PartitionId partition = 0;
  Step step = Step::kSurvey;
  uint32_t from = 0;   // Of the next survey.
  Term mark_term = 0;  // 0 if it needs no mark.

  // Call once the survey's keys have been removed.
  void advance(const wire::Survey& survey) {
    if (step == Step::kSurvey && from == 0) {
      mark_term = survey.holders_outside ? survey.term : 0;
    } else if (mark_term != 0 ? survey.term != mark_term : survey.holders_outside) {
      *this = {partition};
      return;
    }
    if (!survey.holders_outside) mark_term = 0;  // The cluster has stopped keeping such records.
    if (step == Step::kConfirm) {
      step = Step::kDone;
    } else if (survey.listing.next < kEndPosition) {
      from = static_cast<uint32_t>(survey.listing.next);
    } else {
      step = mark_term != 0 ? Step::kMark : Step::kDone;
    }
  }

  // If the mark was refused, the next survey tells whether it is still needed.
  void tried_mark(bool written) {
    step = written ? Step::kConfirm : Step::kSurvey;
    from = UINT32_MAX;  // Only the term is of interest.
  }
};

}  // namespace leasehold::client
