#include "pending_call.h"

#include <nanobind/stl/vector.h>
#include <sys/eventfd.h>

#include "base/fd.h"
#include "errors.h"
#include "gil.h"
#include "hand_over.h"

namespace leasehold::python {

// The numbers of the calls that want their event loop, and a descriptor for that to watch.
class Mailbox {
 public:
  Mailbox() : bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (bell_.get() < 0) own(PyErr_SetFromErrno(PyExc_OSError));
  }

  int fileno() const { return bell_.get(); }

  void post(uint64_t number) {
    const Lock lock(mutex_);
    if (numbers_.empty()) eventfd_write(bell_.get(), 1);
    numbers_.push_back(number);
  }

  std::vector<uint64_t> take() {
    const Lock lock(mutex_);
    eventfd_t ignored = 0;
    eventfd_read(bell_.get(), &ignored);
    return std::exchange(numbers_, {});
  }

 private:
  Fd bell_;
  Mutex mutex_;
  std::vector<uint64_t> numbers_ ABSL_GUARDED_BY(mutex_);
};

namespace {

// Python's share of a mailbox. A task may drop its own share without the GIL.
struct PyMailbox {
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>();
};

}  // namespace

// An inherited engine is leaked. Its thread does not exist here, and its locks may be held.
std::shared_ptr<Engine> Engine::make(const Client& client) {
  return {new Engine{client}, [](const Engine* engine) {
            if (!engine->inherited()) delete engine;
          }};
}

// The task is still running only if its coroutine was dropped, as when a loop is closed under it.
PendingCall::~PendingCall() {
  if (engine_->inherited()) {
    std::ignore = steps_.release();  // The task may have been changing it at the fork.
  } else if (task_ && steps_) {
    cancel();
    std::unique_lock lock(mutex_);
    has_ended_.wait(lock, [&] { return ended_; });
    belief_.restore();
  }
}

void PendingCall::start(std::shared_ptr<Mailbox> mailbox, uint64_t number, rpc::Task::Kind kind) {
  unwrap(engine_->executor.prepare());
  mailbox_ = std::move(mailbox);
  number_ = number;
  ended_ = false;
  // Not cancel(): the loop's thread may be in a callback, for which the task must go on waiting.
  stop_with_outer_call(as_inner_call_, [this] {
    if (task_) task_->interrupt();
  });
  // Once it has ended, this object may be gone.
  const auto body = [this, mailbox = mailbox_, number = number_] {
    if (!rpc::Task::current()->interrupted())
      steps_->run(engine_->client, [&](auto callback) { return ask_loop(callback); });
    {
      const std::lock_guard lock(mutex_);
      ended_ = true;
      has_ended_.notify_all();
      if (watched_.exchange(false)) return;
    }
    mailbox->post(number);
  };
  task_ = engine_->executor.start(body, kind);
}

bool PendingCall::ask_loop(absl::FunctionRef<void()> callback) {
  std::unique_lock lock(mutex_);
  if (cancelled_) return false;
  callback_ = &callback;
  if (!watched_.exchange(false)) mailbox_->post(number_);
  while (callback_ != nullptr) {
    lock.unlock();
    rpc::Task::current()->park();
    lock.lock();
  }
  return !cancelled_;
}

bool PendingCall::poll() {
  std::unique_lock lock(mutex_);
  const absl::FunctionRef<void()>* const callback = callback_;
  if (callback == nullptr) return ended_;
  lock.unlock();
  try {
    (*callback)();
  } catch (const std::exception&) {
    raised_ = std::current_exception();
    cancel();
  }
  lock.lock();
  callback_ = nullptr;
  task_->unpark();
  return false;
}

// False if it gave up, and then the task will post its news.
bool PendingCall::watch_for_news() {
  static constinit thread_local wire::Spinner spinner;
  {
    const std::lock_guard lock(mutex_);
    if (callback_ != nullptr || ended_) return true;
    watched_ = true;
  }
  while (watched_ && spinner.spin(boot_time(), 1, kTwoWakeUps)) {
  }
  if (watched_.exchange(false)) return false;
  spinner.worked();
  return true;
}

// A get asks for its buffers once, and then ends.
bool PendingCall::poll_briefly() {
  return watch_for_news() && (poll() || (watch_for_news() && poll()));
}

void PendingCall::cancel() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  callback_ = nullptr;
  task_->interrupt();
}

nb::object PendingCall::finish() {
  std::unique_ptr<Steps> steps = std::move(steps_);
  if (as_inner_call_.stopped() || raised_) belief_.restore();
  raise_if_stopped(as_inner_call_);
  if (raised_) std::rethrow_exception(std::exchange(raised_, nullptr));
  if (nb::object result = steps->finish()) return result;
  steps_ = std::move(steps);
  throw CameLate();
}

void PendingCall::discard() {
  steps_.reset();
  belief_.restore();
}

void bind_pending_call(nb::module_& module) {
  const nb::exception<CameLate> came_late(module, "_CameLate");
  nb::class_<PyMailbox>(module, "_Mailbox")
      .def(nb::init<>())
      .def("fileno", [](const PyMailbox& self) { return self.mailbox->fileno(); })
      .def("take", [](const PyMailbox& self) { return self.mailbox->take(); });
  nb::class_<PendingCall>(module, "_PendingCall")
      .def("start",
           [](PendingCall& self, const PyMailbox& box, uint64_t number, bool waiting) {
             self.start(box.mailbox, number, waiting ? rpc::Task::kWaiting : rpc::Task::kBusy);
           })
      .def("poll", &PendingCall::poll)
      .def("poll_briefly", &PendingCall::poll_briefly)
      .def("cancel", &PendingCall::cancel)
      .def("finish", &PendingCall::finish)
      .def("discard", &PendingCall::discard);
}

}  // namespace leasehold::python
