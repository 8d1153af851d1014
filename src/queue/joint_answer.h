// Holds the answer to a request until the writes that it has led to have had theirs. So a take that
// follows the put of a last part finds the item. Such a write that fails is made again later.
#pragma once

#include "cluster/types.h"

namespace leasehold::queue {

class JointAnswer {
 public:
  explicit JointAnswer(cluster::Waiter asker) : parts_(std::make_shared<Parts>(std::move(asker))) {}
  JointAnswer(const JointAnswer&) = delete;
  JointAnswer& operator=(const JointAnswer&) = delete;
  ~JointAnswer() { parts_->reply(kOther, {}); }

  cluster::Waiter own() { return await(kOwn); }  // What that gets is the answer.
  cluster::Waiter other() { return await(kOther); }

 private:
  static constexpr uint32_t kOwn = 1;
  static constexpr uint32_t kOther = 2;

  struct Parts final : cluster::Outlet {
    explicit Parts(cluster::Waiter waiter) : asker(std::move(waiter)) {}
    void reply(uint32_t id, wire::Response response) override {
      if (id == kOwn) answer = std::move(response);
      if (--awaited == 0) asker.reply(std::move(answer));
    }
    bool closed() const override { return asker.outlet && asker.outlet->closed(); }

    const cluster::Waiter asker;
    wire::Response answer;
    std::atomic<int> awaited{1};
  };

  cluster::Waiter await(uint32_t id) {
    ++parts_->awaited;
    return {parts_, id};
  }

  const std::shared_ptr<Parts> parts_;
};

}  // namespace leasehold::queue
