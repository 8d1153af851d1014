// What a call costs its own thread. The linker sends each call of NAME to __wrap_NAME.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <future>

#include "client/internals.h"
#include "client/reads/counts.h"
#include "cluster.h"
#include "rpc/executor.h"

namespace {

struct Costs {
  int allocations = 0;
  int large_allocations = 0;
  int locks = 0;
  int clock_readings = 0;
  int sends = 0;
  int empty_reads = 0;
  int pushes = 0;  // The sends that are not corked.
};
constinit thread_local Costs costs;
constinit std::atomic<int> asleep_for_good{0};  // Threads.
constinit std::atomic<int> added_round_trip_us{0};

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl*)
extern "C" {
void* __real__Znam(size_t size);
void* __wrap__Znam(size_t size) {
  costs.large_allocations += size >= 64 * 1024 ? 1 : 0;
  return __real__Znam(size);
}

void* __real__Znwm(size_t size);
void* __wrap__Znwm(size_t size) {
  ++costs.allocations;
  costs.large_allocations += size >= 64 * 1024 ? 1 : 0;
  return __real__Znwm(size);
}

int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);
int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  ++costs.locks;
  return __real_pthread_mutex_unlock(mutex);
}

int64_t __real__ZN9leasehold9boot_timeEv();
int64_t __wrap__ZN9leasehold9boot_timeEv() {
  ++costs.clock_readings;
  return __real__ZN9leasehold9boot_timeEv();
}

ssize_t __real_sendmsg(int fd, const msghdr* message, int flags);
ssize_t __wrap_sendmsg(int fd, const msghdr* message, int flags) {
  ++costs.sends;
  costs.pushes += (flags & MSG_MORE) == 0 ? 1 : 0;
  return __real_sendmsg(fd, message, flags);
}

ssize_t __real_recv(int fd, void* bytes, size_t size, int flags);
ssize_t __wrap_recv(int fd, void* bytes, size_t size, int flags) {
  const ssize_t received = __real_recv(fd, bytes, size, flags);
  if (received <= 0) ++costs.empty_reads;
  return received;
}

int __real_getsockopt(int fd, int level, int name, void* value, socklen_t* size);
int __wrap_getsockopt(int fd, int level, int name, void* value, socklen_t* size) {
  const int result = __real_getsockopt(fd, level, name, value, size);
  if (level == IPPROTO_TCP && name == TCP_INFO)
    static_cast<tcp_info*>(value)->tcpi_rtt += added_round_trip_us;
  return result;
}

int __real_ppoll(pollfd* entries, nfds_t count, const timespec* limit, const sigset_t* mask);
int __wrap_ppoll(pollfd* entries, nfds_t count, const timespec* limit, const sigset_t* mask) {
  asleep_for_good += limit == nullptr ? 1 : 0;
  const int ready = __real_ppoll(entries, count, limit, mask);
  asleep_for_good -= limit == nullptr ? 1 : 0;
  return ready;
}
}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl*)

namespace leasehold::support {
namespace {

class ClientCosts : public ClusterTest {
 protected:
  static constexpr int kNodes = 4;

  void SetUp() override {
    start(kNodes);
    rpc::this_thread.spinner = wire::Spinner::never();  // Each turn reads the clock.
    client_ = connect({.transport = Transport::kTcp});
    ASSERT_TRUE(eventually([&] {
      return std::ranges::count(must(client_->transports()), Transport::kTcp,
                                &NodeTransport::transport) == kNodes;
    }));
  }

  Costs of_putting(uint64_t count) const {
    std::deque<std::string> keys;
    std::vector<PutItem> items;
    while (items.size() < count)
      items.push_back(
          {keys.emplace_back(numbered("a/key/too/long/for/a/short/string/", items.size())),
           as_bytes(value_)});
    return least_of([&] {
      for (const Maybe<Version>& result : client_->put_many(items)) must(result);
    });
  }

  Costs of_reading(uint64_t count, bool leased, uint32_t reads = 0) const {
    std::deque<std::string> names;
    while (names.size() < count)
      put(names.emplace_back(numbered("a/key/too/long/for/a/short/string/", names.size())), value_,
          {{.reads = reads}});
    const std::vector<std::string_view> keys(names.begin(), names.end());
    std::vector<std::byte> buffer(value_.size());
    const BufferSource buffers = [&](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) request.data = buffer.data();
    };
    std::vector<Lease> leases;
    const auto get = [&] {
      for (const Maybe<uint64_t>& size : client_->get_many_with(keys, buffers))
        EXPECT_TRUE(must(size));
    };
    const auto lease = [&] {
      for (Maybe<Lease>& each : client_->get_leased(keys, buffers))
        leases.push_back(must(std::move(each)).value());
      client_->release_many(leases);
      leases.clear();
    };
    return leased ? least_of(lease) : least_of(get);
  }

  // The least of many tries, since a dial, a slow node or the janitor may add to any one.
  static Costs least_of(absl::FunctionRef<void()> call) {
    Costs least{INT_MAX, INT_MAX, INT_MAX, INT_MAX, INT_MAX, INT_MAX, INT_MAX};
    for (int tries = 0; tries < 100; ++tries) {
      costs = {};
      call();
      for (const auto cost :
           {&Costs::allocations, &Costs::large_allocations, &Costs::locks, &Costs::clock_readings,
            &Costs::sends, &Costs::empty_reads, &Costs::pushes})
        least.*cost = std::min(least.*cost, costs.*cost);
    }
    return least;
  }

  std::string value_ = test_value(0, 64);
};

TEST_F(ClientCosts, OfAnIdleClientAreNoWakeUps) {
  for (const Transport transport : {Transport::kTcp, Transport::kShm}) {
    client_ = connect({.transport = transport});
    ASSERT_EQ(asleep_for_good, 0);
    put("key", value_);
    must(client_->lease("key"));
    EXPECT_TRUE(eventually([] { return asleep_for_good == 1; }));
  }
}

TEST_F(ClientCosts, OfOnePut) {
  const Costs put = of_putting(1);
  EXPECT_LE(put.allocations, 1);
  EXPECT_LE(put.locks, 1);
  EXPECT_EQ(put.sends, 1);
  EXPECT_EQ(put.empty_reads, 0);
}

TEST_F(ClientCosts, OfABatchDoNotGrowWithItsKeys) {
  constexpr int kKeys = 512;
  const Costs batch = of_putting(kKeys);
  EXPECT_LE(batch.allocations, 4 + 6 * kNodes);
  EXPECT_LE(batch.locks, 1);
  EXPECT_LT(batch.clock_readings, kKeys / 4);
  EXPECT_LE(batch.sends, kNodes);
  EXPECT_EQ(batch.empty_reads, 0);
}

TEST_F(ClientCosts, OfOneGet) {
  const Costs get = of_reading(1, false);
  EXPECT_LE(get.allocations, kSanitized ? 2 : 1);
  EXPECT_LE(get.locks, 2);
  EXPECT_EQ(get.sends, 1);
}

TEST_F(ClientCosts, OfALeasedBatchAreNoAllocationOrClockReadingAndTwoLocksForEachKey) {
  constexpr int kKeys = 128;
  const Costs batch = of_reading(kKeys, true);
  EXPECT_LE(batch.allocations, 12 + 6 * kNodes + (kSanitized ? kKeys : 0));
  EXPECT_LE(batch.locks, 2 * kKeys + 4 * kNodes);
  EXPECT_LT(batch.clock_readings, kKeys / 3);
  EXPECT_TRUE(eventually([&] { return of_reading(16, true).sends <= 2 * kNodes; }));
}

TEST_F(ClientCosts, OfABatchFromAFarNodeAreOneSendAndNoFreshMemory) {
  added_round_trip_us = 2000;
  client_ = connect({.transport = Transport::kTcp});
  std::vector<std::string> values;
  while (values.size() < 60)
    values.push_back(test_value(values.size(), values.size() == 7 ? 1'200'000 : 30'000));
  std::vector<std::string> names;
  names.reserve(values.size());
  for (const std::string& value : values)
    put(names.emplace_back(numbered("{batch}/", names.size())), value);
  const std::vector<std::string_view> keys(names.begin(), names.end());
  std::vector<std::string> copies = values;
  std::vector<MutableBytes> buffers;
  buffers.reserve(copies.size());
  for (std::string& copy : copies) buffers.push_back(std::as_writable_bytes(std::span(copy)));
  const Costs batch = least_of([&] {
    for (const MutableBytes buffer : buffers) std::ranges::fill(buffer, std::byte{0});
    for (const Maybe<uint64_t>& size : client_->get_many_into(keys, buffers)) must(size);
    EXPECT_TRUE(copies == values);
  });
  EXPECT_EQ(batch.sends, 1);
  EXPECT_EQ(batch.large_allocations, 0);
}

TEST_F(ClientCosts, OfGetsByTasksOfOneTurnAreAFewSends) {
  constexpr int kTasks = 64;
  put("key", value_ = test_value(0, 40'000));
  rpc::Executor executor;
  EXPECT_TRUE(eventually([&] {
    std::promise<int> sends;
    std::future<int> counted = sends.get_future();
    int left = kTasks;
    executor.start([&] {
      costs = {};
      for (int i = 0; i < kTasks; ++i) {
        executor.start([&] {
          EXPECT_TRUE(get("key") == value_);
          if (--left == 0) sends.set_value(costs.sends);
        });
      }
    });
    return counted.get() <= kTasks / 8;
  }));
}

TEST_F(ClientCosts, OfAbandoningALeaseThatWasReadAreNoRoundTrip) {
  put("key", value_, {{.reads = 1}});
  Lease lease = must(client_->lease("key")).value();
  EXPECT_EQ(must(lease.read()), value_);
  costs = {};
  lease.abandon();
  EXPECT_EQ(costs.sends, 0);
  EXPECT_TRUE(eventually(
      [&] { return client::Internals::core(*client_)->part<client::Counts>().empty(); }));
}

TEST_F(ClientCosts, OfAGetOfALargeRolloutAreOneSend) {
  value_ = test_value(0, 300'000);
  EXPECT_EQ(of_reading(1, false).sends, 1);
  for (int node = 0; node < kNodes; ++node)
    EXPECT_TRUE(eventually([&] { return stat(node, "leased_bytes") == 0; }));
}

TEST_F(ClientCosts, OfALeasedReadThatCountsAreTwoPackets) {
  const Costs read = of_reading(1, true, 100);
  EXPECT_LE(read.sends, 3);
  EXPECT_EQ(read.pushes, 2);
}

}  // namespace
}  // namespace leasehold::support
