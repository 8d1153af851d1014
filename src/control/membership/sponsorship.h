// Asks the node's sponsors for their word, in turn. See planner/sponsors.h.
//
// Invariant: while the map gives the node all its sponsors, a read of etcd renews its time only if
// that read shows its notice. So an editor that finds no notice need not wait out such a read.
#pragma once

#include <optional>

#include "control/context.h"

namespace leasehold::control {

class Sponsorship {
 public:
  struct Events {
    std::function<void(const Member& sponsor, uint32_t epoch)> answered;
    std::function<void()> notice_written;
    std::function<void()> notice_given_up;  // The time that reads have given must end here.
  };
  Sponsorship(Context& context, Events events) : context_(context), events_(std::move(events)) {}

  // Call every kTick, and for each new map.
  void tick();
  // Takes what a read found under the notice's key, and says whether that read renews the time.
  bool observe(const Entry& notice);

  // The last instant at which kSponsorQuorum sponsors had yet to see the node marked down.
  std::optional<Time> word() const;
  bool has_all_sponsors() const { return has_all_; }
  // Whether the node needs no frequent reads of etcd.
  bool suffices() const { return has_all_sponsors() && !late_since_ && !has_notice(); }

 private:
  struct Sponsor {
    Member member;
    Time asked_at{0};
    std::optional<Time> word;
    Pacer asking;
  };

  bool has_notice() const { return notice_ != 0 && notice_ != given_up_; }
  void follow_map();
  void ask(const std::shared_ptr<Sponsor>& sponsor);
  void tend_notice();
  void send(Transaction transaction);

  Context& context_;
  Events events_;
  std::shared_ptr<const PartitionMap> map_;
  std::vector<std::shared_ptr<Sponsor>> sponsors_;
  bool has_all_ = false;
  uint32_t up_since_ = 0;
  Time next_ask_{0};
  Time last_tick_{0};
  std::optional<Time> late_since_;
  Time needs_notice_until_{0};
  Revision notice_ = 0;    // As last read.
  Revision given_up_ = 0;  // An erasure of this one may yet land.
  Pacer sending_;
};

}  // namespace leasehold::control
