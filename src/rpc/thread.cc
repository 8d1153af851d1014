#include "rpc/thread.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <thread>

namespace leasehold::rpc {

struct Thread::Handle {
  std::thread thread;
};

Thread::Thread(std::function<void()> body) : handle_(std::make_unique<Handle>()) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup unblock = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  handle_->thread = std::thread([body = std::move(body)] {
    pthread_setname_np(pthread_self(), "leasehold");
    body();
  });
}

Thread::~Thread() { handle_->thread.join(); }

}  // namespace leasehold::rpc
