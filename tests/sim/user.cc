#include "user.h"

#include "base/probe.h"
#include "fetch/transfer.h"

namespace leasehold::sim {
namespace {

using Answer = Call::Answer;

constexpr Duration kShortestDoubt = 10s;  // No get gives up on its count sooner.

wire::TokenBytes token_of(const Lease& lease) {
  wire::TokenBytes token;
  LH_CHECK(wire::decode(lease.token().substr(0, sizeof token), token));
  return token;
}

}  // namespace

template <typename T>
Answer User::answer_of(const Maybe<T>& result) {
  if (!result.ok()) return program_.answer_for(result.error());
  return *result ? Answer::kYes : Answer::kNo;
}

Answer User::end(const std::string& key, Call& call, Answer answer, std::optional<Time> at) {
  call.answer = answer;
  if (answer != Answer::kNone) call.ended = at.value_or(witness_.answered_at(key, call));
  if (world_.tracing()) world_.trace("client {}: {} {}", program_.host(), key, call.text());
  return answer;
}

// The nodes are held to their word that an attempt did nothing, though the client does not pass
// that on.
Answer User::end_write(const std::string& key, Call& call, Answer answer) {
  const bool in_doubt = witness_.end(key, call);
  return end(key, call, answer == Answer::kNone && !in_doubt ? Answer::kRefused : answer);
}

Answer User::put(std::span<const Put> puts) {
  std::vector<Call*> calls;
  std::deque<std::string> values;
  std::vector<PutItem> items;
  for (const Put& put : puts) {
    Call& call = *calls.emplace_back(&fleet_.begin_call(put.key, Call::Kind::kPut));
    call.value = uint64_t{1'000'000} * program_.host() + ++values_;
    call.retention = put.options.retention;
    call.if_absent = put.options.if_absent;
    witness_.begin(put.key, call);
    const Bytes value = as_bytes(values.emplace_back(bytes_of(call.value, put.size)));
    const size_t header = world_.percent(20) ? world_.below(value.size()) : 0;
    items.push_back({put.key, value.subspan(header), put.options, value.first(header)});
  }
  const std::vector<Maybe<Version>> results = program_.client().put_many(items);
  for (size_t i = 0; i < puts.size(); ++i) {
    if (results[i].ok()) calls[i]->version = results[i]->value_or(0);
    end_write(puts[i].key, *calls[i], answer_of(results[i]));
  }
  return calls[0]->answer;
}

Answer User::remove(const std::string& key) {
  if (!witness_.may_remove(key)) return Answer::kRefused;
  Call& call = fleet_.begin_call(key, Call::Kind::kRemove);
  witness_.begin(key, call);
  const Result<bool> existed = program_.client().remove(key);
  if (!existed.ok()) return end_write(key, call, program_.answer_for(existed.error()));
  return end_write(key, call, *existed ? Answer::kYes : Answer::kNo);
}

// Its removes are calls of their own. What it adds is that each key was missing at some instant
// before it was done with that partition.
void User::remove_prefix(const std::string& prefix) {
  if (!witness_.may_remove_prefix()) return;
  std::vector<std::string> keys;
  for (const auto& [key, history] : fleet_.history.keys) {
    if (key.starts_with(prefix)) keys.push_back(key);
  }
  const std::vector<Call*> misses = begin_gets(keys);
  witness_.begin_prefix(prefix);
  const Result<uint64_t> removed =
      prefix.empty() ? program_.client().remove_all() : program_.client().remove_prefix(prefix);
  const Clearing clearing = witness_.end_prefix();
  if (!removed.ok()) program_.answer_for(removed.error());
  for (size_t i = 0; i < keys.size(); ++i) {
    const std::optional<Time> by = clearing.missing_by(keys[i]);
    if (by && !removed.ok()) LH_PROBE("sim.prefix_cleared_in_part");
    if (by || removed.ok()) end(keys[i], *misses[i], Answer::kNo, by.value_or(world_.now()));
  }
}

std::vector<Call*> User::begin_gets(std::span<const std::string> keys) {
  std::vector<Call*> calls;
  for (const std::string& key : keys) calls.push_back(&fleet_.begin_call(key, Call::Kind::kGet));
  return calls;
}

// A caller that is not calm may stop early. A key that it was not given counts as interrupted.
std::vector<Maybe<std::string>> User::get_each(Keys keys, Duration wait) {
  std::vector<Maybe<std::string>> values(keys.size(), Error{Errc::kInterrupted, "not given"});
  std::set<size_t> given;
  bool stopped = false;
  const auto take = [&](size_t index, Maybe<std::string> value) {
    if (!given.insert(index).second) world_.violate("get_each gave a key twice");
    values[index] = std::move(value);
    if (given.size() == keys.size() || temper_.leaks == 0 || world_.percent(60)) return true;
    LH_PROBE("sim.get_each_stopped");
    stopped = true;
    return false;
  };
  if (const Result<> ended = program_.client().get_each(keys, take, wait); !ended.ok())
    program_.answer_for(ended.error());
  else if (!stopped && given.size() < keys.size())
    world_.violate("get_each left out a key");
  return values;
}

Answer User::get(std::span<const std::string> keys) {
  const std::vector<Call*> calls = begin_gets(keys);
  const std::vector<std::string_view> names(keys.begin(), keys.end());
  const Duration wait = world_.percent(3) ? world_.up_to(300ms) : 0s;
  const Time began = boot_time();
  const bool is_each = world_.percent(10);
  const std::vector<Maybe<std::string>> values =
      is_each ? get_each(names, wait) : program_.client().get_many(names, wait);
  std::set<std::pair<std::string, Version>> had;
  for (size_t i = 0; i < keys.size(); ++i) {
    const UnconfirmedRead* const doubt = values[i].ok() ? nullptr : values[i].error().read.get();
    const Answer answer = doubt != nullptr ? Answer::kYes : answer_of(values[i]);
    if (answer == Answer::kYes) {
      const std::string& bytes = doubt != nullptr ? doubt->value : **values[i];
      const uint64_t value = value_of(bytes);
      const Version version = fleet_.grants.version_of(value);
      if (bytes != bytes_of(value, bytes.size())) world_.violate("P1: a get gave the wrong bytes");
      if (doubt != nullptr) LH_PROBE("sim.get_was_unconfirmed");
      if (doubt != nullptr && boot_time() - began < kShortestDoubt &&
          !fleet_.has_turned_a_log_over(Key(keys[i]).partition()))
        world_.violate("reads: a get of {} was unconfirmed too soon", keys[i]);
      calls[i]->value = value;
      calls[i]->version = version;
      if (is_each || had.emplace(keys[i], version).second) {  // A batch is one reader.
        KeyHistory& key = fleet_.history.keys[keys[i]];
        (doubt != nullptr ? key.unconfirmed_reads : key.whole_reads)
            .emplace(version, calls[i]->began);
        key.had.emplace(version, calls[i]->began);
      }
    }
    end(keys[i], *calls[i], answer);
  }
  return calls[0]->answer;
}

Answer User::lease(std::span<const std::string> keys) {
  const std::vector<Call*> calls = begin_gets(keys);
  const std::vector<std::string_view> names(keys.begin(), keys.end());
  std::vector<Maybe<Lease>> leases = program_.client().lease_many(names);
  for (size_t i = 0; i < keys.size(); ++i) {
    const Answer answer = answer_of(leases[i]);
    if (answer == Answer::kYes) {
      const auto lease = std::make_shared<Lease>(std::move(**leases[i]));
      calls[i]->value = fleet_.grants.under(token_of(*lease)).value;
      calls[i]->version = lease->version();
      const auto had = fleet_.history.keys[keys[i]].had.emplace(lease->version(), calls[i]->began);
      program_.spawn([this, lease, had] { hold(*lease, had); });
    }
    end(keys[i], *calls[i], answer);
  }
  return calls[0]->answer;
}

void User::hold(Lease& lease, Grants::Had had) {
  const std::string bytes = bytes_of(fleet_.grants.under(token_of(lease)).value, lease.size());
  std::optional<Result<View>> view;  // The client renews its lease.
  if (world_.percent(temper_.renewals / 2)) view = lease.view();
  for (int turn = 0; turn < 4; ++turn) {
    sleep(world_.up_to(world_.percent(temper_.stalls) ? 2s : 20ms));
    if (!world_.percent(temper_.renewals) || !lease.renew().ok()) break;
  }
  check_reader(lease);
  if (!view && !world_.percent(temper_.stalls)) {
    if (const Result<std::string> read = lease.read(); read.ok() && *read != bytes)
      world_.violate("P1: a lease gave the wrong bytes");
  }
  if (view && view->ok() && as_text((*view)->bytes()) != bytes)
    world_.violate("P1: a view had the wrong bytes");
  const bool leaks = world_.percent(temper_.leaks);
  if (leaks || world_.percent(50)) view.reset();

  const std::string token = lease.token();
  if (!lease.will_count()) fleet_.grants.forbid_counting(token_of(lease));
  if (world_.percent(temper_.repeats)) {
    std::string damaged = token;
    damaged[world_.below(damaged.size())] ^= static_cast<char>(1 << world_.below(8));
    program_.client().release(damaged);
  }
  if (leaks) {
    witness_.leases.erase(token_of(lease));
    return lease.abandon();
  }
  release(lease, had);
  view.reset();
  for (int again = 0; again < 3 && world_.percent(temper_.repeats); ++again) {
    sleep(world_.up_to(world_.one_of<Duration>({1ms, 100ms, 2s})));
    program_.client().release(token);
  }
}

void User::release(Lease& lease, Grants::Had had) {
  KeyHistory& key = *fleet_.grants.under(token_of(lease)).key;
  const bool is_read = lease.will_count();
  if (!is_read) fleet_.grants.note_unread(token_of(lease), had);
  const Time began = world_.now();
  const bool is_in_time = lease.release();
  if (is_read && is_in_time) key.whole_reads.emplace(lease.version(), began);
  if (!is_in_time && lease.outcome() != ReadOutcome::kTooLate &&
      lease.outcome() != ReadOutcome::kRefused)
    key.unconfirmed_reads.emplace(lease.version(), began);
}

// Reads as a client on the node's host would. The stamp and the liveness word must give the right
// verdict without help from any clock, and the client's deadline must come before the node's.
void User::check_reader(const Lease& lease) {
  const Grants::Entry& granted = fleet_.grants.under(token_of(lease));
  const wire::Grant& grant = granted.grant;
  const Server& server = granted.server;
  if (lease.remaining() > grant.ttl) world_.violate("P1: a client's lease outlasts its ttl");
  std::string bytes(grant.size, '\0');
  fetch::Transfer transfer;
  transfer.add(grant, 0, std::as_writable_bytes(std::span(bytes)));
  transfer.copy(server.segment->reader(), server.incarnation, false);
  const bool freed = *server.segment->at<uint32_t>(grant.stamp_offset) != grant.stamp;
  if (freed) LH_PROBE("sim.read_of_freed_memory");
  if (!server.life->alive) LH_PROBE("sim.read_of_a_dead_node");
  if (transfer.verdict(0) != fetch::Verdict::kGood) {
    if (lease.remaining() > 0s && server.life->alive && !server.leases->voided(token_of(lease)))
      world_.violate("P1: a read failed under a good lease");
    return;
  }
  if (bytes != bytes_of(granted.value, grant.size))
    world_.violate("P1: a read passed its check with the wrong bytes");
  if (!server.life->alive) world_.violate("P5: a read passed its check after its node had died");
  if (freed) world_.violate("P5: a read passed its check after its memory was freed");
}

bool User::has_leaked() const {
  return std::ranges::any_of(witness_.leases, [&](const wire::TokenBytes& token) {
    const Grants::Entry& granted = fleet_.grants.under(token);
    if (granted.released || !granted.server.life->alive) return false;
    world_.trace("client {} has not released its lease of {:.6f} from node {}", program_.host(),
                 World::seconds(granted.at), granted.server.life->host);
    return true;
  });
}

}  // namespace leasehold::sim
