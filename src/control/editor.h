// Competes for the editor's seat and, while it holds it, stores the planner's maps. Each edit is a
// compare-and-swap on both the map and the seat, so a deposed editor changes nothing.
//
// Vouching (freshness.h) needs the next edit to come from a member whose word would be missed: one
// that is up, or a later process at its id or address. Anyone else is an outsider. Members take the
// seat from an outsider, which edits only once all vouching must have ended. Nobody vouches for a
// map that has no spokesman, so a member that is down need not wait to edit it.
#pragma once

#include <optional>

#include "control/context.h"
#include "control/planner/planner.h"

namespace leasehold::control {

// One linearizable read of etcd. An absent key has revision 0.
struct Reading {
  Time sent{0};
  uint64_t etcd = 0;  // For these two, see Outcome.
  uint32_t etcd_members = 0;
  Entry head;
  uint64_t log_bytes = 0;
  bool etcd_has_grown = false;  // From one member, since the head was written.
  Entry seat;
  bool complete = false;  // Whether the following were read too.
  std::vector<Entry> nodes;
  std::vector<Entry> orders;
  std::vector<Entry> notices;
  Entry charter;
};

class Editor {
 public:
  using NoteAdmissions = std::function<bool(const std::vector<Member>&)>;

  // `look_again` asks for a new reading soon. No edit is sent unless `note_admissions` succeeds.
  Editor(Context& context, std::function<void()> look_again, NoteAdmissions note_admissions)
      : context_(context),
        look_again_(std::move(look_again)),
        note_admissions_(std::move(note_admissions)) {}

  // Takes note of a reading whose map has been adopted. Readings must come in order.
  void observe(const Reading& reading);
  // Acts on the same reading. Only for a node that is registered.
  void act(const Reading& reading, LeaseId lease, Duration registered_for);

  // For a reading of an etcd that lacks the map. An edit in doubt stays so.
  void stand_down() {
    holder_.reset();
    seat_.reset();
    wake_ = kNever;
  }

  bool seated() const { return seat_.has_value(); }
  bool seat_is_empty() const { return !holder_; }
  bool outsider_seated() const { return holder_ && standing_of(*holder_) == Standing::kOutsider; }
  // Adds what it takes to give up the seat.
  void resign(Transaction& transaction) const;
  // When a reading is needed for an edit that was put off.
  Time wake_time() const { return wake_; }
  // Whether calls are waiting for its next edit.
  bool is_urgent() const { return urgent_; }

 private:
  enum class Standing : uint8_t { kOutsider, kSuccessor, kMember };
  struct Seat {
    Revision revision = 0;
    Time since;
  };

  Standing standing_of(const Member& node) const;
  bool should_campaign() const;
  bool may_edit(const Situation& situation);
  void edit(const Reading& reading, const Situation& situation);
  bool may_use_charter(const Entry& charter);
  bool must_speak_before(const PartitionMap& next) const;
  NodeId author_of(const PartitionMap& next) const;
  bool has_terms_for(const PartitionMap& next);
  void sign(const PartitionMap& map, PartitionMap& next, const Situation& situation);
  void note_attempt(const PartitionMap& map, const PartitionMap& next);
  void send(Transaction transaction);

  Context& context_;
  std::function<void()> look_again_;
  NoteAdmissions note_admissions_;
  std::optional<Member> holder_;
  std::optional<Seat> seat_;
  Timers timers_;
  Pacer sending_;
  Entry spent_charter_;
  std::vector<Member> founders_;  // Of the map that was sent under it.
  Pacer asking_founders_;
  Time next_complaint_{0};
  EditRun last_sent_;
  Time last_edit_{0};
  Time wake_ = kNever;
  bool urgent_ = false;
};

}  // namespace leasehold::control
