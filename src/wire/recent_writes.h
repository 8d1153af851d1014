// What a head says with kTooOld, as its Outcome::version. A client with an old map takes its write
// for an old one, and this lets it tell better.
#pragma once

#include "wire/messages.h"

namespace leasehold::wire {

// Each write that was first sent within `span` has a version of `term` or a later one, if any.
struct RecentWrites {
  Term term = 0;
  Duration span{0};

  Version encode() const {
    return first_version(term) +
           std::min<Version>(span.count() >> kClusterTickShift, first_version(1) - 1);
  }
  static RecentWrites decode(Version version) {
    return {static_cast<Term>(version >> kTermShift),
            Duration((version % first_version(1)) << kClusterTickShift)};
  }

  // `age` is by another machine's clock.
  bool covers(Duration age) const { return age + age / 8 < span; }
};

}  // namespace leasehold::wire
