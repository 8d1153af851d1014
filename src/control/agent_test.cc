// Agents on real etcd processes, which the tests start on loopback.
#include "control/agent.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <shared_mutex>
#include <thread>

#include "base/error.h"
#include "base/fd.h"
#include "base/mutex.h"
#include "control/fake/confirming.h"
#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/fake/standing_order.h"

namespace leasehold::control {
namespace {

Result<std::string> ask(Agent& agent, std::string_view json,
                        decltype(&Agent::handle) handle = &Agent::handle) {
  const auto promise = std::make_shared<std::promise<Result<std::string>>>();
  auto answer = promise->get_future();
  send_confirming(std::bind_front(handle, &agent), std::string(json),
                  [promise](Result<std::string> each) { promise->set_value(std::move(each)); });
  if (answer.wait_for(2 * kOrderTimeout) == std::future_status::ready) return answer.get();
  return fail(Errc::kUnavailable, "no answer");
}

bool eventually(const std::function<bool()>& condition) {
  for (const Time end = boot_time() + 60s; boot_time() < end; std::this_thread::sleep_for(10ms)) {
    if (condition()) return true;
  }
  return false;
}

// A port that stays bound, so that no other test is given it, but on which etcd can listen.
class Port {
 public:
  Port() {
    const int on = 1;
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    EXPECT_EQ(bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    number_ = ntohs(address.sin_port);
  }
  std::string url(const char* scheme = "http") const {
    return fmt::format("{}://127.0.0.1:{}", scheme, number_);
  }

 private:
  Fd socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  int number_ = 0;
};

class Process {
 public:
  Process(const std::string& directory, const std::string& command) {
    std::vector<std::string> words = absl::StrSplit(command, ' ', absl::SkipEmpty());
    std::vector<char*> arguments(words.size() + 1);
    std::transform(words.begin(), words.end(), arguments.begin(), [](auto& w) { return w.data(); });
    pid_ = fork();
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const int null = open("/dev/null", O_WRONLY);
    dup2(null, STDOUT_FILENO);
    dup2(null, STDERR_FILENO);
    if (chdir(directory.c_str()) == 0) execvp(arguments[0], arguments.data());
    _exit(127);
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() {
    if (pid_ <= 0) return;
    kill(pid_, SIGKILL);
    succeeds();
  }

  void pause() const {
    kill(pid_, SIGSTOP);
    waitpid(pid_, nullptr, WUNTRACED);
  }
  bool succeeds() {
    int status = 1;
    waitpid(std::exchange(pid_, 0), &status, 0);
    return status == 0;
  }

 private:
  pid_t pid_;
};

class InstantDataPlane final : public DataPlane {
 public:
  explicit InstantDataPlane(NodeId id) : id_(id) {}

  void adopt(std::shared_ptr<const PartitionMap> map) override {
    const Lock lock(mutex_);
    report_ = finished_work(*map, id_);
    map_ = std::move(map);
  }
  void depart() override {}
  void serve_until(Time deadline) override { deadline_ = deadline; }
  Version last_version(PartitionId /*partition*/) override { return 0; }
  Report report() override {
    if (hung_) {
      is_waiting_ = true;
      hung_.wait(true);
      is_waiting_ = false;
    }
    const Lock lock(mutex_);
    return report_;
  }

  // Holds up the agent's thread, as a lock would.
  void hang() {
    hung_ = true;
    EXPECT_TRUE(eventually([this] { return is_waiting_.load(); }));
  }
  void resume() {
    hung_ = false;
    hung_.notify_all();
  }

  Time deadline() const { return deadline_; }
  std::shared_ptr<const PartitionMap> map() {
    const Lock lock(mutex_);
    return map_;
  }

 private:
  NodeId id_;
  std::atomic<Time> deadline_{};
  std::atomic<bool> hung_ = false;
  std::atomic<bool> is_waiting_ = false;
  Mutex mutex_;
  Report report_;
  std::shared_ptr<const PartitionMap> map_ = std::make_shared<PartitionMap>();
};

class AgentTest : public testing::Test {
 protected:
  struct Node {
    explicit Node(NodeId id) : data(id) {}
    InstantDataPlane data;
    std::shared_mutex calls;  // Held shared while a peer calls the agent.
    std::unique_ptr<Agent> agent;
  };

  AgentTest() {
    EXPECT_NE(mkdtemp(directory_.data()), nullptr);
    for (NodeId id = 0; id < 5; ++id) nodes_.push_back(std::make_unique<Node>(id));
  }
  ~AgentTest() override {
    for (NodeId id = 0; id < nodes_.size(); ++id) stop(id);
    etcd_.clear();
    std::filesystem::remove_all(directory_);
  }

  bool run(const std::string& command) { return Process(directory_, command).succeeds(); }

  void start_etcd(size_t members, const char* scheme = "http", const std::string& flags = "") {
    std::string peers;
    options_.etcd.clear();
    for (size_t i = 0; i < members; ++i) {
      peers += fmt::format("{}m{}={}", i > 0 ? "," : "", i, peer_ports_.at(i).url());
      options_.etcd.push_back(client_ports_.at(i).url(scheme));
    }
    etcd_.clear();
    for (size_t i = 0; i < members; ++i) {
      etcd_.push_back(std::make_unique<Process>(
          directory_, fmt::format("etcd --name m{0} --data-dir m{0} --listen-client-urls {1} "
                                  "--advertise-client-urls {1} --listen-peer-urls {2} "
                                  "--initial-advertise-peer-urls {2} --initial-cluster {3} {4}",
                                  i, options_.etcd[i], peer_ports_.at(i).url(), peers, flags)));
    }
  }

  void start(NodeId id) {
    const auto call = [this](auto handle, const Member& member, std::string_view json, Duration) {
      Node& peer = *nodes_.at(member.id);
      const std::shared_lock lock(peer.calls);
      return peer.agent ? ask(*peer.agent, json, handle) : fail(Errc::kUnavailable, "refused");
    };
    const auto tie = [](const Member&, Duration) { return std::shared_ptr<Lifeline>(); };
    ++starts_;
    Result<std::unique_ptr<Agent>> agent = Agent::start(
        options_, {id, starts_, starts_, std::to_string(id), "", 1}, nodes_[id]->data,
        {std::bind_front(call, &Agent::handle), std::bind_front(call, health_handler_), tie});
    ASSERT_TRUE(agent.ok()) << agent.error().message;
    const std::unique_lock lock(nodes_[id]->calls);
    nodes_[id]->agent = *std::move(agent);
  }

  void stop(NodeId id) {
    std::unique_ptr<Agent> agent;
    const std::unique_lock lock(nodes_[id]->calls);
    agent = std::move(nodes_[id]->agent);
  }

  // Whether exactly these nodes are up, and all serve a map that needs no repair.
  bool settles_on(const std::vector<NodeId>& ids) {
    return eventually([&] {
      return std::all_of(ids.begin(), ids.end(), [&](NodeId id) {
        const auto map = nodes_[id]->data.map();
        const auto as_wanted = [&](const Member& member) {
          return member.up == (std::count(ids.begin(), ids.end(), member.id) > 0);
        };
        return nodes_[id]->data.deadline() > boot_time() && is_whole(*map) && map->find(id) &&
               std::all_of(map->members.begin(), map->members.end(), as_wanted);
      });
    });
  }

  void found() {
    Result<std::jthread> order = give_order(options_, 60s);
    ASSERT_TRUE(order.ok()) << order.error().message;
    founding_ = *std::move(order);
  }

  void start_cluster() {
    found();
    for (const NodeId id : {1, 2, 3}) start(id);
    ASSERT_TRUE(settles_on({1, 2, 3}));
  }

  Agent& agent(NodeId id) { return *nodes_[id]->agent; }

  Result<std::string> order(const char* op, const char* node) {
    return ask(agent(1), nlohmann::json{{"op", op}, {"node", node}}.dump());
  }

  std::string fatal_error_with(const ClusterOptions& options) {
    const ClusterOptions usual = std::exchange(options_, options);
    start(4);
    options_ = usual;
    const bool failed = eventually([&] { return !agent(4).health().ok(); });
    std::string message = failed ? agent(4).health().error().message : "";
    stop(4);
    return message;
  }

  void make_certificate(const std::string& name, const char* usage) {
    ASSERT_TRUE(run(fmt::format(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN={0} "
        "-addext subjectAltName=IP:127.0.0.1 -addext extendedKeyUsage={1} -keyout {0}.key -out "
        "{0}.pem",
        name, usage)));
  }
  void start_secure_etcd();

  std::string directory_ = std::filesystem::temp_directory_path() / "leasehold-etcd-XXXXXX";
  std::array<Port, 3> client_ports_;
  std::array<Port, 3> peer_ports_;
  ClusterOptions options_;
  // With this one, a node whose data plane hangs is silent, as if its process had been paused.
  decltype(&Agent::handle) health_handler_ = &Agent::handle;
  std::vector<std::unique_ptr<Process>> etcd_;
  std::vector<std::unique_ptr<Node>> nodes_;
  uint64_t starts_ = 0;
  std::jthread founding_;
};

void AgentTest::start_secure_etcd() {
  make_certificate("server", "serverAuth");
  for (const char* name : {"own", "other"}) make_certificate(name, "clientAuth");
  start_etcd(
      1, "https",
      "--cert-file server.pem --key-file server.key --trusted-ca-file own.pem --client-cert-auth "
      "--bcrypt-cost 4");
  options_.etcd_ca_file = directory_ + "/server.pem";
  options_.etcd_cert_file = directory_ + "/own.pem";
  options_.etcd_key_file = directory_ + "/own.key";
  options_.etcd_user = "cache";
  options_.etcd_password = "sesame";
}

TEST_F(AgentTest, NodesThatStartBeforeEtcdFormAClusterAndFollowOrders) {
  options_.etcd = {client_ports_[0].url()};
  for (const NodeId id : {1, 2, 3}) start(id);
  EXPECT_EQ(agent(1).status()["etcd_reachable"], false);
  start_etcd(1);
  found();
  ASSERT_TRUE(settles_on({1, 2, 3}));

  EXPECT_EQ(order("forget", "3").error().code, Errc::kInvalidArgument);
  EXPECT_EQ(order("drain", "nobody").error().code, Errc::kInvalidArgument);
  for (const char* bad : {"", "[]", "{}", R"({"op":7,"node":"3"})", R"({"op":"vouch"})"}) {
    EXPECT_EQ(ask(agent(1), bad).error().code, Errc::kInvalidArgument) << bad;
  }
  ASSERT_TRUE(order("drain", "3").ok());
  const size_t third = nodes_[1]->data.map()->find(3).value();
  EXPECT_TRUE(eventually([&] { return agent(1).status()["members"][third]["partitions"] == 0; }));

  stop(3);
  EXPECT_EQ(nodes_[3]->data.deadline(), Time{0});
  ASSERT_TRUE(settles_on({1, 2}));
  ASSERT_TRUE(order("forget", "0000000000000003").ok());
  EXPECT_TRUE(eventually([&] { return agent(2).status()["members"].size() == 2; }));

  ClusterOptions contrary = options_;
  contrary.copies = 3;
  EXPECT_EQ(fatal_error_with(contrary), "this node has --copies 3, but its cluster has 2");
}

TEST_F(AgentTest, NodesServeWithoutEtcdAndPutTheMapBackIfItReturnsEmpty) {
  start_etcd(1);
  start_cluster();
  const uint64_t cluster = nodes_[1]->data.map()->cluster;
  etcd_.clear();
  const Time beyond_etcd = boot_time() + 2s;
  for (const NodeId id : {1, 2, 3}) {
    EXPECT_TRUE(eventually([&] { return nodes_[id]->data.deadline() > beyond_etcd; }));
  }
  std::filesystem::remove_all(directory_ + "/m0");
  start_etcd(1);
  start(4);
  ASSERT_TRUE(settles_on({1, 2, 3, 4}));
  EXPECT_EQ(nodes_[4]->data.map()->cluster, cluster);
}

// One URL leads to an etcd of its own, as when a member has been rebuilt wrongly.
TEST_F(AgentTest, ANodeThatTurnsToAnEmptyEtcdFindsTheOneThatHasItsMap) {
  start_etcd(1);
  start_cluster();
  const std::string stray = client_ports_[1].url();
  etcd_.push_back(std::make_unique<Process>(
      directory_, fmt::format("etcd --data-dir stray --listen-client-urls {0} "
                              "--advertise-client-urls {0} --listen-peer-urls {1}",
                              stray, peer_ports_[1].url())));
  ASSERT_TRUE(eventually([&] { return run("etcdctl --endpoints " + stray + " get ready"); }));
  options_.etcd.push_back(stray);
  for (const NodeId id : {4, 1}) {  // A node's first URL follows from its incarnation.
    stop(id);
    start(id);
    ASSERT_TRUE(settles_on({1, 2, 3, 4}));
  }
}

TEST_F(AgentTest, AClusterCarriesOnWhileOneEtcdMemberIsSilent) {
  start_etcd(3);
  start_cluster();
  etcd_[0]->pause();
  stop(3);
  start(4);
  EXPECT_TRUE(settles_on({1, 2, 4}));
}

TEST_F(AgentTest, WorksWithCertificatesAndAPasswordAndRenewsItsToken) {
  start_secure_etcd();
  const std::string etcdctl = fmt::format(
      "etcdctl --endpoints {} --cacert server.pem --cert own.pem --key own.key ", options_.etcd[0]);
  ASSERT_TRUE(eventually([&] { return run(etcdctl + "get ready"); }));
  for (const char* command :
       {"user add root:secret", "user grant-role root root", "user add cache:sesame",
        "role add cache", "role grant-permission cache --prefix readwrite /leasehold/default/",
        "user grant-role cache cache", "auth enable"}) {
    ASSERT_TRUE(run(etcdctl + command)) << command;
  }
  start_cluster();

  const auto refusal = [&](std::string ClusterOptions::*field, const std::string& value) {
    ClusterOptions wrong = options_;
    wrong.*field = value;
    return fatal_error_with(wrong);
  };
  const auto mentions = [](const std::string& text, const char* phrase) {
    return text.find(phrase) != std::string::npos;
  };
  EXPECT_PRED2(mentions, refusal(&ClusterOptions::etcd_password, "no"), "authentication failed");
  EXPECT_PRED2(mentions, refusal(&ClusterOptions::name, "another"), "permission denied");
  EXPECT_PRED2(mentions, refusal(&ClusterOptions::etcd_ca_file, directory_ + "/other.pem"),
               "cannot verify");
  ClusterOptions stranger = options_;
  stranger.etcd_cert_file = directory_ + "/other.pem";
  stranger.etcd_key_file = directory_ + "/other.key";
  EXPECT_PRED2(mentions, fatal_error_with(stranger), "rejects the certificate");
  EXPECT_PRED2(mentions,
               fatal_error_with({.etcd = options_.etcd, .etcd_ca_file = options_.etcd_ca_file}),
               "asks for a client certificate");
  EXPECT_PRED2(mentions, fatal_error_with({.etcd = {client_ports_[0].url()}}), "use https://");

  // Setting a password ends the user's tokens.
  std::ofstream(directory_ + "/passwd.sh")
      << "echo sesame | " << etcdctl << "--user root:secret user passwd cache --interactive=false";
  ASSERT_TRUE(run("sh passwd.sh"));
  start(4);
  EXPECT_TRUE(settles_on({1, 2, 3, 4}));
}

TEST_F(AgentTest, WorksWithAnEtcdThatWasStartedFromAFile) {
  options_.etcd = {client_ports_[0].url()};
  std::ofstream(directory_ + "/etcd.yml") << fmt::format(
      "name: m\nlisten-client-urls: {0}\nadvertise-client-urls: {0}\nlisten-peer-urls: {1}\n"
      "initial-advertise-peer-urls: {1}\ninitial-cluster: m={1}\n",
      options_.etcd[0], peer_ports_[0].url());
  etcd_.push_back(std::make_unique<Process>(directory_, "etcd --config-file etcd.yml"));
  start_cluster();
  EXPECT_NE(fatal_error_with({.etcd = {client_ports_[0].url("https")}}).find("use http://"),
            std::string::npos);
}

// This etcd grants no lease under 12 s.
TEST_F(AgentTest, ASilentNodeIsMarkedDownThoughEtcdGrantsLongLeases) {
  start_etcd(1, "http", "--election-timeout 8000");
  start_cluster();
  for (const NodeId id : {1, 2, 3}) {
    if (agent(id).status()["editor"] == false) continue;
    nodes_[id]->data.hang();
    std::vector<NodeId> others{1, 2, 3};
    std::erase(others, id);
    const Time lease_end = boot_time() + 11s;
    EXPECT_TRUE(eventually([&] {
      const auto map = nodes_[others[0]]->data.map();
      return !map->members[map->find(id).value()].up;
    }));
    EXPECT_LT(boot_time(), lease_end);
    return nodes_[id]->data.resume();
  }
  FAIL() << "no node edits the map";
}

TEST_F(AgentTest, ANodeShowsThatItIsAliveWhileItsDataPlaneIsHeldUp) {
  health_handler_ = &Agent::handle_for_health;
  start_etcd(1);
  start_cluster();
  start(4);
  ASSERT_TRUE(settles_on({1, 2, 3, 4}));
  InstantDataPlane& data = nodes_[4]->data;
  EXPECT_TRUE(eventually([&] {
    data.hang();
    EXPECT_TRUE(ask(agent(4), R"({"op": "ping"})", health_handler_).ok());
    const Time before = std::max(data.deadline(), boot_time());
    std::this_thread::sleep_for(1s);
    const bool has_had_more_time = data.deadline() > before;
    data.resume();
    return has_had_more_time;
  }));
}

// An editor that is short of time is always at work too.
TEST_F(AgentTest, ANodeNoticesStallsThatItsMembershipThreadDoesNotSleepThrough) {
  start_etcd(1);
  start_cluster();
  std::ofstream(directory_ + "/stall.sh") << fmt::format(
      "for i in 1 2 3 4 5; do kill -STOP {0}; sleep 0.5; kill -CONT {0}; sleep 0.06; done",
      getpid());
  EXPECT_TRUE(eventually([&] {
    nodes_[1]->data.hang();
    EXPECT_TRUE(run("sh stall.sh"));
    nodes_[1]->data.resume();
    std::this_thread::sleep_for(200ms);
    return agent(1).status()["stalling"] == true;
  }));
}

TEST_F(AgentTest, NodesGoOnReadingAFullEtcd) {
  start_etcd(1, "http", "--quota-backend-bytes 4000000");
  start_cluster();
  std::ofstream(directory_ + "/fill.sh") << "while yes | head -c 1000000 | etcdctl --endpoints "
                                         << options_.etcd[0] << " put filler; do :; done";
  ASSERT_TRUE(run("sh fill.sh"));
  std::this_thread::sleep_for(1500ms);  // Longer than a read counts for.
  for (const NodeId id : {1, 2, 3})
    EXPECT_TRUE(eventually([&] { return agent(id).status()["etcd_reachable"] == true; }));
}

TEST_F(AgentTest, BadOptionsAreRefusedAtOnce) {
  const std::string url = client_ports_[0].url();
  const std::string secure = client_ports_[0].url("https");
  for (const ClusterOptions& options : std::vector<ClusterOptions>{
           {},
           {.etcd = {"127.0.0.1:1"}},
           {.etcd = {url + "/v3"}},
           {.etcd = {url}, .name = "a/b"},
           {.etcd = {url}, .copies = 0},
           {.etcd = {url}, .etcd_password = "alone"},
           {.etcd = {url}, .etcd_ca_file = "/dev/null"},
           {.etcd = {secure}, .etcd_ca_file = directory_ + "/absent"},
           {.etcd = {secure}, .etcd_cert_file = "/dev/null"},
           {.etcd = {secure}, .etcd_cert_file = "/dev/null", .etcd_key_file = "/dev/null"}}) {
    const auto started = Agent::start(options, {}, nodes_[0]->data, {});
    ASSERT_FALSE(started.ok());
    EXPECT_EQ(started.error().code, Errc::kInvalidArgument);
  }
}

}  // namespace
}  // namespace leasehold::control
