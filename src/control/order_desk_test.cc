#include <nlohmann/json.hpp>

#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

using nlohmann::json;

Result<std::string> answer_to(SimCluster& sim, size_t via, const json& request) {
  const auto answer = std::make_shared<std::optional<Result<std::string>>>();
  sim.send(via, request.dump(), [answer](const Result<std::string>& given) { *answer = given; });
  sim.run_until([&] { return answer->has_value(); });
  return answer->value();
}

// The second of an order's requests, not yet sent.
json confirmation(SimCluster& sim, size_t via, const json& request, Duration within = 1min) {
  json order = json::parse(*answer_to(sim, via, request)).at("confirm");
  order["within_ms"] = within / 1ms;
  return order;
}

Result<std::string> give(SimCluster& sim, size_t via, const json& request) {
  return answer_to(sim, via, confirmation(sim, via, request));
}

json about(size_t node, const char* op) { return {{"op", op}, {"node", std::to_string(node)}}; }

bool any_drains(SimCluster& sim) {
  return std::ranges::any_of(sim.stored_map().members, &Member::draining);
}

bool etcd_has_an_order(SimCluster& sim) {
  return !sim.etcd().read(Keys("default").orders()).empty();
}

std::vector<json> orders_of_each_kind(size_t stopped) {
  const JobRecord job{.prefix = "j/", .nonce = 1, .limit = 1};
  return {about(1, "drain"),        about(1, "undrain"),
          about(stopped, "forget"), {{"op", "recover"}, {"empty", true}},
          {{"op", "stop"}},         {{"op", "job"}, {"order", job_order_text(job)}}};
}

TEST_F(ControllerTest, AnOrderLapsesWhenItsGiverStopsWaitingOrAfterAFewSeconds) {
  SimCluster& sim = form(5);
  sim.stop_cleanly(4);
  sim.run_for(5s);
  for (const json& request : orders_of_each_kind(4)) {
    for (const Duration within : {Duration(1s), Duration(1h)}) {
      const json order = confirmation(sim, 0, request, within);
      const Duration delay = std::min(within, kOrderTimeout) + 100ms;
      EXPECT_FALSE(sim.run_until([&] { return etcd_has_an_order(sim); }, delay)) << request;
      const Result<std::string> late = answer_to(sim, 0, order);
      ASSERT_FALSE(late.ok()) << request;
      EXPECT_EQ(late.error().code, Errc::kUnavailable);
    }
  }
}

TEST_F(ControllerTest, AnOrderIsGoodOnlyForTheProcessThatGaveItsTicket) {
  SimCluster& sim = form(4);
  EXPECT_FALSE(answer_to(sim, 1, confirmation(sim, 0, about(2, "drain"))).ok());
}

TEST_F(ControllerTest, AnOrderWithAMalformedTicketIsRefused) {
  SimCluster& sim = form(4);
  for (const char* field : {"process", "clock", "within_ms", "means"}) {
    json order = confirmation(sim, 0, about(2, "drain"));
    order[field] = "?";
    EXPECT_EQ(answer_to(sim, 0, order).error().code, Errc::kInvalidArgument) << field;
  }
}

TEST_F(ControllerTest, ANodeRecordsNoOrderThatHasWaitedThroughItsPause) {
  for (const bool has_begun : {false, true}) {
    SimCluster& sim = form(4);
    const size_t paused = follower();
    const json order = confirmation(sim, paused, about(follower(2), "drain"));
    std::optional<bool> recorded;
    const auto drain = [&] {
      sim.send(paused, order.dump(), [&](const auto& result) { recorded = result.ok(); });
    };
    if (has_begun) {
      sim.delay_etcd(paused, 50ms);
      drain();
      sim.run_for(20ms);
    }
    sim.pause(paused, 10s);
    sim.run_for(10s + 1ms);
    if (!has_begun) drain();
    ASSERT_TRUE(sim.run_until([&] { return recorded.has_value(); }));
    EXPECT_EQ(recorded, false);
    sim.run_for(10s);
    EXPECT_FALSE(any_drains(sim));
  }
}

TEST_F(ControllerTest, AnOrderThatIsOvertakenWithinItsDeadlineDoesNothing) {
  SimCluster& sim = form(4);
  const json held_back = confirmation(sim, 0, about(2, "drain"));
  ASSERT_TRUE(give(sim, 1, about(2, "drain")).ok());
  EXPECT_TRUE(answer_to(sim, 0, held_back).ok());  // It stands.
  ASSERT_TRUE(give(sim, 1, about(2, "undrain")).ok());
  EXPECT_EQ(answer_to(sim, 0, held_back).error().code, Errc::kInvalidArgument);

  json retry = held_back;
  retry.erase("within_ms");
  EXPECT_EQ(give(sim, 3, retry).error().code, Errc::kInvalidArgument);
  sim.run_for(5s);
  EXPECT_FALSE(any_drains(sim));
}

TEST_F(ControllerTest, OrdersAboutOtherMembersDoNotOvertakeAnOrder) {
  SimCluster& sim = form(4);
  const json first = confirmation(sim, 0, about(2, "drain"));
  ASSERT_TRUE(give(sim, 1, about(3, "drain")).ok());
  EXPECT_TRUE(answer_to(sim, 0, first).ok());
}

TEST_F(ControllerTest, EtcdRefusesAnOrderThatWasHeldBackOnItsWayThere) {
  int failed = 0;
  for (Duration stall_at = 10ms; stall_at < 300ms; stall_at += 40ms) {
    SimCluster& sim = form(4);
    const size_t via = follower();
    const json order = confirmation(sim, via, about(follower(2), "drain"));
    std::optional<bool> recorded;
    sim.delay_etcd(via, 50ms);
    sim.send(via, order.dump(), [&](const auto& result) { recorded = result.ok(); });
    sim.run_for(stall_at);
    sim.delay_etcd(via, 20s);
    ASSERT_TRUE(sim.run_until([&] { return recorded.has_value(); }));
    sim.delay_etcd(via, 0s);
    if (*recorded || any_drains(sim)) continue;
    ++failed;
    EXPECT_FALSE(sim.run_until([&] { return any_drains(sim); }, 30s)) << stall_at / 1ms;
  }
  EXPECT_GT(failed, 0);
}

}  // namespace
}  // namespace leasehold::control
