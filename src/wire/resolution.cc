#include "wire/resolution.h"

#include <sys/eventfd.h>

#include <atomic>
#include <system_error>

#include "base/error.h"
#include "base/library_thread.h"

namespace leasehold::wire {

struct Resolution::State {
  Fd bell{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  Result<Connector> result;
  std::atomic<bool> ended{false};
};

Result<Resolution> Resolution::begin(std::string address) {
  Resolution resolution;
  resolution.state_ = std::make_shared<State>();
  if (!resolution.state_->bell) return Error{Errc::kUnavailable, errno_text()};
  try {
    start_library_thread([state = resolution.state_, address = std::move(address)] {
      state->result = Connector::to(address);
      state->ended = true;
      eventfd_write(state->bell.get(), 1);
    }).detach();
  } catch (const std::system_error& error) {
    return fail(Errc::kUnavailable, "cannot start a thread to resolve the name: {}", error.what());
  }
  return resolution;
}

int Resolution::fd() const { return state_->bell.get(); }

const Result<Connector>* Resolution::result() const {
  return state_->ended ? &state_->result : nullptr;
}

}  // namespace leasehold::wire
