#include "client/listing/vacancy.h"

#include "base/error.h"
#include "client/core/round.h"
#include "wire/vacancy.h"

namespace leasehold::client {
namespace {

// Asks the copy at one place of each chain. Its items are members.
class Questions final : private Conversation {
 public:
  Questions(const Routes& routes, const wire::FindVacant& request, Partitions& vacant)
      : routes_(routes), requests_(routes.endpoints.size(), request), vacant_(vacant) {}

  // False if no chain that may be vacant is so long.
  bool ask(Call& call, size_t place) {
    for (PartitionId id = 0; id < routes_.partition_count(); ++id) {
      const Partition& partition = routes_.partition(id);
      if (partition.chain.empty()) vacant_[id] = false;
      if (!vacant_[id] || place >= partition.chain.size()) continue;
      vacant_[id] = false;
      const uint16_t member = partition.chain[place].member;
      if (routes_.map.members[member].up)
        requests_[member].partitions.push_back({id, partition.term});
    }
    Round round(call, *this);
    bool asked = false;
    for (size_t member = 0; member < requests_.size(); ++member) {
      if (requests_[member].partitions.empty()) continue;
      round.add(*routes_.endpoints[member], member, first_silence_timeout(call));
      asked = true;
    }
    round.run();
    return asked;
  }

 private:
  bool emit(size_t member, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, requests_[member]);
    return true;
  }

  void on_reply(size_t /*member*/, const Reply& reply) override {
    wire::Vacant answer;
    if (reply.status != wire::Status::kOk || !wire::decode(reply.body, answer)) return;
    for (const PartitionId id : answer.partitions) {
      if (id < kAllPartitions) vacant_[id] = true;
    }
  }

  void on_failure(size_t /*member*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  const Routes& routes_;
  std::vector<wire::FindVacant> requests_;
  Partitions& vacant_;
};

}  // namespace

Duration first_silence_timeout(const Call& call) {
  return std::min<Duration>(1s, call.core().options.timeout / 4);
}

Result<Partitions> vacant_partitions(Call& call, std::string_view prefix, bool lasting) {
  const auto routes = call.core().router.routes(call);
  LH_TRY(routes);
  Partitions vacant = ~Partitions() >> (kAllPartitions - (*routes)->partition_count());
  for (size_t place = 0; Questions(**routes, {prefix, {}, lasting}, vacant).ask(call, place);)
    ++place;
  return vacant;
}

Result<> survey_occupied(Call& call, std::string_view prefix,
                         absl::FunctionRef<Result<>(std::span<const PartitionId>)> survey) {
  for (PartitionId next = 0;;) {
    const Result<Partitions> vacant = vacant_partitions(call, prefix);
    LH_TRY(vacant);
    std::vector<PartitionId> occupied;
    for (const PartitionId end = call.core().router.current()->partition_count(); next < end;
         ++next) {
      if (!(*vacant)[next]) occupied.push_back(next);
    }
    LH_TRY(survey(occupied));
    if (next == kAllPartitions) return {};
    const Result<bool> has_more = call.core().router.finds_singles(call);
    LH_TRY(has_more);
    if (!*has_more) return {};
  }
}

}  // namespace leasehold::client
