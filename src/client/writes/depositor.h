// Sends the bytes of one attempt's puts to their last copies, beside the puts to their heads.
//
// Invariant: no put waits for it. A value that cannot leave at once goes down the chain instead,
// and so does one that is lost on its way.
#pragma once

#include <list>

#include "client/core/drive.h"
#include "wire/deposit.h"

namespace leasehold::client {

class Depositor {
 public:
  // One node's share of the attempt.
  class Lane final : public Flow {
   public:
    explicit Lane(Endpoint& node) : Flow(node) { effect = rpc::Effect::kLasting; }

    // Call it once for each time that the lane was given out.
    wire::Deposited send(const wire::Deposit& deposit, const PutItem& item, Time now);
    // Frees the room of a value whose put has failed.
    void take_back(uint64_t id, std::string_view key);

   private:
    friend Depositor;

    bool is_open() const;
    bool takes_more(Time now) const;
    void conclude(Time now);
    std::optional<bool> advance(Time /*now*/) override { return false; }
    bool finished() const override { return expected_ == 0 && unanswered == 0; }
    bool sending() const override { return false; }

    size_t expected_ = 0;
    bool lends_pages_ = false;  // No request that is owed a reply follows its last value.
  };

  explicit Depositor(Call& call) : call_(call), driver_(call) {}
  Depositor(const Depositor&) = delete;
  Depositor& operator=(const Depositor&) = delete;
  ~Depositor();

  Lane& lane_to(Endpoint& node);
  // For when the heads have answered, perhaps with refusals. It gives what is still queued a moment
  // to leave, since taking that back would close a connection that other calls may share.
  void see_off();

 private:
  Call& call_;
  std::list<Lane> lanes_;
  Driver driver_;  // The lanes move while the call waits for its heads.
};

}  // namespace leasehold::client
