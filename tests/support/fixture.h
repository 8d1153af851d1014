// A test with one node process and a client of it. A call whose failure is not the point goes
// through must(), which ends the test with the error's text.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <stdexcept>

#include "base/clock.h"
#include "leasehold/client.h"
#include "support/node_process.h"
#include "support/sanitized.h"
#include "support/value.h"

#define EXPECT_CONTAINS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, text)

// Runs a suite, which is an alias of NodeTest, by shared memory and by TCP.
#define ON_BOTH_TRANSPORTS(suite)                                                      \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::Values(Transport::kShm, Transport::kTcp), \
                           transport_name)

namespace leasehold::support {

inline constexpr Duration kPatience = 30s;     // For what should happen at once.
inline constexpr uint64_t kMemory = 4 * kMiB;  // A NodeProcess's, unless its flags say otherwise.
inline constexpr uint64_t kMost = 3 * kMiB;    // Two of these do not fit.

template <typename T>
T must(Result<T> result) {
  if (!result.ok()) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

template <typename T>
std::optional<Errc> error_code(const Result<T>& result) {
  return result.ok() ? std::nullopt : std::optional(result.error().code);
}

template <typename T>
std::string error_text(const Result<T>& result) {
  return result.ok() ? "no error" : result.error().message;
}

// Polls until `condition` holds, or kPatience is spent.
bool eventually(const std::function<bool()>& condition);
// Runs `work` in a forked child, and says whether it returned true.
bool in_child_process(const std::function<bool()>& work);
std::string transport_name(const testing::TestParamInfo<Transport>& info);
std::string numbered(std::string_view prefix, uint64_t number);

class NodeTest : public testing::TestWithParam<Transport> {
 protected:
  void start(Arguments flags = {}, ClientOptions options = {});
  // The same, on a segment that outlives the process.
  void start_durable(Arguments flags = {}, ClientOptions options = {});
  Client connect(ClientOptions options = {}) const;

  Version put(std::string_view key, std::string_view value, const PutOptions& options = {}) const;
  std::optional<std::string> get(std::string_view key) const { return must(client_->get(key)); }
  bool contains(std::string_view key) const { return must(client_->contains(key)); }
  Lease lease(std::string_view key) const { return must(client_->lease(key)).value(); }
  // Whether a put of `size` bytes is accepted within `wait`. Any error but Full ends the test.
  bool fits(uint64_t size, Duration wait = {}) const;
  // Puts twice the memory in plain objects, so that whatever can be evicted is.
  void flood() const;

  uint64_t stat(const std::string& name) const;
  bool stat_becomes(const std::string& name, uint64_t value) const;

  virtual Transport transport() const { return GetParam(); }

  Scratch scratch_;
  std::optional<NodeProcess> node_;
  std::optional<Client> client_;
};

// The same fixture for a test that chooses its own connections.
class TcpNodeTest : public NodeTest {
 protected:
  Transport transport() const override { return Transport::kTcp; }
};

}  // namespace leasehold::support
