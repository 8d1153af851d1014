#include "wire/dialer.h"

namespace leasehold::wire {
namespace {

constexpr Duration kConnectTime = 1s;  // TCP repeats a lost first packet then, and later rarely.
constexpr Duration kDialTime = 3s;

}  // namespace

void Dialer::dial(std::string address, Role role, Identity wanted,
                  std::function<void(Result<Dialed>)> done, Duration pause) {
  std::erase_if(dials_,
                [](const auto& dial) { return dial.wait_for(0s) == std::future_status::ready; });
  dials_.push_back(std::async(std::launch::async, [=, this, address = std::move(address),
                                                   done = std::move(done)]() mutable {
    const Time began = boot_time();
    auto dialed = std::make_shared<Result<Dialed>>(greet(
        connect_tcp(address, began + kConnectTime), role, credentials_, began + kDialTime, wanted));
    if (!dialed->ok()) std::this_thread::sleep_for(pause);
    loop_.post([done = std::move(done), dialed] { done(std::move(*dialed)); });
  }));
}

}  // namespace leasehold::wire
