// A call that a function under aio.call awaits in an event loop of its own. Nobody cancels its
// task, so the function's cancellation stops it. The GIL guards all of this.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <utility>

namespace leasehold::python {

class InnerCall {
 public:
  using Group = absl::flat_hash_set<InnerCall*>;  // Those of one function.

  InnerCall() = default;
  InnerCall(const InnerCall&) = delete;
  InnerCall& operator=(const InnerCall&) = delete;
  ~InnerCall() {
    if (group_) group_->erase(this);
  }

  // `stop` runs on the canceller's thread.
  void join(std::shared_ptr<Group> group, std::function<void()> stop) {
    group_ = std::move(group);
    stop_ = std::move(stop);
    group_->insert(this);
  }

  bool stopped() const { return stopped_; }

  // Python code may run as a call stops, and end others.
  static void stop_all(Group& group) {
    while (!group.empty()) {
      InnerCall* call = group.extract(group.begin()).value();
      call->stopped_ = true;
      std::exchange(call->stop_, nullptr)();
    }
  }

 private:
  std::shared_ptr<Group> group_;
  std::function<void()> stop_;
  bool stopped_ = false;
};

}  // namespace leasehold::python
