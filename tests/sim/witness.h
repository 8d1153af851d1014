// What a client's wire shows of its writes and leases, and its results do not: whether a write that
// failed can have happened, which removes a prefix's removal made, and which leases it was given.
#pragma once

#include "clearing.h"
#include "host.h"

namespace leasehold::sim {

class Witness final : public Wiretap {
 public:
  explicit Witness(Fleet& fleet) : fleet_(fleet) {}

  // Requests name no call, so a client removes a key or a prefix only while that is unambiguous.
  bool may_remove(const std::string& key) const { return !removal_ && !removing_.contains(key); }
  bool may_remove_prefix() const { return !removal_ && removing_.empty(); }

  void begin(const std::string& key, Call& call);
  // Gives whether any of its attempts may have taken effect.
  bool end(const std::string& key, const Call& call);
  void begin_prefix(const std::string& prefix) {
    removal_ = {prefix, fleet_.world.now(), {fleet_, prefix}};
  }
  Clearing end_prefix() {
    awaited_removes_.clear();
    return std::exchange(removal_, std::nullopt)->clearing;
  }

  // An answer rests on what had been heard of its key, however long the rest of its batch took.
  Time answered_at(const std::string& key, const Call& call) const;

  void sent(const Request& request) override;
  void heard(const Request& request, const wire::Frame& reply) override;

  std::set<wire::TokenBytes> leases;  // That are the client's to release.

 private:
  struct Attempt {
    uint64_t incarnation = 0;
    Version floor = 0;
    Version first_floor = 0;
  };
  struct Write {
    Call* call = nullptr;
    uint64_t id = 0;
    Doubt doubt;
    std::vector<Attempt> unanswered;
  };
  struct Read {
    std::string key;
    Version version = 0;
    Time first_sent{0};
    bool was_judged = false;
  };
  struct PrefixRemoval {
    std::string prefix;
    Time began;
    Clearing clearing;
    std::set<PartitionId> partial;      // Of which a survey has said so since their last mark.
    std::map<uint64_t, Write> removes;  // By their ids.
  };

  Write* write_of(const Request& request);
  void counted(const Request& request, wire::Status status);
  void recalled(uint64_t id, wire::Status status);
  void check_floors(Write& write, const Request& request);
  void remove_unseen(PartitionId partition);

  Fleet& fleet_;
  std::map<uint64_t, Read> reads_;     // By their counts' ids.
  std::map<uint64_t, Write> putting_;  // By value.
  std::map<std::string, Write, std::less<>> removing_;
  std::optional<PrefixRemoval> removal_;
  // Their keys, by id. The reply to an interrupted one is none of a later call's business.
  std::map<uint64_t, std::string> awaited_removes_;
  std::map<std::string, Time> last_heard_;  // Of each key.
};

}  // namespace leasehold::sim
