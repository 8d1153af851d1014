#include "pending_call.h"

#include <nanobind/stl/vector.h>
#include <sys/eventfd.h>

#include "base/fd.h"
#include "base/key.h"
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

// The awaited calls that read, by the number of their thread. The GIL guards it.
auto& awaited_lookups() {
  static auto* const calls = new absl::btree_set<std::pair<uint64_t, PendingCall*>>;
  return *calls;
}
thread_local uint64_t number_of_thread = 0;  // It has none until it has awaited one.

}  // namespace

// An inherited engine is leaked. Its thread does not exist here, and its locks may be held.
std::shared_ptr<Engine> Engine::make(const Client& client) {
  return {new Engine{client}, [](const Engine* engine) {
            if (!engine->inherited()) delete engine;
          }};
}

// The task is still running only if its coroutine was dropped, as when a loop is closed under it.
PendingCall::~PendingCall() {
  unlist();
  if (engine_->inherited()) {
    std::ignore = steps_.release();  // The task may have been changing it at the fork.
  } else if (task_ && steps_) {
    cancel();
    wait_for_end();
    belief_.restore();
  }
}

void PendingCall::wait_for_end() {
  std::unique_lock lock(mutex_);
  has_ended_.wait(lock, [&] { return ended_; });
}

void PendingCall::unlist() {
  if (listed_under_ != 0) awaited_lookups().erase({std::exchange(listed_under_, 0), this});
}

void PendingCall::start(std::shared_ptr<Mailbox> mailbox, uint64_t number, rpc::Task::Kind kind) {
  unwrap(engine_->executor.prepare());
  reader_ = reader_of_caller();
  mailbox_ = std::move(mailbox);
  number_ = number;
  kind_ = kind;
  // Not cancel(): the loop's thread may be in a callback, for which the task must go on waiting.
  stop_with_outer_call(as_inner_call_, [this] {
    if (task_) task_->interrupt();
  });
  launch();
}

void PendingCall::launch() {
  // Once it has ended, this object may be gone.
  const auto body = [this, mailbox = mailbox_, number = number_] {
    const client::AsReader as_caller(reader_);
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
  task_ = engine_->executor.start(body, kind_);
  if (steps_->keys_to_read().empty()) return;
  if (number_of_thread == 0) number_of_thread = client::new_reader();
  awaited_lookups().insert({listed_under_ = number_of_thread, this});
}

void PendingCall::make_way(client::Reader caller, std::span<const uint64_t> wanted) {
  if (rpc::Task::current() != nullptr || !Unlocked::inside() || number_of_thread == 0) return;
  const rpc::CallersCode callers;
  Unlocked::call_python([&] { suspend_lookups(caller, wanted); });
}

void PendingCall::suspend_lookups(client::Reader caller, std::span<const uint64_t> wanted) {
  const absl::flat_hash_set<uint64_t> hashes(wanted.begin(), wanted.end());
  const auto is_wanted = [&](std::string_view key) { return hashes.contains(hash_key(key)); };
  std::vector<PendingCall*> rivals;
  for (auto each = awaited_lookups().lower_bound({number_of_thread, nullptr});
       each != awaited_lookups().end() && each->first == number_of_thread; ++each) {
    PendingCall& call = *each->second;
    if (call.reader_ != caller && !call.engine_->inherited() &&
        std::ranges::any_of(call.steps_->keys_to_read(), is_wanted))
      rivals.push_back(&call);
  }
  for (PendingCall* call : rivals) {
    call->unlist();
    call->cancel();
    call->suspended_ = true;
  }
  for (PendingCall* call : rivals) {
    call->wait_for_end();
    call->steps_->give_back();
    call->belief_.restore();
  }
}

bool PendingCall::resume() {
  if (!std::exchange(suspended_, false) || raised_ || as_inner_call_.stopped()) return false;
  {
    const std::lock_guard lock(mutex_);
    cancelled_ = ended_ = false;
  }
  launch();
  return true;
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
  unlist();
  const std::unique_ptr<Steps> steps = std::move(steps_);
  if (as_inner_call_.stopped() || raised_) belief_.restore();
  raise_if_stopped(as_inner_call_);
  if (raised_) std::rethrow_exception(std::exchange(raised_, nullptr));
  return steps->finish();
}

void PendingCall::discard() {
  unlist();
  steps_.reset();
  belief_.restore();
}

void bind_pending_call(nb::module_& module) {
  client::make_way = PendingCall::make_way;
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
      .def("resume", &PendingCall::resume)
      .def("finish", &PendingCall::finish)
      .def("discard", &PendingCall::discard);
}

}  // namespace leasehold::python
