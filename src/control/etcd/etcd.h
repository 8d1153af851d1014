// What the control logic asks of the outside world. Each callback runs exactly once, later, on the
// thread that drives the Controller, unless that is destroyed first. An error leaves the outcome
// unknown: the request may have taken effect, or may yet.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "control/membership/lifeline.h"
#include "leasehold/result.h"
#include "leasehold/types.h"
#include "wire/partition_map.h"

namespace leasehold::control {

template <typename T = std::monostate>
using Callback = std::function<void(Result<T>)>;

using Revision = int64_t;
using LeaseId = int64_t;

// The keys from `first` up to but not including `end`, or just `first` if `end` is empty.
struct KeyRange {
  std::string first;
  std::string end;
};

inline KeyRange with_prefix(const std::string& prefix) {
  KeyRange range{prefix, prefix};
  ++range.end.back();
  return range;
}

struct Entry {
  std::string key;
  std::string value;
  LeaseId lease = 0;
  Revision revision = 0;  // Of its last change. 0 stands for an absent key.
};

// Linearizable. If every guard's key is at that guard's revision, it erases, writes, then reads.
struct Transaction {
  std::vector<Entry> guards;
  std::vector<KeyRange> erases;
  std::vector<Entry> writes;
  std::vector<KeyRange> reads;
};

struct Outcome {
  bool applied = false;
  Revision revision = 0;
  std::vector<std::vector<Entry>> reads;  // If applied, one list for each range, in key order.
  uint64_t etcd = 0;  // Its cluster id. One that is restored from a snapshot usually has another.
  uint32_t etcd_members = 0;  // 0 if that is not known.
};

struct Search {
  bool found = false;
  bool complete = false;  // Every URL answered.
};

// The errors kUnauthorized and kInvalidArgument mean that the node is set up wrongly.
class Etcd {
 public:
  virtual ~Etcd() = default;

  virtual void grant(Duration ttl, Callback<LeaseId> done) = 0;
  // False if the lease has ended.
  virtual void keep_alive(LeaseId lease, Callback<bool> done) = 0;
  virtual void transact(Transaction transaction, Callback<Outcome> done) = 0;
  // The URLs may not all lead to one etcd. This reads `key` at each, and turns to one whose value
  // suits. Failing that, it turns to the first etcd that answers, so that all nodes meet there.
  using Suits = std::function<bool(const std::string& value, uint64_t etcd, uint32_t etcd_members)>;
  virtual void search(std::string key, Suits suits, Callback<Search> done) = 0;
  // Replaces the previous watch. It is only a hint: calls of `changed` may be lost or needless.
  virtual void watch(KeyRange range, std::function<void()> changed) = 0;
};

class Peers {
 public:
  virtual ~Peers() = default;

  // Delivers `json` to Controller::handle in that very process, and fails after kPeerTimeout. If
  // someone else is at its address, the error is wire::another_is_there().
  virtual void call(const Member& member, std::string json, Callback<std::string> done) = 0;
  // The same, but at neither end does it wait behind other calls, or behind clients' bytes.
  virtual void call_for_health(const Member& member, std::string json, Callback<std::string> done) {
    call(member, std::move(json), std::move(done));
  }
  // The same, but `done` may run whenever Controller::pulse may.
  virtual void call_sponsor(const Member& member, std::string json, Callback<std::string> done) {
    call_for_health(member, std::move(json), std::move(done));
  }
  // Gives null if the way to that member allows of no lifeline.
  virtual void tie(const Member& member, Callback<std::shared_ptr<Lifeline>> done) = 0;
};

}  // namespace leasehold::control
