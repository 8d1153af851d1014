// etcd is down, or has lost its data.
#include "cluster.h"
#include "leasehold/weights.h"

namespace leasehold::support {
namespace {

class NoEtcd : public ClusterTest {
 protected:
  // It lasts well past the time for which a node may serve without news.
  void expect_service_without(size_t node) {
    const std::string key = key_on({(node + 1) % 4, (node + 2) % 4});
    for (const Time end = boot_time() + 2s; boot_time() < end;) {
      put(key, "value");
      ASSERT_EQ(get(key), "value");
      std::this_thread::sleep_for(10ms);
    }
  }
};

TEST_F(NoEtcd, PartitionsThatHaveAllTheirCopiesGoOnWhenANodeFallsSilentOrDies) {
  start(4);
  etcd_.reset();
  for (const size_t node : {2, 3}) {
    const Frozen frozen(*nodes_[node]);
    expect_service_without(node);
  }
  nodes_[1]->kill();
  expect_service_without(1);
}

TEST_F(NoEtcd, ObjectsOutlastTheLossOfItsDataAndARestartOfEveryNode) {
  durable_ = true;
  start(3);
  const Version before = put("key", "value", {{.keep = true}});
  for (const auto& node : nodes_) node->kill();
  start_empty_etcd();
  for (const size_t node : {0, 1}) nodes_[node]->launch();
  nodes_[2]->restart();
  EXPECT_EQ(get("key"), "value");
  EXPECT_GT(put("key", "new"), before);
}

TEST_F(NoEtcd, AClientIsToldOnceOfANewClusterWhateverItCalls) {
  start(2);
  const std::vector<std::function<std::string(const Client&)>> calls{
      [](const Client& client) { return error_text(client.get("key")); },
      [](const Client& client) { return error_text(client.contains("key")); },
      [](const Client& client) { return error_text(client.put("key", as_bytes("value"))); },
      [](const Client& client) { return error_text(client.remove_prefix("k")); },
      [](const Client& client) {
        return error_text(weights::publish(client, "w", std::array{as_bytes("value")}));
      },
      [](const Client& client) { return error_text(client.stats()); }};
  std::vector<Client> clients;
  for (const auto& call : calls) ASSERT_EQ(call(clients.emplace_back(connect())), "no error");
  for (const auto& node : nodes_) node->kill();
  start_empty_etcd();
  found();
  nodes_[0]->launch();
  nodes_[1]->restart();
  for (size_t i = 0; i < calls.size(); ++i) {
    EXPECT_CONTAINS(calls[i](clients[i]), "a new cluster has taken the place");
    EXPECT_EQ(calls[i](clients[i]), "no error");
  }
}

TEST_F(NoEtcd, ASegmentOfAnotherClusterIsRefusedAndLeftAsItWas) {
  durable_ = true;
  start(1, {"--copies", "1"});
  put("key", "value");
  nodes_[0]->kill();
  start_empty_etcd();
  found();
  {
    const NodeProcess other({"--copies", "1", "--etcd", etcd_url_, "--segment=none"});
    must(must(Client::open(other.address())).put("key", as_bytes("other")));
    nodes_[0]->restart();
    EXPECT_CONTAINS(nodes_[0]->log(), "holds the objects of another cluster");
  }
  start_empty_etcd();
  nodes_[0]->restart();
  EXPECT_EQ(get("key"), "value");
}

}  // namespace
}  // namespace leasehold::support
