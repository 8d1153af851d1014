#include "rpc/thread.h"

#include "base/library_thread.h"

namespace leasehold::rpc {

struct Thread::Handle {
  std::thread thread;
};

Thread::Thread(std::function<void()> body) : handle_(std::make_unique<Handle>()) {
  handle_->thread = start_library_thread(std::move(body));
}

Thread::~Thread() { handle_->thread.join(); }

}  // namespace leasehold::rpc
