// A client that keeps the retry rules of src/client, and records each call in the history. It reads
// through the production reader's check. How it treats its leases is a matter of temper.
#pragma once

#include "caller.h"

namespace leasehold::sim {

// Percentages of its leases.
struct Temper {
  size_t stalls = 0;
  size_t leaks = 0;
  size_t repeats = 0;  // Released again, later, or with a bit flipped.
  size_t renewals = 0;
};

struct Put {
  size_t size = 8;
  Retention retention;
  bool if_absent = false;
  Duration wait{0};
};

class Client {
 public:
  Client(Fleet& fleet, int host, Temper temper, Duration timeout)
      : fleet_(fleet),
        world_(fleet.world),
        host_(host),
        temper_(temper),
        timeout_(timeout),
        caller_(fleet, host) {}

  Task<Call> put(std::string key, Put put);
  Task<Call> remove(std::string key);
  Task<> remove_prefix(std::string prefix);
  // It ends with the grant. The read and the release follow in the background.
  Task<Call> get(std::string key);
  // What each in-sync copy holds: a version, or 0 for nothing. Empty unless all of them answer.
  Task<std::vector<Version>> survey(std::string key);
  bool idle() const { return holdings_.finished(); }

 private:
  Call& begin(const std::string& key, Call::Kind kind);
  Call end(const std::string& key, Call& call, Call::Answer answer);
  Task<> pause(int& pauses);
  const leasehold::Partition* partition_of_key(const std::string& key) const;

  uint64_t next_write_id() { return uint64_t{1'000'000} * host_ + ++writes_; }
  // With no value, it is a remove.
  Task<Call> write(Call& call, std::string key, wire::Put write, std::string value, Duration wait);
  Task<Reply> attempt(wire::Put& write, Version& least_floor, const std::string& value);
  Task<> reserve(const wire::Put& write, Time until);

  Task<bool> clear(PartitionId id, const std::string& prefix, Time began);
  void remove_unseen(PartitionId id, const std::string& prefix, Time began);
  Task<std::optional<wire::Survey>> ask_chain(wire::List request);
  Task<bool> write_mark(const std::string& key);

  Task<Call::Answer> look_up(const std::string& key, Call& call, Version& waited_for);
  Task<> hold(std::string key, size_t node, Reply reply, Time asked);
  bool read(const wire::Grant& grant, const Server& server, Time deadline);

  Fleet& fleet_;
  World& world_;
  int host_;
  Temper temper_;
  Duration timeout_;
  Caller caller_;
  Tasks holdings_;
  uint64_t writes_ = 0;
};

}  // namespace leasehold::sim
