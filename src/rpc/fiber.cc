#include "rpc/fiber.h"

#include <absl/base/config.h>

#include "base/units.h"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif
#ifdef ABSL_HAVE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#endif

namespace leasehold::rpc {
namespace {

constexpr size_t kStack = 512 * kKiB;  // Only the pages that are touched take memory.
constexpr size_t kGuard = 64 * kKiB;

thread_local Fiber* entering = nullptr;

}  // namespace

std::unique_ptr<Fiber> Fiber::make(std::function<void()> body) {
  Mapping stack = map_memory(kGuard + kStack, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | MAP_NORESERVE);
  if (!stack || mprotect(stack.get(), kGuard, PROT_NONE) != 0) return nullptr;
  return std::make_unique<Fiber>(std::move(body), std::move(stack));
}

Fiber::Fiber(std::function<void()> body, Mapping stack)
    : body_(std::move(body)), stack_(std::move(stack)) {
  getcontext(&own_.context);
  own_.stack = own_.context.uc_stack.ss_sp = stack_.get() + kGuard;
  own_.stack_size = own_.context.uc_stack.ss_size = kStack;
  makecontext(&own_.context, enter, 0);
  own_.context.uc_stack = {};  // Or ASan clears the stack's red zones at each switch.
#ifdef ABSL_HAVE_THREAD_SANITIZER
  own_.identity = __tsan_create_fiber(0);
#endif
}

Fiber::~Fiber() {  // NOLINT(modernize-use-equals-default)
#ifdef ABSL_HAVE_THREAD_SANITIZER
  __tsan_destroy_fiber(own_.identity);
#endif
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  __asan_unpoison_memory_region(own_.stack, own_.stack_size);
#endif
}

void Fiber::enter() {
  Fiber& fiber = *entering;
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  __sanitizer_finish_switch_fiber(nullptr, &fiber.caller_.stack, &fiber.caller_.stack_size);
#endif
  for (;; fiber.suspend()) {
    fiber.body_();
    fiber.finished_ = true;
  }
}

void Fiber::transfer(Side& from, Side& to) {
#ifdef ABSL_HAVE_THREAD_SANITIZER
  from.identity = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(to.identity, 0);
#endif
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  void* frames = nullptr;
  __sanitizer_start_switch_fiber(&frames, to.stack, to.stack_size);
#endif
  swapcontext(&from.context, &to.context);
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  __sanitizer_finish_switch_fiber(frames, &to.stack, &to.stack_size);
#endif
}

bool Fiber::resume() {
  entering = this;
  finished_ = false;
  transfer(caller_, own_);
  return finished_;
}

void Fiber::suspend() { transfer(own_, caller_); }

}  // namespace leasehold::rpc
