// A thread that the client starts in its user's process.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <functional>
#include <thread>

namespace leasehold {

// It takes no signals, which are for the program's own threads. Throws std::system_error if it
// cannot start.
inline std::thread start_library_thread(std::function<void()> body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup unblock = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };
  return std::thread([body = std::move(body)] {
    pthread_setname_np(pthread_self(), "leasehold");
    body();
  });
}

}  // namespace leasehold
