// Drives Leasehold through its public client alone.
#include <algorithm>

#include "base/units.h"
#include "bench/failure.h"
#include "bench/hosts.h"
#include "bench/store.h"

namespace leasehold::bench {
namespace {

// Lays the values of `ops` out in `buffer`, each from the start of a cache line.
void place_values(std::span<const ReadOp> ops, std::vector<std::byte>& buffer,
                  std::vector<MutableBytes>& places) {
  constexpr uint64_t kLine = 64;
  uint64_t total = kLine;
  for (const ReadOp& op : ops) total += round_up(op.size, kLine);
  std::byte* next = with_room(buffer, total);
  next += -reinterpret_cast<uintptr_t>(next) % kLine;
  places.clear();
  for (const ReadOp& op : ops) {
    places.emplace_back(next, op.size);
    next += round_up(op.size, kLine);
  }
}

class LeaseholdStore final : public Store {
 public:
  LeaseholdStore(Client client, bool leases, bool one_copy)
      : client_(std::move(client)), leases_for_all_(leases), copies_(one_copy ? 1 : 0) {}

  void put(std::span<PutOp> ops) override {
    puts_.clear();
    for (const PutOp& op : ops) puts_.push_back({op.key, op.body, op.options, op.header});
    const auto results = client_.put_many(puts_);
    for (size_t i = 0; i < ops.size(); ++i) {
      ops[i].outcome = results[i].ok() ? Outcome::kDone : outcome_of(results[i].error());
    }
  }

  void put_under(const std::string& prefix, std::span<PutOp> ops) override {
    values_.clear();
    for (const PutOp& op : ops)
      values_.push_back({.data = op.body, .header = op.header, .retention = op.options.retention});
    auto keys = client_.put_many_under(prefix, values_,
                                       {.wait = ops.front().options.wait, .copies = copies_});
    for (size_t i = 0; i < ops.size(); ++i) {
      ops[i].outcome = keys[i].ok() ? Outcome::kDone : outcome_of(keys[i].error());
      if (keys[i].ok()) ops[i].key = *std::move(keys[i]);
    }
  }

  void read(std::span<ReadOp> ops) override {
    place_values(ops, buffer_, places_);
    if (ops.size() == 1 && !ops[0].abandon) {
      get(ops[0], places_[0]);
    } else {
      if (!leases_for_all_) get_many(ops);
      read_leased(ops);
    }
    keys_.clear();
    for (const ReadOp& op : ops) {
      if (op.remove) keys_.push_back(op.key);
    }
    if (keys_.empty()) return;
    for (auto& removed : client_.remove_many(keys_)) must(std::move(removed));
  }

 private:
  Outcome outcome_of(const Error& error) {
    if (error.code == Errc::kFull) return Outcome::kFull;
    if (error.code == Errc::kInvalidArgument || error.code == Errc::kUnauthorized) {
      give_up("{}", error.message);
    }
    if (!std::exchange(warned_, true)) fmt::print(stderr, "first failure: {}\n", error.message);
    return Outcome::kFailed;
  }

  void get(ReadOp& op, MutableBytes place) { note(op, place, client_.get_into(op.key, place)); }

  void note(ReadOp& op, MutableBytes place, const Maybe<uint64_t>& size) {
    if (!size.ok()) {
      op.outcome = outcome_of(size.error());
      return;
    }
    op.outcome = *size ? Outcome::kDone : Outcome::kMiss;
    op.value = place.first(size->value_or(0));
  }

  // Fills keys_ and chosen_ with the ops that take a lease, or with those that do not.
  void choose(std::span<const ReadOp> ops, bool leased) {
    keys_.clear();
    chosen_.clear();
    for (size_t i = 0; i < ops.size(); ++i) {
      if ((leases_for_all_ || ops[i].abandon) != leased) continue;
      keys_.push_back(ops[i].key);
      chosen_.push_back(i);
    }
  }

  void get_many(std::span<ReadOp> ops) {
    choose(ops, false);
    buffers_.clear();
    for (const size_t i : chosen_) buffers_.push_back(places_[i]);
    const auto sizes = client_.get_many_into(keys_, buffers_);
    for (size_t n = 0; n < sizes.size(); ++n) note(ops[chosen_[n]], buffers_[n], sizes[n]);
  }

  void read_leased(std::span<ReadOp> ops) {
    choose(ops, true);
    if (keys_.empty()) return;
    auto granted = client_.get_leased(keys_, [&](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) {
        const MutableBytes place = places_[chosen_[request.index]];
        request = {request.index, place.size(), place.data()};
      }
    });
    leases_.clear();
    for (size_t n = 0; n < granted.size(); ++n) {
      ReadOp& op = ops[chosen_[n]];
      op.outcome = granted[n].ok() ? Outcome::kMiss : outcome_of(granted[n].error());
      if (!granted[n].ok()) continue;
      if (auto& lease = *granted[n]) {
        op.outcome = Outcome::kDone;
        op.value = places_[chosen_[n]].first(lease->size() == op.size ? op.size : 0);
        op.abandon ? lease->abandon() : void(leases_.emplace_back(std::move(*lease)));
      }
    }
    client_.release_many(leases_);
  }

  Client client_;
  bool leases_for_all_;
  uint32_t copies_;
  bool warned_ = false;
  std::vector<PutItem> puts_;
  std::vector<PutValue> values_;
  std::vector<std::string_view> keys_;
  std::vector<size_t> chosen_;  // The op of each key.
  std::vector<MutableBytes> buffers_;
  std::vector<Lease> leases_;
  std::vector<MutableBytes> places_;
  std::vector<std::byte> buffer_;
};

Transport transport_named(const std::string& name) {
  if (name == "auto") return Transport::kAuto;
  if (name == "shm") return Transport::kShm;
  if (name == "tcp") return Transport::kTcp;
  give_up("transport must be auto, shm or tcp, not '{}'", printable(name));
}

}  // namespace

Client open_client(const Settings& settings) {
  if (settings.text("store") != "leasehold") give_up("this workload runs only on Leasehold");
  return must(Client::open(settings.text("address"),
                           {.transport = transport_named(settings.text("transport")),
                            .secret_file = settings.text("secret_file"),
                            .release = settings.flag("release")}));
}

std::unique_ptr<Store> open_leasehold(const Settings& settings) {
  const bool pretends = settings.count("hosts") > 0 && settings.text("transport") != "tcp";
  const std::string host = pretends ? pretend_to_be_on(settings.count("machine")) : "";
  Client client = open_client(settings);
  const std::vector<NodeTransport> nodes = must(client.transports());
  const auto shared = std::ranges::count(nodes, Transport::kShm, &NodeTransport::transport);
  if (pretends && shared != 1)
    give_up("hosts: a client on {} shares memory with {} nodes, and not one", host, shared);
  return std::make_unique<LeaseholdStore>(std::move(client), settings.flag("leases"),
                                          keeps_one_copy(settings));
}

}  // namespace leasehold::bench
