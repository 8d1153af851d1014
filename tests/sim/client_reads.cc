// Lookups, and what becomes of their leases.
#include <bit>

#include "base/probe.h"
#include "client.h"
#include "fetch/transfer.h"

namespace leasehold::sim {

using wire::Status;

Task<Call> Client::get(std::string key) {
  Call& call = begin(key, Call::Kind::kGet);
  Version waited_for = 0;
  for (int pauses = 0; world_.now() < call.began + timeout_;) {
    const Call::Answer answer = co_await look_up(key, call, waited_for);
    if (answer != Call::Answer::kNone) co_return end(key, call, answer);
    co_await pause(pauses);
  }
  co_return end(key, call, Call::Answer::kNone);
}

// A key is missing once every copy of one term has said so, each after those before it. One that is
// not in sync is asked to concede, once the others have answered.
Task<Call::Answer> Client::look_up(const std::string& key, Call& call, Version& waited_for) {
  const leasehold::Partition* partition = partition_of_key(key);
  if (partition == nullptr) co_return Call::Answer::kNone;
  std::vector<size_t> nodes;
  std::vector<bool> in_sync;
  for (const Copy& copy : partition->chain) {
    nodes.push_back(caller_.node_of(copy));
    in_sync.push_back(copy.state == CopyState::kInSync);
  }
  wire::Concede concede{key, partition->term, UINT64_MAX};
  for (uint32_t lacking = 0; std::countr_one(lacking) < std::ssize(nodes);) {
    std::vector<size_t> unasked;
    for (size_t place = 0; place < nodes.size(); ++place) {
      if (in_sync[place] && (lacking >> place & 1) == 0) unasked.push_back(place);
    }
    const size_t place =
        unasked.empty() ? std::countr_one(lacking) : unasked[world_.below(unasked.size())];
    const size_t node = nodes[place];
    const wire::Search search{waited_for, lacking != 0};
    lacking = (lacking & ((1U << place) - 1)) | 1U << place;
    if (unasked.empty()) {
      const Reply reply = co_await caller_.ask(node, concede, 1s);
      if (reply.status != Status::kAbsent) co_return Call::Answer::kNone;
      continue;
    }
    const wire::Lookup lookup{key, world_.percent(10) ? wire::kMaxInline : 0, temper_.leaks == 0, 0,
                              search};
    const Time asked = world_.now();
    const Reply reply = co_await caller_.ask(node, lookup, 1s);
    world_.trace("client {}: lookup of {} at node {} has status {}", host_, key, node,
                 reply.status ? static_cast<int>(*reply.status) : -1);
    if (wire::Grant grant; reply.ok() && wire::decode(reply.body, grant)) {
      call.value = fleet_.value_under(grant.token);
      call.version = grant.version;
      holdings_.spawn(hold(key, node, reply, asked));
      co_return Call::Answer::kYes;
    }
    if (reply.status == Status::kBusy && waited_for < first_version(concede.term))
      waited_for = reply.outcome().version;
    if (reply.status != Status::kAbsent || reply.outcome().version >> kTermShift > concede.term)
      co_return Call::Answer::kNone;
    concede.up_to = std::min(concede.up_to, reply.outcome().version);
  }
  co_return Call::Answer::kNo;
}

Task<std::vector<Version>> Client::survey(std::string key) {
  std::vector<Version> versions;
  co_await caller_.refresh();
  const leasehold::Partition* partition = partition_of_key(key);
  if (partition == nullptr || caller_.map().epoch < fleet_.map().epoch) co_return versions;
  std::vector<size_t> nodes;
  for (const Copy& copy : partition->chain) {
    if (copy.state == CopyState::kInSync) nodes.push_back(caller_.node_of(copy));
  }
  const wire::List list{partition_of(hash_key(key)), 0, key};
  for (const size_t node : nodes) {
    const Reply reply = co_await caller_.ask(node, list, 1s);
    wire::Survey survey;
    if (!reply.ok() || !wire::decode(reply.body, survey)) co_return std::vector<Version>();
    versions.push_back(survey.listing.objects.empty() ? 0 : survey.listing.objects[0].version);
  }
  co_return versions;
}

Task<> Client::hold(std::string key, size_t node, Reply reply, Time asked) {
  wire::Grant grant;
  wire::decode(reply.body, grant);
  if (!grant.value.empty() && grant.value != bytes_of(fleet_.value_under(grant.token), grant.size))
    world_.violate("P1: a grant carried the wrong bytes");
  if (grant.released) co_return {};
  wire::Release release;
  for (int turn = 0; turn < 4; ++turn) {
    co_await Sleep(world_, world_.up_to(world_.percent(temper_.stalls) ? 2s : 20ms));
    if (!world_.percent(temper_.renewals)) break;
    const Time renewed = world_.now();
    const wire::Renew renew{grant.token};
    const Reply answer = co_await caller_.ask(node, renew, 500ms);
    if (!answer.ok()) break;
    release.token = grant.token;
    caller_.release(node, release);
    wire::decode(answer.body, grant.token);
    asked = renewed;
  }
  release.token = grant.token;
  release.verified =
      read(grant, reply.server, asked + grant.ttl) && !world_.percent(temper_.stalls);
  if (world_.percent(temper_.repeats)) {
    wire::Release damaged = release;
    damaged.token[world_.below(damaged.token.size())] ^= static_cast<char>(1 << world_.below(8));
    caller_.release(node, damaged);
  }
  if (world_.percent(temper_.leaks)) co_return {};
  if (release.verified)
    fleet_.history.keys[key].verified_reads.emplace(grant.version, world_.now());
  caller_.release(node, release);
  for (int again = 0; again < 3 && world_.percent(temper_.repeats); ++again) {
    const auto longest = world_.one_of<Duration>({1ms, 100ms, 2s});
    co_await Sleep(world_, world_.up_to(longest));
    caller_.release(node, release);
  }
  co_return {};
}

// The stamp and the liveness word must give the right verdict without help from any clock.
bool Client::read(const wire::Grant& grant, const Server& server, Time deadline) {
  std::string bytes(grant.size, '\0');
  fetch::Transfer transfer;
  transfer.add(grant, 0, std::as_writable_bytes(std::span(bytes)));
  transfer.copy(server.segment->reader(), server.incarnation, false);
  const bool freed = *server.segment->at<uint32_t>(grant.stamp_offset) != grant.stamp;
  if (freed) LH_PROBE("sim.read_of_freed_memory");
  if (!server.life->alive) LH_PROBE("sim.read_of_a_dead_node");
  const bool in_time = world_.now() < deadline;
  if (transfer.verdict(0) != fetch::Verdict::kGood) {
    if (in_time && server.life->alive && !server.leases->voided(grant.token))
      world_.violate("P1: a read failed under a good lease");
    return false;
  }
  if (bytes != bytes_of(fleet_.value_under(grant.token), grant.size))
    world_.violate("P1: a read passed its check with the wrong bytes");
  if (!server.life->alive) world_.violate("P5: a read passed its check after its node had died");
  if (freed) world_.violate("P5: a read passed its check after its memory was freed");
  return in_time;
}

}  // namespace leasehold::sim
