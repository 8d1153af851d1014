// The real lease code, and the simpler designs that it replaces, each ready for run_schedule().
#pragma once

#include "lease_schedule.h"

namespace leasehold::model {

// LeaseBook, ForwardTime and TokenSigner.
DesignMaker real_design(lease::LeaseBook::Limits limits = {});
// Expiry, watermark and count alone. The token is the deadline, from a reading before the lock.
DesignMaker plain_design();
// Sequence tokens and once-only release, with one window that every grant stretches.
DesignMaker unsealed_design();
// The same, but a window is sealed after half the skew bound.
DesignMaker stretching_design();

}  // namespace leasehold::model
