#include "support/fixture.h"

#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

namespace leasehold::support {
namespace {

[[maybe_unused]] bool other_threads_sleep() {
  size_t awake = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string stat;
    std::getline(std::ifstream(task.path() / "stat"), stat);
    awake += stat.find(") S ") == std::string::npos ? 1 : 0;
  }
  return awake == 1;
}

}  // namespace

bool eventually(const std::function<bool()>& condition) {
  for (const Time deadline = boot_time() + kPatience; !condition();) {
    if (boot_time() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

bool in_child_process(const std::function<bool()>& work) {
#ifdef __SANITIZE_ADDRESS__
  // Its allocator's locks stay held in a child, and a thread that has just started takes them
  // often.
  EXPECT_TRUE(eventually(other_threads_sleep));
#endif
  const pid_t child = fork();
  if (child == 0) {
    alarm(2 * kPatience / 1s);
    [&work]() noexcept { _exit(work() ? 0 : 1); }();
  }
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0;
}

std::string transport_name(const testing::TestParamInfo<Transport>& info) {
  return info.param == Transport::kShm ? "Shm" : "Tcp";
}

std::string numbered(std::string_view prefix, uint64_t number) {
  return std::string(prefix) + std::to_string(number);
}

void NodeTest::start(Arguments flags, ClientOptions options) {
  node_.emplace(std::move(flags));
  if (!node_->ready()) throw std::runtime_error("the node did not start: " + node_->log());
  client_ = connect(std::move(options));
}

void NodeTest::start_durable(Arguments flags, ClientOptions options) {
  flags.insert(flags.end(), {"--segment", scratch_.path("segment")});
  start(std::move(flags), std::move(options));
}

Client NodeTest::connect(ClientOptions options) const {
  options.transport = transport();
  return must(Client::open(node_->address(), std::move(options)));
}

Version NodeTest::put(std::string_view key, std::string_view value,
                      const PutOptions& options) const {
  return must(client_->put(key, as_bytes(value), options)).value();
}

bool NodeTest::fits(uint64_t size, Duration wait) const {
  Maybe<Version> stored = client_->put("probe", as_bytes(test_value(size, size)), {.wait = wait});
  return error_code(stored) != Errc::kFull && must(std::move(stored));
}

void NodeTest::flood() const {
  constexpr uint64_t kSize = 64 * kKiB;
  for (uint64_t i = 0; i < 2 * kMemory / kSize; ++i)
    put(numbered("flood", i), test_value(i, kSize));
}

uint64_t NodeTest::stat(const std::string& name) const {
  return nlohmann::json::parse(must(client_->stats()).at(0).json).at(name);
}

bool NodeTest::stat_becomes(const std::string& name, uint64_t value) const {
  if (eventually([&] { return stat(name) == value; })) return true;
  ADD_FAILURE() << name << " stayed at " << stat(name) << ", not " << value;
  return false;
}

}  // namespace leasehold::support
