// A program that uses keys through the real client, and records each call in the history. How it
// treats its leases is a matter of temper. Call its methods on one of its threads or tasks.
#pragma once

#include "program.h"
#include "witness.h"

namespace leasehold::sim {

// Percentages of its leases.
struct Temper {
  size_t stalls = 0;
  size_t leaks = 0;
  size_t repeats = 0;  // Released again, later, or with a bit flipped.
  size_t renewals = 0;
};

struct Put {
  std::string key;
  size_t size = 8;
  PutOptions options;
};

class User {
 public:
  User(Fleet& fleet, int host, std::optional<Temper> temper, Duration timeout)
      : fleet_(fleet),
        world_(fleet.world),
        temper_(temper.value_or(Temper{})),
        witness_(fleet),
        program_(fleet, host, witness_, timeout, !temper) {}

  // Those that take a batch give the answer for its first key.
  Call::Answer put(std::span<const Put> puts);
  // These two do nothing while the witness could not tell their requests from others.
  Call::Answer remove(const std::string& key);
  void remove_prefix(const std::string& prefix);
  Call::Answer get(std::span<const std::string> keys);
  // It ends with the grants. The reads and the releases follow in the background.
  Call::Answer lease(std::span<const std::string> keys);
  // A lease that the client has heard of, has not released, and could have.
  bool has_leaked() const;

  Program& program() { return program_; }

 private:
  template <typename T>
  Call::Answer answer_of(const Maybe<T>& result);
  Call::Answer end(const std::string& key, Call& call, Call::Answer answer,
                   std::optional<Time> at = {});
  Call::Answer end_write(const std::string& key, Call& call, Call::Answer answer);
  std::vector<Call*> begin_gets(std::span<const std::string> keys);
  std::vector<Maybe<std::string>> get_each(Keys keys, Duration wait);
  void hold(Lease& lease, Grants::Had had);
  void release(Lease& lease, Grants::Had had);
  void check_reader(const Lease& lease);

  Fleet& fleet_;
  World& world_;
  Temper temper_;
  Witness witness_;
  Program program_;
  uint64_t values_ = 0;
};

}  // namespace leasehold::sim
