// Clients that share their host's agent, and what they do when it or a node fails.
#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "cluster.h"
#include "rpc/executor.h"

namespace leasehold::support {
namespace {

class HostAgent : public ClusterTest {
 protected:
  void start_agent(Arguments flags = {}) {
    flags.insert(flags.begin(), {"leasehold", "agent", "--threads", "2"});
    agent_.emplace(LEASEHOLD_COMMAND, flags);
    ASSERT_TRUE(eventually([&] { return agent_->first_line() == "ready default"; }));
  }
  Client remote(Duration timeout = 10s) const {
    return connect({.transport = Transport::kTcp, .timeout = timeout});
  }

  // So few for each node that they go by the agent.
  struct Batch {
    Batch(const std::string& name, size_t largest, size_t smallest = 0) {
      for (size_t i = 0; i < 16; ++i) {
        names.push_back(numbered(name, i));
        values.push_back(test_value(std::hash<std::string>()(names[i]),
                                    std::max(smallest, i * i * largest / 225)));
      }
      keys.assign(names.begin(), names.end());
    }
    void put(const Client& client, const PutOptions& options = {}) const {
      std::vector<PutItem> items;
      for (size_t i = 0; i < keys.size(); ++i)
        items.push_back({keys[i], as_bytes(values[i]), options});
      for (Maybe<Version>& stored : client.put_many(items)) must(std::move(stored));
    }
    size_t hits(const Client& client) const {
      std::vector<Maybe<std::string>> read = client.get_many(keys);
      size_t hits = 0;
      for (size_t i = 0; i < keys.size(); ++i) {
        const std::optional<std::string> value = must(std::move(read[i]));
        EXPECT_TRUE(!value || value == values[i]) << keys[i];
        hits += value ? 1 : 0;
      }
      return hits;
    }

    std::vector<std::string> names;
    std::vector<std::string_view> keys;
    std::vector<std::string> values;
  };

  static void relay(const Client& client, const std::string& name, size_t largest = 20'000) {
    const Batch batch(name, largest, 1);  // An empty value is checked by a fetch of its own.
    batch.put(client, {{.reads = 1}});
    EXPECT_EQ(batch.hits(client), batch.keys.size());
  }

  size_t agents_files() const {
    return std::ranges::distance(
        std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", agent_->pid())));
  }
  // Not counting those of other nodes, which come and go.
  size_t connections(size_t node) const {
    std::set<std::string> ends = connections_to(nodes_[node]->address());
    for (const auto& peer : nodes_) {
      for (const std::string& end : connections_to(nodes_[node]->address(), peer->pid()))
        ends.erase(end);
    }
    return ends.size();
  }

  std::optional<cli::Child> agent_;
};

TEST_F(HostAgent, CarriesManyClientsOnOneConnectionToEachNode) {
  start(6, {"--memory", "64MiB", "--copies", "1"});
  start_agent();
  const size_t before = connections(1);
  std::vector<std::future<Client>> clients(12);
  for (size_t i = 0; i < clients.size(); ++i) {
    clients[i] = std::async([&, i] {
      Client client = must(Client::open(nodes_[0]->address(), {.transport = Transport::kTcp}));
      for (int round = 0; round < 2; ++round) relay(client, fmt::format("{}/{}/", i, round), 4000);
      return client;
    });
  }
  for (const auto& client : clients) client.wait();
  // A client on a busy machine may have found the agent slow to greet.
  EXPECT_LT(connections(1), before + clients.size() / 2);
  EXPECT_TRUE(eventually([&] { return total("payload_bytes") == 0; }));
}

TEST_F(HostAgent, RelaysValuesOfAnySizeAndAClientSeesItsOwnReads) {
  start(6, {"--memory", "256MiB"});
  start_agent();
  const Client client = remote();
  for (const size_t largest : {10, 70'000, 3'000'000}) {
    const Batch batch("rollout", largest);
    batch.put(client, {{.reads = 1}});
    EXPECT_EQ(batch.hits(client), batch.keys.size());
    EXPECT_EQ(must(client.get(batch.keys[7])), std::nullopt);
    EXPECT_EQ(batch.hits(client), 0U);
  }
}

TEST_F(HostAgent, IsNotMissedWhenItDiesStallsOrComesBack) {
  start(6, {"--memory", "64MiB"});
  std::atomic<int> rounds{0};
  std::jthread load([&](const std::stop_token& stop) {
    const Client client = remote();
    while (!stop.stop_requested()) EXPECT_NO_THROW(relay(client, numbered("r", ++rounds) + "/"));
  });
  const auto more_rounds = [&] {
    return eventually([&, until = rounds + 10] { return rounds >= until; });
  };
  for (const int signal : {SIGKILL, SIGSTOP}) {
    start_agent();
    const size_t idle = agents_files();
    ASSERT_TRUE(eventually([&] { return agents_files() >= idle + 4; }));
    ASSERT_TRUE(more_rounds());
    signal == SIGSTOP ? pause_child(agent_->pid()) : void(kill(agent_->pid(), signal));
    ASSERT_TRUE(more_rounds());
    kill(agent_->pid(), SIGCONT);  // It now passes on puts that have been retried and consumed.
    ASSERT_TRUE(more_rounds());
    agent_.reset();
  }
  load = {};
  EXPECT_TRUE(eventually([&] { return must(client_->list("r")).objects.empty(); }));
}

TEST_F(HostAgent, AReleaseThatItHoldsUpGoesAnotherWay) {
  start(6, {"--lease-ttl", "10m"});
  start_agent();
  const Client client = remote();
  const Batch batch("shard", 20'000, 1);
  batch.put(client);
  for (const NodeTransport& node : must(client.transports())) ASSERT_TRUE(node.agent);
  std::vector<Maybe<Lease>> leases = client.lease_many(batch.keys);
  ASSERT_GT(total("leased_bytes"), 0U);
  pause_child(agent_->pid());
  leases.clear();
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
  kill(agent_->pid(), SIGCONT);
}

TEST_F(HostAgent, ReleasesGrantsThatComeAfterTheirClientHasGone) {
  start(6, {"--memory", "64MiB", "--lease-ttl", "1h"});
  start_agent();
  const Batch kept("kept", 5000);
  kept.put(remote(), {{.keep = true}});
  const auto grants = [&] {
    std::vector<uint64_t> counts(nodes_.size());
    for (size_t node = 0; node < counts.size(); ++node) counts[node] = stat(node, "grants");
    return counts;
  };
  // A client asks only some of the nodes for these keys: the same ones, unless one was slow.
  const auto a_grant_has_come_late = [&] {
    std::optional<Client> client = remote();
    const auto lease_all = [&] {
      for (Maybe<Lease>& lease : client->lease_many(kept.keys)) EXPECT_TRUE(must(std::move(lease)));
    };
    std::vector<uint64_t> gained = grants();
    lease_all();
    std::this_thread::sleep_for(1100ms);  // For it to forget any that was slow.
    const std::vector<uint64_t> granted = grants();
    std::ranges::transform(granted, gained, gained.begin(), std::minus());
    const size_t asked = std::ranges::max_element(gained) - gained.begin();
    const auto sent_directly = [&] { return bytes_sent_to(nodes_[asked]->address(), getpid()); };
    const auto sent = sent_directly();
    std::optional<Swamped> swamped(*nodes_[asked]);
    lease_all();
    // If another node was slow too, its keys came here by a way that the agent knows nothing of.
    if (sent_directly() != sent) {
      swamped.reset();
      must(client->stats());
      EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
      return false;
    }
    client.reset();
    swamped.reset();
    const Time end = boot_time() + 2s;
    eventually([&] { return stat(asked, "grants") > granted[asked] || boot_time() > end; });
    return stat(asked, "grants") > granted[asked];
  };
  EXPECT_TRUE(eventually(a_grant_has_come_late));
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
}

TEST_F(HostAgent, LosesNoGrantToAWriteThatIsInterrupted) {
  start(6, {"--memory", "16MiB"});
  start_agent();
  const Batch kept("kept", 100);
  const Batch large("large", 60'000, 60'000);
  std::vector<PutItem> items;
  items.reserve(large.keys.size());
  for (size_t i = 0; i < large.keys.size(); ++i)
    items.push_back({large.keys[i], as_bytes(large.values[i])});
  const Client client = remote();
  kept.put(client, {{.keep = true}});
  std::latch done(1);
  rpc::Executor executor;
  executor.start([&] {
    for (int i = 0; i < 100; ++i) {
      // The puts are much more than the agent's ring takes.
      for (int writers = 0; writers < 8; ++writers) {
        const auto writer = executor.start([&, i] {
          i % 5 == 0 ? void(client.put_many(items)) : void(client.remove_many(large.keys));
        });
        executor.start([writer, i] {
          rpc::sleep(i % 19 * 10us);
          writer->interrupt();
        });
      }
      for (const auto& lease : client.lease_many(kept.keys))
        EXPECT_EQ(error_text(lease), "no error");
    }
    done.count_down();
  });
  done.wait();
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
}

TEST_F(HostAgent, PassesOnTheLossAndReturnOfANode) {
  durable_ = true;
  start(6, {"--memory", "64MiB"});
  start_agent();
  const Client client = remote();
  const Batch kept("kept", 5000);
  kept.put(client, {{.keep = true}});
  nodes_[2]->kill();
  EXPECT_EQ(kept.hits(client), kept.keys.size());
  relay(client, "without");
  nodes_[2]->restart();
  relay(client, "with");
  const Frozen frozen(*nodes_[1]);
  EXPECT_EQ(kept.hits(client), kept.keys.size());
  relay(client, "frozen");
}

TEST_F(HostAgent, SparesARestartedNodeTheHandshakesOfClientsThatSeldomCallIt) {
  durable_ = true;
  start(3);
  start_agent();
  std::vector<Client> clients;
  while (clients.size() < 12) clients.push_back(remote());
  const auto put_on_it = [&](int times) {
    for (const Client& client : clients) {
      for (int i = 0; i < times; ++i) must(client.put(key_headed_by(1), as_bytes("value")));
    }
  };
  put_on_it(1);
  nodes_[1]->stop();
  nodes_[1]->restart();
  ASSERT_TRUE(eventually([&] { return settled(); }));
  put_on_it(2);
  // A client on a busy machine may have found the agent slow to greet.
  EXPECT_LT(connections(1), clients.size() / 2);
  put_on_it(32);
  EXPECT_GE(connections(1), clients.size());
}

TEST_F(HostAgent, AStalledClientHoldsUpNoOther) {
  start(6, {"--memory", "64MiB"});
  start_agent();
  const Batch large("large", 60'000);
  large.put(remote());
  const pid_t child = fork();
  if (child == 0) {
    for (const Client client = remote();;) large.hits(client);
  }
  for (int round = 0; round < 10; ++round) {
    std::this_thread::sleep_for(5ms);
    pause_child(child);
    relay(remote(), numbered("round", round));
    kill(child, SIGCONT);
  }
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  relay(remote(), "after");
}

TEST_F(HostAgent, OneWithAnotherSecretIsPassedOver) {
  start(6, {"--memory", "64MiB"});
  start_agent({"--secret-file", scratch_.write("secret", "not the secret of this cluster")});
  relay(remote(), "direct");
}

TEST_F(HostAgent, ASecondOfTheSameNameIsRefused) {
  start_agent();
  cli::Child second(LEASEHOLD_COMMAND, {"leasehold", "agent"}, scratch_.path("log"));
  ASSERT_TRUE(eventually([&] { return second.status().has_value(); }));
  EXPECT_CONTAINS(scratch_.read("log"), "is it running already?");
}

}  // namespace
}  // namespace leasehold::support
