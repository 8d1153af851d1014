#include "control/etcd/etcd_client.h"

#include <etcd.grpc.pb.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/blocking_pool.h"
#include "base/error.h"
#include "control/etcd/etcd_endpoints.h"
#include "control/etcd/etcd_sizes.h"
#include "control/timing.h"

namespace leasehold::control {
namespace {

namespace pb = etcdserverpb;

// A poll, a report, an edit, an order, a search and a look at leases.
constexpr size_t kWorkers = 6 + kMaxKeepAlives;
// Short, so that a node leaves a silent member well inside its lease.
constexpr Duration kTimeout = 500ms;
// After two failures in a row, the cause may be a slow disk or link rather than one member.
constexpr Duration kSlowTimeout = 1500ms;
constexpr int kFailuresWhenSlow = 2;
constexpr Duration kReapPeriod = 400ms;

template <typename Message>
void set_range(Message& message, const KeyRange& range) {
  message.set_key(range.first);
  message.set_range_end(range.end);
}

pb::TxnRequest request_for(const Transaction& transaction) {
  pb::TxnRequest request;
  for (const Entry& guard : transaction.guards) {
    pb::Compare& compare = *request.add_compare();
    compare.set_key(guard.key);
    compare.set_target(pb::Compare::MOD);
    compare.set_mod_revision(guard.revision);
  }
  for (const KeyRange& range : transaction.erases)
    set_range(*request.add_success()->mutable_erase(), range);
  for (const Entry& entry : transaction.writes) {
    pb::PutRequest& put = *request.add_success()->mutable_put();
    put.set_key(entry.key);
    put.set_value(entry.value);
    put.set_lease(entry.lease);
  }
  for (const KeyRange& range : transaction.reads)
    set_range(*request.add_success()->mutable_range(), range);
  return request;
}

std::vector<Entry> entries_in(const pb::RangeResponse& reply) {
  std::vector<Entry> entries;
  for (const pb::KeyValue& each : reply.kvs())
    entries.push_back({each.key(), each.value(), each.lease(), each.mod_revision()});
  return entries;
}

pb::LeaseRequest request_for(LeaseId lease) {
  pb::LeaseRequest request;
  request.set_id(lease);
  return request;
}

class EtcdClient final : public Etcd {
 public:
  EtcdClient(const ClusterOptions& options, size_t first, Deliver deliver)
      : endpoints_(options, first), deliver_(std::move(deliver)) {}

  ~EtcdClient() override {
    closing_ = true;
    endpoints_.close();
    watcher_.join();
    workers_.stop();
  }

  void grant(Duration ttl, Callback<LeaseId> done) override {
    run([this, ttl] { return new_lease(ttl); }, std::move(done));
  }
  void keep_alive(LeaseId lease, Callback<bool> done) override {
    run([this, lease] { return renew(lease); }, std::move(done));
  }
  void transact(Transaction transaction, Callback<Outcome> done) override {
    const bool reads_only =
        transaction.guards.empty() && transaction.erases.empty() && transaction.writes.empty();
    run(
        [this, reads_only, all = std::move(transaction)] {
          return reads_only ? read(all) : commit(all, failed_writes_);
        },
        std::move(done));
  }
  void search(std::string key, Suits suits, Callback<Search> done) override {
    run([this, key = std::move(key)] { return Result<Answers>(read_everywhere(key)); },
        Callback<Answers>([this, suits = std::move(suits), done = std::move(done)](
                              const Result<Answers>& answers) { done(choose(*answers, suits)); }));
  }
  void watch(KeyRange range, std::function<void()> changed) override {
    {
      const Lock lock(mutex_);
      watch_ = {std::move(range), std::move(changed)};
    }
    endpoints_.end_stream();
  }

 private:
  struct Watch {
    KeyRange range;
    std::function<void()> changed;
  };
  struct Answer {
    uint64_t etcd = 0;
    uint32_t members = 0;
    std::string value;
  };
  using Answers = std::vector<std::optional<Answer>>;  // One for each URL.
  using Failures = std::atomic<int>;                   // In a row.

  // A full etcd is an outage like any other: it is not this node that is set up wrongly.
  template <typename Work, typename T>
  void run(Work work, Callback<T> done) {
    workers_.run([this, work = std::move(work), done = std::move(done)] {
      Result<T> result = work();
      if (!result.ok() && result.error().code == Errc::kFull)
        result = Error{Errc::kUnavailable, result.error().message};
      if (!closing_)
        deliver_([done, result = std::move(result)]() mutable { done(std::move(result)); });
    });
  }

  template <typename Stub, typename Request, typename Reply>
  Result<Reply> call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
                     const Request& request, Failures& failures) {
    Reply reply;
    const Duration timeout = failures >= kFailuresWhenSlow ? kSlowTimeout : kTimeout;
    const Result<size_t> called = endpoints_.call(timeout, [&](const auto& channel, auto& context) {
      return (Stub(channel).*method)(&context, request, &reply);
    });
    failures = called.ok() ? 0 : std::min(failures + 1, kFailuresWhenSlow);
    LH_TRY(called);
    if constexpr (requires { reply.header(); }) {
      endpoints_.note_term(reply.header().raft_term());
      LH_TRY(sizes_.learn(reply.header(), *called, timeout));
    }
    return reply;
  }

  Result<LeaseId> new_lease(Duration ttl) {
    pb::GrantRequest request;
    request.set_ttl(ttl / 1s);
    const auto reply = call(&pb::Lease::Stub::LeaseGrant, request, failed_writes_);
    LH_TRY(reply);
    const int64_t excess = reply->ttl() - request.ttl();
    if (excess_ttl_.exchange(excess) != excess && excess > 0) {
      spdlog::info(
          "etcd's --election-timeout makes its leases last {} s, so nodes revoke any that goes {} "
          "s without renewal",
          reply->ttl(), request.ttl());
    }
    return reply->id();
  }

  // A keep-alive is of use for as long as its lease, and the polls find out a silent member.
  // etcd's gRPC proxy cancels a stream at the end of its input, so that ends only after the answer.
  Result<bool> renew(LeaseId lease) {
    pb::LeaseResponse reply;
    LH_TRY(endpoints_.call(kLeaseTtl, [&](const auto& channel, auto& context) {
      context.set_initial_metadata_corked(true);
      const auto stream = pb::Lease::Stub(channel).LeaseKeepAlive(&context);
      stream->Write(request_for(lease));
      const bool answered = stream->Read(&reply);
      stream->WritesDone();
      const grpc::Status status = stream->Finish();
      if (answered) return grpc::Status::OK;
      return status.ok() ? grpc::Status(grpc::StatusCode::UNAVAILABLE, "a renewal got no answer")
                         : status;
    }));
    return reply.ttl() > 0;
  }

  Result<Outcome> commit(const Transaction& transaction, Failures& failures) {
    const auto reply = call(&pb::KV::Stub::Txn, request_for(transaction), failures);
    LH_TRY(reply);
    Outcome outcome{.applied = reply->succeeded() || transaction.guards.empty(),
                    .revision = reply->header().revision(),
                    .etcd = reply->header().cluster_id(),
                    .etcd_members = sizes_.of(reply->header())};
    if (!outcome.applied) return outcome;
    const size_t first = transaction.erases.size() + transaction.writes.size();
    if (std::cmp_not_equal(reply->responses_size(), first + transaction.reads.size()))
      return Error{Errc::kUnavailable, "the reply to a transaction is malformed"};
    for (size_t i = 0; i < transaction.reads.size(); ++i)
      outcome.reads.push_back(entries_in(reply->responses(first + i).range()));
    return outcome;
  }

  Result<Outcome> read(const Transaction& transaction) {
    // Only the first read, of the whole map, may be slow.
    Failures none = 0;
    Result<Outcome> outcome = commit(transaction, has_read_ ? none : failed_reads_);
    if (!outcome.ok() && outcome.error().code == Errc::kFull)
      outcome = read_each(transaction.reads);
    LH_TRY(outcome);
    has_read_ = true;
    if (excess_ttl_ > 0) reap_leases_in(*outcome);
    return outcome;
  }

  // Before 3.4.20 and 3.5.7, a full etcd refuses even a transaction that only reads. Reads at the
  // revision of the first see what it would have.
  Result<Outcome> read_each(const std::vector<KeyRange>& ranges) {
    Outcome outcome{.applied = true};
    for (const KeyRange& range : ranges) {
      pb::RangeRequest request;
      set_range(request, range);
      request.set_revision(outcome.revision);
      Failures none = 0;
      const auto reply = call(&pb::KV::Stub::Range, request, none);
      LH_TRY(reply);
      if (outcome.revision == 0) outcome.revision = reply->header().revision();
      outcome.etcd = reply->header().cluster_id();
      outcome.etcd_members = sizes_.of(reply->header());
      outcome.reads.push_back(entries_in(*reply));
    }
    return outcome;
  }

  Answers read_everywhere(const std::string& key) {
    Answers answers(endpoints_.urls());
    pb::RangeRequest request;
    request.set_key(key);
    for (size_t url = 0; url < answers.size(); ++url) {
      pb::RangeResponse reply;
      if (!endpoints_.call_at(url, kTimeout,
                              [&](const auto& channel, auto& context) {
                                return pb::KV::Stub(channel).Range(&context, request, &reply);
                              }) ||
          !sizes_.learn(reply.header(), url, kTimeout).ok())
        continue;
      answers[url] = {reply.header().cluster_id(), sizes_.of(reply.header()),
                      reply.kvs().empty() ? "" : reply.kvs(0).value()};
    }
    return answers;
  }

  // It stays with the URL in use if that will do, so that the nodes stay spread over the members.
  Result<Search> choose(const Answers& answers, const Suits& suits) {
    const auto is_good = [&](const auto& answer) {
      return answer && suits(answer->value, answer->etcd, answer->members);
    };
    const auto has_answered = [](const auto& answer) { return answer.has_value(); };
    const Search search{std::ranges::any_of(answers, is_good),
                        std::ranges::all_of(answers, has_answered)};
    const auto best = search.found ? std::ranges::find_if(answers, is_good)
                                   : std::ranges::find_if(answers, has_answered);
    if (best == answers.end()) return Error{Errc::kUnavailable, "no URL answers"};
    const std::optional<Answer>& used = answers[endpoints_.url_in_use()];
    if (search.found ? !is_good(used) : !used || used->etcd != (*best)->etcd)
      endpoints_.turn_to(best - answers.begin());
    return search;
  }

  // etcd grants no lease shorter than 1.5 election timeouts. So whoever reads a key ends its lease
  // when the TTL that was asked for would have. Ending one early is harmless: see Registration.
  void reap_leases_in(const Outcome& outcome) {
    if (boot_time() < next_reap_.load()) return;
    next_reap_ = kNever;
    std::set<LeaseId> leases;
    for (const std::vector<Entry>& entries : outcome.reads) {
      for (const Entry& entry : entries) leases.insert(entry.lease);
    }
    leases.erase(0);
    workers_.run([this, leases = std::move(leases)] {
      for (const LeaseId lease : leases) {
        Failures none = 0;
        const auto left = call(&pb::Lease::Stub::LeaseTimeToLive, request_for(lease), none);
        if (!left.ok()) break;
        if (left->ttl() >= 0 && left->ttl() < excess_ttl_)
          (void)call(&pb::Lease::Stub::LeaseRevoke, request_for(lease), none);
      }
      next_reap_ = boot_time() + kReapPeriod;
    });
  }

  Watch current_watch() {
    const Lock lock(mutex_);
    return watch_;
  }

  grpc::Status follow_watch(const Endpoints::Channel& channel, grpc::ClientContext& context) {
    const Watch watch = current_watch();
    pb::WatchRequest request;
    set_range(*request.mutable_create(), watch.range);
    const auto stream = pb::Watch::Stub(channel).Watch(&context);
    stream->Write(request);
    for (pb::WatchResponse reply; stream->Read(&reply) && !reply.canceled();) {
      if (ringing_->exchange(true)) continue;
      deliver_([ringing = ringing_, changed = watch.changed] {
        *ringing = false;
        changed();
      });
    }
    context.TryCancel();
    return stream->Finish();
  }

  void run_watch() {
    while (!closing_) {
      const Time began = boot_time();
      if (current_watch().changed)
        endpoints_.stream(std::bind_front(&EtcdClient::follow_watch, this));
      if (!closing_) std::this_thread::sleep_for(kRetryPeriod - (boot_time() - began));
    }
  }

  Endpoints endpoints_;
  EtcdSizes sizes_{endpoints_};
  Deliver deliver_;
  Failures failed_writes_ = 0;
  Failures failed_reads_ = 0;
  std::atomic<bool> has_read_ = false;
  std::atomic<int64_t> excess_ttl_ = 0;  // The seconds that etcd adds to a lease.
  std::atomic<Time> next_reap_{};
  std::atomic<bool> closing_ = false;
  // Set from a change until its delivery, so that a burst of changes queues one call.
  std::shared_ptr<std::atomic<bool>> ringing_ = std::make_shared<std::atomic<bool>>(false);
  Mutex mutex_;
  Watch watch_ ABSL_GUARDED_BY(mutex_);
  BlockingPool workers_{"etcd", kWorkers};
  std::thread watcher_{[this] { run_watch(); }};
};

}  // namespace

std::unique_ptr<Etcd> make_etcd_client(const ClusterOptions& options, size_t first,
                                       Deliver deliver) {
  return std::make_unique<EtcdClient>(options, first, std::move(deliver));
}

}  // namespace leasehold::control
