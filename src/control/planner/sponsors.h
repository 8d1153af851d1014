// Each member has three sponsors, as far apart as may be, and serves on the word of any two: that
// their maps have it as up. So no one node, machine or rack stops it, and it seldom reads etcd.
//
// Invariant: a member is fenced only once fewer than two of its sponsors, former ones included, can
// have given a word that still holds. A sponsor is left off the list only if it gives no more, or
// once the member cannot be going by a map that lists it. The list of a member that is down or is
// a suspect does not change.
//
// A word holds for kFreshness, and for no longer than kSponsoredTime after the member last knew its
// map to be the newest. That fences one which is cut off together with its sponsors.
//
// See membership/sponsorship.h and wards.h for the two ends.
#pragma once

#include "control/planner/draft.h"

namespace leasehold::control {

void assign_sponsors(Draft& draft);

// Whether the member has all its sponsors, and takes its time from them alone.
bool leans_on_sponsors(const Draft& draft, const Member& member);
// Whether so many of them say that they do not hear it that it can have no such time.
bool is_unheard(const Draft& draft, const Member& member);
// Whether any of them is registered, and does not say so.
bool is_heard_by_some(const Draft& draft, const Member& member);
// The longest silence of late on which kSponsorQuorum of them agree, or 0. One alone may be cut
// off, so its word counts only for an absent member whose other sponsors are absent too.
Duration recent_silence_of(const Draft& draft, const Member& member);
// Whether a member is down, and its time to serve is over. Call in each round.
bool has_run_out_of_time(const Draft& draft, const Member& member);

}  // namespace leasehold::control
