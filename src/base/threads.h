// Threads that a library starts in its caller's process.
#pragma once

#include <csignal>
#include <thread>

namespace leasehold {

// The program's signals are for its own threads.
template <typename Work>
std::thread start_without_signals(Work work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread(std::move(work));
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace leasehold
