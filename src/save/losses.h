// Tells whether the nodes have lost data of a prefix, through all its copies, since some instant.
#pragma once

#include "client/core/core.h"

namespace leasehold::save {

class Losses {
 public:
  static Result<Losses> so_far(client::Core& core, std::string_view prefix, Duration patience = 0s);
  // Gives kUnavailable if there has been one since.
  Result<> check_none_since(client::Core& core, Duration patience = 0s) const;

  // Stands for these nodes, and changes with each loss of any prefix. Saves and segments store it.
  uint64_t era() const { return era_of_all_copies() + lost_singles_; }
  // Whether `era` is one of these nodes', and the prefix has lost nothing since.
  bool are_none_since(uint64_t era) const;
  bool has_lost_partitions() const { return lost_partitions_ > 0; }

 private:
  uint64_t era_of_all_copies() const;

  std::string prefix_;
  uint64_t cluster_ = 0;
  NodeId lone_node_ = 0;  // One that starts empty has a new id.
  uint64_t lost_partitions_ = 0;
  uint64_t lost_singles_ = 0;
  bool may_have_singles_ = false;  // If not, their loss is none of this prefix's.
};

}  // namespace leasehold::save
