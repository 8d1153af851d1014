#include "control/etcd/etcd_endpoints.h"

#include <absl/synchronization/notification.h>
#include <etcd.grpc.pb.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <future>

#include "wire/socket.h"

namespace leasehold::control {
namespace {

using grpc::StatusCode;

// Nothing answers at either URL. A call that waits for a connection stands for one that etcd has
// dropped, and the others make up their answers.
class EtcdEndpoints : public testing::Test {
 protected:
  ClusterOptions two_members() const {
    ClusterOptions options;
    options.etcd.assign(2, fmt::format("http://127.0.0.1:{}", silent_->address.port));
    return options;
  }

  ~EtcdEndpoints() override { endpoints_.close(); }

  void begin_dropped_call() {
    dropped_ = std::async(std::launch::async, [this] {
      return endpoints_.call(1h, [this](const auto& channel, grpc::ClientContext& context) {
        begun_.Notify();
        context.set_wait_for_ready(true);
        etcdserverpb::TxnResponse reply;
        return etcdserverpb::KV::Stub(channel).Txn(&context, {}, &reply);
      });
    });
    begun_.WaitForNotification();
  }
  bool dropped_call_ends_in(Duration time) {
    return dropped_.wait_for(time) == std::future_status::ready;
  }
  void answer(const grpc::Status& status) {
    (void)endpoints_.call(1h, [&](const auto& /*channel*/, auto& /*context*/) { return status; });
  }

  Result<wire::Listener> silent_ = wire::bind_tcp("127.0.0.1:0");
  Endpoints endpoints_{two_members(), 0};
  absl::Notification begun_;
  std::future<Result<size_t>> dropped_;
};

TEST_F(EtcdEndpoints, GiveUpACallAtAnElectionAndStayWithTheMember) {
  begin_dropped_call();
  endpoints_.note_term(4);
  endpoints_.note_term(4);
  EXPECT_FALSE(dropped_call_ends_in(50ms));
  endpoints_.note_term(5);
  ASSERT_TRUE(dropped_call_ends_in(30s));
  EXPECT_EQ(dropped_.get().error().code, Errc::kUnavailable);
  EXPECT_EQ(endpoints_.url_in_use(), 0U);
  answer({StatusCode::UNAVAILABLE, "etcdserver: leader changed"});
  EXPECT_EQ(endpoints_.url_in_use(), 0U);
}

TEST_F(EtcdEndpoints, GiveUpACallAtASilentMemberOnceAnotherAnswers) {
  begin_dropped_call();
  answer({StatusCode::DEADLINE_EXCEEDED, "late"});
  EXPECT_FALSE(dropped_call_ends_in(50ms));  // The link may only be slow.
  answer(grpc::Status::OK);
  ASSERT_TRUE(dropped_call_ends_in(30s));
  EXPECT_EQ(endpoints_.url_in_use(), 1U);
}

}  // namespace
}  // namespace leasehold::control
