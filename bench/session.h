// One process's connection to the store. Every byte read through it is checked, and every wrong or
// failed answer is counted.
#pragma once

#include <absl/functional/function_ref.h>

#include "bench/crew.h"
#include "bench/objects.h"
#include "bench/store.h"

namespace leasehold::bench {

// The stretch of a run that is measured.
struct Window {
  Time begin{};
  Time end = kNever;
  bool holds(Time time) const { return time >= begin && time < end; }
};

// Consecutive objects that were acknowledged together.
struct Stored {
  static constexpr size_t kMostKeyBytes = 32 << 10;

  ObjectId first = 0;
  uint64_t count = 0;
  Time time{};
  std::string_view keys;  // If the store named them, each key with a NUL after it.
};
using OnStored = absl::FunctionRef<void(const Stored&)>;

class Session {
 public:
  // Returns once the store has answered. With the setting `by_reference`, the store names its puts.
  Session(const Settings& settings, const Objects& objects, Tally& tally);

  void add_put(ObjectId id, const PutOptions& options = {}, uint64_t edition = 0);
  // Puts what was added, and retries refusals until `patience`. Calls `stored` as puts are
  // acknowledged. Returns how many were still refused in the end.
  size_t put(Time patience, OnStored stored);
  // Puts what was added. A refusal that lasts is an error.
  void put_all();

  // `key` is needed only if the store named the object.
  ReadOp& add_read(ObjectId id, std::string_view key = {});
  // Reads and checks what was added. The result is valid until the next add_read().
  std::span<const ReadOp> read();
  // When the last read's bytes were all here, before they were checked.
  Time arrival() const { return arrival_; }

 private:
  // Reports the first `count` puts that are done, and moves those that were refused to the front.
  // Gives their number.
  size_t sort_out(size_t count, Time now, OnStored stored);

  std::unique_ptr<Store> store_;
  std::optional<std::string> under_;  // The prefix under which the store names objects.
  const Objects& objects_;
  uint64_t& operations_;
  uint64_t& objects_put_;  // In the whole run, as costs are.
  uint64_t& bytes_put_;
  uint64_t& refusals_;
  uint64_t& wrong_;
  uint64_t& failed_;
  Time arrival_{};
  // The ops outnumber the ids in use, so that their keys' memory is reused.
  std::vector<PutOp> puts_;
  std::vector<std::pair<ObjectId, Objects::Tag>> put_ids_;
  std::string named_;
  std::vector<ReadOp> reads_;
  std::vector<ObjectId> read_ids_;
};

}  // namespace leasehold::bench
