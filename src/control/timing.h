// The periods of the control plane. Safety rests on three pairs only. On any two nodes' clocks,
// kFenceWait must outlast kFreshness, kSponsoredFenceWait must outlast kSponsoredTime, and
// kOutsiderWait must outlast kVouchGrace.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace leasehold::control {

// A node serves for this long after its sponsors' word, or an instant at which its map is known to
// have been the newest.
inline constexpr Duration kFreshness = 600ms;
// A member that has not answered leaves its chains this long after the map marked it down.
inline constexpr Duration kFenceWait = kFreshness + kFreshness / 10;
// For these, see planner/sponsors.h.
inline constexpr size_t kSponsors = 3;
inline constexpr size_t kSponsorQuorum = 2;
// Outlasts kCalmPollPeriod, an election in etcd, and a call to each member that it has lost.
inline constexpr Duration kSponsoredTime = 4500ms;
// No node serves under a map for this long after the next was stored.
inline constexpr Duration kSponsoredFenceWait = kSponsoredTime + kSponsoredTime / 10;
// Without etcd, nodes serve on each other's word for this long.
inline constexpr Duration kVouchGrace = 5min;
// Among this many members, they may do so though one is silent.
inline constexpr size_t kFewestToLeaveOneOut = 3;
// A node that the others would not ask for its word holds the editor's seat this long first.
inline constexpr Duration kOutsiderWait = kVouchGrace + kVouchGrace / 10;

inline constexpr Duration kTick = 25ms;
// Calls wait for what follows an edit: writes that are sent again in the new term, and the reports
// that end a handover. So a node looks often just after a new map, and then less and less.
constexpr Duration next_look(Duration map_age) { return std::max<Duration>(map_age / 2, 1ms); }
inline constexpr Duration kPollPeriod = 175ms;
inline constexpr Duration kCalmPollPeriod = 1s;  // While its sponsors answer, and nothing is amiss.
inline constexpr Duration kRetryPeriod = 100ms;
inline constexpr Duration kVouchAfter = 275ms;  // The age of a confirmation at which to ask peers.
inline constexpr Duration kPeerTimeout = 500ms;
inline constexpr Duration kOrderTimeout = 4s;

inline constexpr Duration kPingPeriod = 100ms;
inline constexpr Duration kPingTimeout = 200ms;  // The least silence that makes a member a suspect.
inline constexpr Duration kWordPeriod = 100ms;   // A member asks one of its sponsors.
// So that a stall of up to kFreshness costs a member nothing.
inline constexpr Duration kUnheardWait = kFreshness + kSponsorQuorum * kWordPeriod + kTick;
// A member that a sponsor has not heard for this long is late, and is said to be for kLateMemory
// afterwards. For these three, see planner/judge.h.
inline constexpr Duration kLateSilence = kFreshness + kTick;
inline constexpr Duration kLateMemory = 5s;
inline constexpr Duration kLongestPatience = 8 * kLateSilence;  // Half of a call's usual timeout.
// A member whose registration has gone has this long to write it again, if it has no sponsors.
inline constexpr Duration kAbsenceWait = 700ms;
// Or this long, if its machine answers no packet. Its time to serve is then about to end.
inline constexpr Duration kSilenceWait = kFreshness - kPingPeriod;
// A longer gap between two of the editor's readings may be etcd's, and counts for only this much.
inline constexpr Duration kLongestRound = 100ms;

inline constexpr Duration kLeaseTtl = 2s;  // The least that etcd grants by default.
inline constexpr Duration kKeepAlivePeriod = 400ms;
inline constexpr Duration kCalmKeepAlivePeriod = 2 * kKeepAlivePeriod;
inline constexpr int kMaxKeepAlives = kLeaseTtl / kKeepAlivePeriod;  // In flight.
// A node that has had no way to confirm its map for this long lets its lease end.
inline constexpr Duration kLongestLapse = 4s;

// How long membership must stand still before the first map, and before data moves for balance.
inline constexpr Duration kSettleTime = 500ms;
// How long a fill that has ended waits for the others of its round. See planner/rounds.cc.
inline constexpr Duration kLongestMoveRound = 5s;
inline constexpr Duration kLongestRepairRound = 500ms;
inline constexpr Duration kLongestAnswer = 50ms;  // To an edit, for which the others' answers wait.
inline constexpr Duration kHandoverPause = 200ms;
inline constexpr Duration kHandoverTimeout = 500ms;
// A head that has had no new map for this long goes on with its writes, and the editor gives up a
// little sooner. Safety rests on neither: see replication::Role::overtaken.
inline constexpr Duration kLongestQuiet = 3 * kHandoverTimeout;
inline constexpr Duration kLatestReorder = kLongestQuiet - kHandoverTimeout;
// When many leases end together, or the editor's own does, nodes get this long to register again.
inline constexpr Duration kReregisterTime = 1s;
// When no node is up, those that are back wait this long for the rest.
inline constexpr Duration kColdStartWait = 5s;
// A member that is down and holds nothing is dropped from the list after this long.
inline constexpr Duration kMemberRetention = 24h;

// Outlasts a dead node's lease, so that what remains is a fault of the network.
inline constexpr Duration kComplaintWait = 2500ms;
// The editor may still act on a complaint for about this long after it has been withdrawn.
inline constexpr Duration kComplaintEcho = 1s;
inline constexpr Duration kFirstShunWait = 2s;  // Doubles each time.
// So that a node whose faults have all ended is back within a minute, however many they were.
inline constexpr Duration kLongestShunWait = 32s;
// No wait could spare the cluster faults that are further apart than the longest.
inline constexpr Duration kShunMemory = kLongestShunWait;
// A merge that has had no room for this long moves to another member.
inline constexpr Duration kMergeRoomWait = 3s;
inline constexpr Duration kFirstFullWait = 30s;  // Doubles each time.
inline constexpr uint8_t kMaxDoublings = 7;

}  // namespace leasehold::control
