// Every lease that any node has granted, overheard from the frames that it takes and gives. It
// feeds the history and each segment's oracle.
#pragma once

#include "history.h"
#include "lease_oracle.h"

namespace leasehold::sim {

// One process of a node.
struct Server {
  std::shared_ptr<Life> life;
  std::shared_ptr<Segment> segment;
  std::shared_ptr<LeaseOracle> leases;
  uint64_t incarnation = 0;
};

class Grants {
 public:
  using Had = decltype(KeyHistory::had)::iterator;

  struct Entry {
    Server server;
    wire::Grant grant;  // The first, if this is a renewal.
    KeyHistory* key = nullptr;
    uint64_t value = 0;  // As the bytes lay in the segment at that instant.
    Time at{0};
    bool released = false;
    bool counted = false;
    bool may_count = true;
    std::optional<Had> unread;  // Its holder is giving it back.
  };

  Grants(World& world, History& history) : world_(world), history_(history) {}

  // `requests` are all of one type. Those about leases are answered at once.
  void overhear(const Server& server, std::string_view requests, std::string_view replies);
  const Entry& under(const wire::TokenBytes& token) const { return entries_.at(token); }
  Version version_of(uint64_t value) { return last_grants_[value].version; }
  // Its holder has not read it.
  void forbid_counting(const wire::TokenBytes& token) { entries_.at(token).may_count = false; }
  // Its count has been answered, so the node that took the count has let go of the lease.
  void note_judged(const wire::TokenBytes& token, uint64_t incarnation);
  void note_unread(const wire::TokenBytes& token, Had had) { entries_.at(token).unread = had; }

 private:
  struct Granted {
    const KeyHistory* key = nullptr;
    Version version = 0;
  };

  bool stands_by_for_a_lost_key(std::string_view key) const;
  void on_grant(const Server& server, std::string_view key, wire::Grant grant);
  void on_release(const Server& server, const wire::Release& release);
  void on_count(const Server& server, const wire::Count& count);
  void add(const wire::TokenBytes& token, Entry entry);

  World& world_;
  History& history_;
  std::map<wire::TokenBytes, Entry> entries_;
  std::map<uint64_t, Granted> last_grants_;  // Of each value.
};

// The bytes that `value` names. They begin with it.
std::string bytes_of(uint64_t value, size_t size);
uint64_t value_of(std::string_view bytes);

}  // namespace leasehold::sim
