#include "reminder.h"

#include <system_error>
#include <thread>

#include "gil.h"

namespace leasehold::python {
namespace {

constexpr std::chrono::milliseconds kDelay{2};

}  // namespace

// The caller waits until Python knows the thread, since no fork or exit may come in the middle.
Reminder* Reminder::start(void (*chore)()) try {
  auto reminder = std::make_unique<Reminder>();
  reminder->thread_.emplace([self = reminder.get(), chore] { self->run(chore); });
  return Unlocked::run([&] {
    reminder->started_.wait(0);
    return reminder.release();
  });
} catch (const std::system_error&) {
  return nullptr;
}

void Reminder::set() {
  due_ = true;
  if (ticking_.exchange(1) == 0) ticking_.notify_one();
}

void Reminder::run(void (*chore)()) {
  PyGILState_Ensure();
  started_ = 1;
  started_.notify_one();
  for (;; chore()) {
    Unlocked::run([this] {
      do {
        ticking_.wait(0);
        std::this_thread::sleep_for(kDelay);
        ticking_ = 0;
      } while (!due_);
      return true;
    });
  }
}

}  // namespace leasehold::python
