// What a job's secret reaches, on a node that has another job and a key of no job.
#include <set>

#include "support/fixture.h"
#include "support/raw.h"
#include "wire/deposit.h"
#include "wire/job_messages.h"
#include "wire/mirror_messages.h"
#include "wire/outlook.h"
#include "wire/prefix_mark.h"
#include "wire/queue_messages.h"
#include "wire/secret.h"
#include "wire/slot_promise.h"
#include "wire/snapshot_messages.h"
#include "wire/vacancy.h"

namespace leasehold::support {
namespace {

constexpr const char* kOperatorsSecret = "correct horse battery staple";

class JobSecret : public TcpNodeTest {
 protected:
  using Role = wire::Role;
  using Status = wire::Status;

  void SetUp() override {
    start({"--secret-file", scratch_.write("secret", kOperatorsSecret), "--memory", "32MiB",
           "--lease-ttl", "3s", "--max-clock-skew", "100ms"},
          {.secret = kOperatorsSecret});
    secret_ = must(client_->create_job("own/", {.limit = kGiB}));
    must(client_->create_job("other/", {.limit = kGiB}));
    for (const char* key : {"own/key", "other/key", "own", "key"}) put(key, value_of(key));
  }

  static std::string value_of(std::string_view key) { return test_value(hash_bytes(key), 1001); }
  Raw dial(Role role = Role::kControl) const { return {node_->address(), role, secret_}; }
  Raw operators() const { return {node_->address(), Role::kControl, kOperatorsSecret}; }
  Result<wire::Dialed> greet(const std::string& secret, Role role = Role::kControl) const {
    const Time end = boot_time() + kPatience;
    return wire::greet(wire::connect_tcp(node_->address(), end), role, {secret}, end);
  }
  Client open(Transport transport) const {
    return must(Client::open(node_->address(), {.transport = transport, .secret = secret_}));
  }

  // One of each kind of request that is about a key, a queue or an object.
  std::vector<std::string> requests_under(const std::string& prefix) const {
    const std::string key = prefix + "key";
    const std::string queue = prefix + "queue";
    const wire::TokenBytes token = operators().lookup(key).token;
    return {
        Raw::frame(wire::Lookup{key}),
        Raw::frame(wire::Renew{token}),
        Raw::frame(wire::Gather{token}),
        Raw::frame(wire::Contains{key}),
        Raw::frame(wire::Watch{key}),
        Raw::frame(wire::Concede{key}),
        Raw::frame(wire::Recall{key}),
        Raw::frame(wire::Count{.key = key, .id = 1}),
        Raw::frame(wire::List{.prefix = prefix}),
        Raw::frame(wire::FindVacant{prefix}),
        Raw::frame(wire::Snapshot{prefix}),
        Raw::frame(wire::ReadSnapshot{prefix}),
        Raw::frame(wire::AskOutlook{key}),
        Raw::frame(wire::PromiseSlot{.id = 2, .key = key}),
        Raw::frame(wire::Reserve{.id = 3, .size = 1, .key = key}),
        Raw::frame(wire::Put{.key = key, .size = 5}) + Raw::payload("value"),
        Raw::frame(wire::Remove{.key = key}),
        Raw::frame(wire::Remove{.key = mark_of(prefix), .marked_prefix = prefix}),
        Raw::frame(wire::Take{queue}),
        Raw::frame(wire::Hold{queue}),
        Raw::frame(wire::Confirm{queue}),
        Raw::frame(wire::Admit{queue}),
        Raw::frame(wire::Inspect{queue}),
        Raw::frame(wire::KeepPlaces{queue}),
        Raw::frame(wire::Tend{queue}),
        Raw::frame(wire::Turn{queue}),
        Raw::frame(wire::Finish{.key = wire::ItemKey{queue}.in(0, Hashing::kByGroup)}),
    };
  }

  static std::string mark_of(std::string_view prefix) {
    return wire::PrefixMark::of(prefix, 1).keys_in({0})[0];
  }

  static Status answer(const Raw& raw, const std::string& request) {
    raw.send(request);
    return raw.reply().value().header.status;
  }

  std::string fetch(const std::vector<Extent>& ranges) const {
    const Raw raw = dial(Role::kFetch);
    EXPECT_EQ(raw.call(wire::Fetch{ranges}).header.status, Status::kOk);
    return raw.receive(ranges[0].length).value();
  }

  std::string secret_;
};

TEST_F(JobSecret, IsGoodForEachRequestOnlyInsideThePrefix) {
  const Raw raw = dial();
  for (const std::string prefix : {"other/", "", "own/"}) {
    for (const std::string& request : requests_under(prefix)) {
      EXPECT_EQ(answer(raw, request) != Status::kUnauthorized, prefix == "own/")
          << "type " << int{request[4]} << " under '" << prefix << "'";
    }
  }
  EXPECT_EQ(get("other/key"), value_of("other/key"));
}

TEST_F(JobSecret, DepositsNothingOutsideThePrefix) {
  const Raw raw = dial();
  for (const char* key : {"other/new", "own", "new"}) {
    const std::string request = Raw::frame(wire::Deposit{1, key, 5}) + Raw::payload("value");
    EXPECT_EQ(answer(raw, request), Status::kUnauthorized) << key;
  }
  EXPECT_EQ(raw.call(wire::Ping{}).header.status, Status::kOk);
}

TEST_F(JobSecret, IsGoodForNoOtherKindOfRequest) {
  std::set<wire::Type> known{
      wire::Ping::kType,         wire::MapRequest::kType,  wire::ListJobs::kType,
      wire::StatsRequest::kType, wire::Release::kType,     wire::Cancel::kType,
      wire::FindMirror::kType,   wire::AwaitMirror::kType, wire::FillMirror::kType,
      wire::AskFeeder::kType,    wire::EndFeed::kType,     wire::Admin::kType,
      wire::Overtaken::kType};
  for (const std::string& request : requests_under("own/"))
    known.insert(static_cast<wire::Type>(request[4]));
  for (int number = 0; number <= UINT8_MAX; ++number) {
    const wire::Header header{.type = static_cast<wire::Type>(number), .id = 1};
    if (known.contains(header.type)) continue;
    const Raw raw = dial();
    EXPECT_EQ(answer(raw, wire::encode(header)), Status::kUnauthorized) << number;
    EXPECT_FALSE(raw.reply());
  }
}

TEST_F(JobSecret, GivesNoOrdersAndGainsNothingByNamingItsOwnPrefix) {
  const Raw raw = dial();
  for (const std::string& request :
       {Raw::frame(wire::Admin{R"({"op":"stop"})"}),
        Raw::frame(wire::Admin{R"({"op":"unreached","process":1,"op":"recover"})"}),
        Raw::frame(wire::Reserve{.id = 1, .size = kMiB}), Raw::frame(wire::Lookup{"own"}),
        Raw::frame(wire::List{.prefix = "own"}),
        Raw::frame(wire::Remove{.key = "other/key", .marked_prefix = "own/"}),
        Raw::frame(wire::Remove{.key = mark_of("othe"), .marked_prefix = "own/"})})
    EXPECT_EQ(answer(raw, request), Status::kUnauthorized);
  const Client client = open(Transport::kTcp);
  EXPECT_EQ(error_code(client.create_job("own/", {.limit = 2 * kGiB})), Errc::kUnauthorized);
  EXPECT_EQ(error_code(client.remove_job("own/")), Errc::kUnauthorized);
  EXPECT_EQ(error_code(client.remove_job("other/")), Errc::kUnauthorized);
}

TEST_F(JobSecret, HasEachLookupOfARunJudged) {
  const Raw raw = dial();
  const std::array keys{"own/key", "own/key", "other/key", "own/key", "key"};
  std::string run;
  for (uint32_t i = 0; i < keys.size(); ++i)
    wire::append_request(run, i + 1, wire::Lookup{keys[i]});
  raw.send(run);
  for (size_t i = 0; i < keys.size(); ++i) {
    const wire::Header reply = raw.reply().value().header;
    EXPECT_EQ(reply.status, reply.id == 3 || reply.id == 5 ? Status::kUnauthorized : Status::kOk);
  }
}

TEST_F(JobSecret, FetchesOnlyItsOwnBytes) {
  const wire::Grant own = operators().lookup("own/key");
  const wire::Grant other = operators().lookup("other/key");
  const std::string zeros(other.size, '\0');
  EXPECT_EQ(fetch({own.extents[0], {own.stamp_offset, 4}}), value_of("own/key"));
  EXPECT_EQ(fetch({own.extents[0], {own.stamp_offset, 0}}), value_of("own/key"));
  EXPECT_EQ(fetch({other.extents[0], {other.stamp_offset, 4}}), zeros);
  EXPECT_EQ(fetch({other.extents[0], {own.stamp_offset, 4}}), zeros);
  EXPECT_EQ(fetch({other.extents[0]}), zeros);
  EXPECT_EQ(fetch({{own.extents[0].offset + 1, own.size}, {own.stamp_offset, 4}}), zeros);
}

TEST_F(JobSecret, GetsNoneOfTheBytesThatReplaceItsOwnDuringASlowFetch) {
  put("own/large", std::string(30 * kMiB, 'a'));
  const Raw control = dial();
  const wire::Grant grant = control.lookup("own/large");
  wire::Fetch request{{grant.extents.begin(), grant.extents.end()}};
  request.extents.push_back({grant.stamp_offset, 0});
  const Raw raw = dial(Role::kFetch);
  ASSERT_EQ(raw.call(request).header.status, Status::kOk);
  control.send(Raw::frame(wire::Release{grant.token}));
  must(client_->remove("own/large"));
  put("other/large", std::string(30 * kMiB, 'b'), {.wait = kPatience});
  const std::string bytes = raw.receive(grant.size).value();
  EXPECT_EQ(bytes.front(), 'a');
  EXPECT_EQ(bytes.back(), '\0');
  EXPECT_EQ(bytes.find('b'), std::string::npos);
}

TEST_F(JobSecret, GetsNoneOfTheBytesThatReplaceValuesInUnreadGrants) {
  constexpr int kValues = 60;
  std::string requests;
  for (int i = 0; i < kValues; ++i) {
    const std::string key = numbered("own/", i);
    put(key, std::string(wire::kUsualInline, 'a'));
    requests += Raw::frame(wire::Lookup{key, wire::kUsualInline}) + Raw::frame(wire::Ping{});
  }
  const Raw raw = dial();
  raw.send(requests);
  EXPECT_GT(raw.reply().value().body.size(), wire::kUsualInline);
  must(client_->remove_prefix("own/"));
  put("other/large", std::string(31 * kMiB, 'b'), {.wait = kPatience});
  for (int i = 1; i < 2 * kValues; ++i)
    ASSERT_EQ(raw.reply().value().body.find(std::string(16, 'b')), std::string::npos);
}

TEST_F(JobSecret, HasMirrorsOfItsOwn) {
  const std::string value = value_of("mirror");
  const wire::FillMirror fill{{1, 1}, 1001, digest_of_text(value), 0, value};
  const auto fetch_mirror_of = [&](const Raw& finder) {
    EXPECT_EQ(finder.call(wire::FindMirror{fill.piece}).header.status, Status::kAbsent);
    EXPECT_EQ(finder.call(fill).header.status, Status::kOk);
    wire::Grant grant;
    EXPECT_TRUE(wire::decode(finder.call(wire::FindMirror{fill.piece}).body, grant));
    return fetch({grant.extents.at(0), {grant.stamp_offset, 4}});
  };
  EXPECT_EQ(fetch_mirror_of(operators()), std::string(value.size(), '\0'));
  EXPECT_EQ(fetch_mirror_of(dial()), value);
}

TEST_F(JobSecret, CannotPassForANodeOrAnotherJob) {
  for (const Role role : {Role::kPeer, Role::kLifeline})
    EXPECT_CONTAINS(error_text(greet(secret_, role)), "cannot act as a node");
  EXPECT_CONTAINS(NodeProcess({"--secret-file", scratch_.write("job", secret_)}).log(), "a job's");
  std::string forged = must(client_->create_job("other/", {.limit = kGiB}));
  EXPECT_TRUE(greet(forged).ok());
  forged.replace(forged.size() - 64, 64, secret_, forged.size() - 64);
  EXPECT_EQ(error_code(greet(forged)), Errc::kUnauthorized);
  EXPECT_EQ(error_code(greet(wire::job_secret(secret_, wire::ticket_in(forged)))),
            Errc::kUnauthorized);
}

TEST_F(JobSecret, GetsSharedMemoryOnlyWhileThatIsAllowed) {
  const Client client = open(Transport::kShm);
  EXPECT_CONTAINS(error_text(client.get("own/key")), "not allowed shared memory");
  EXPECT_EQ(must(open(Transport::kAuto).transports())[0].transport, Transport::kTcp);
  must(client_->create_job("own/", {.limit = kGiB, .shared_memory = true}));
  EXPECT_EQ(must(client.get("own/key")), value_of("own/key"));
  EXPECT_EQ(error_code(client.get("other/key")), Errc::kUnauthorized);
  must(client_->create_job("own/", {.limit = kGiB}));
  EXPECT_CONTAINS(error_text(client.get("own/key")), "not allowed shared memory");
}

TEST_F(JobSecret, EndsWithItsJobThoughThePrefixIsUsedAgain) {
  const Client client = open(Transport::kTcp);
  EXPECT_TRUE(must(client.contains("own/key")));
  const std::array connections{dial(), dial(Role::kFetch)};
  EXPECT_TRUE(must(client_->remove_job("own/")));
  EXPECT_NE(must(client_->create_job("own/", {.limit = kGiB})), secret_);
  EXPECT_CONTAINS(error_text(client.put("own/key", as_bytes("late"))), "has been removed");
  EXPECT_EQ(error_code(client.get("own/key")), Errc::kUnauthorized);
  for (const Raw& raw : connections) EXPECT_FALSE(raw.reply());
}

}  // namespace
}  // namespace leasehold::support
