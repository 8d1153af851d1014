// The marks that a partition has, in a form that tests a key against any number of them at once.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <vector>

#include "wire/prefix_mark.h"

namespace leasehold::replication {

// The marks that a key spells out: one, a list, or none.
std::vector<wire::PrefixMark> marks_in(std::string_view key);

// Covers every key of the named item that this key belongs to, from before the term. Nothing if the
// key is not a part, a reservation, a seal or a ticket.
std::optional<wire::PrefixMark> mark_of_item(std::string_view key, Term term);

class MarkSet {
 public:
  void add(const wire::PrefixMark& mark);
  // The version of the newest mark that covers that entry, or 0.
  Version cover_of(std::string_view key, Version version) const;

 private:
  // Marks that differ only in their hash cost one hash of the key together.
  using Kind = std::tuple<Term, uint32_t, bool>;

  std::map<Kind, absl::flat_hash_set<uint64_t>, std::greater<>> hashes_;
};

}  // namespace leasehold::replication
