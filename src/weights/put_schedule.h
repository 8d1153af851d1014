// Decides which of a stream's values to put next, and under which of its keys. A few are on their
// way at a time, in order. One that is held up is put under a spare key too, and so on other nodes,
// and later ones go round those that held it up. All go round nodes that are full, and a
// value waits for room only if it has nowhere else to go. No I/O.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <vector>

#include "client/placement/avoided.h"

namespace leasehold::weights {

class PutSchedule {
 public:
  // Room may never come at some nodes, so a value's wait for it is spent in turns at several.
  static constexpr uint8_t kTurns = 4;

  struct Put {
    size_t item = 0;
    uint8_t spare = 0;
    uint8_t turns = 0;  // For which it waits.

    bool operator==(const Put&) const = default;
  };
  // Gives the nodes that hold the put's key.
  using ChainOf = std::function<client::NodeSet(Put)>;

  PutSchedule(size_t items, ChainOf chain_of, client::Avoided& avoided)
      : chain_of_(std::move(chain_of)), avoided_(avoided), items_(items), left_(items) {}

  // Each put that this gives must end in one of the next three calls.
  std::optional<Put> begin_next(Time now);
  void note_stored(Put put, Time now);
  // With `try_again`, another key is used if there is one. False if the item is now given up.
  bool note_failed(Put put, bool try_again);
  bool note_full(Put put);

  size_t left() const { return left_; }
  bool is_stored(size_t item) const { return items_[item].stored_under.has_value(); }
  // Once none is left, the number of the key that each item was first stored under.
  std::vector<uint8_t> spares() const;

 private:
  struct Item {
    uint64_t tried = 0;  // A bit for each of its keys.
    uint8_t turns_waited = 0;
    std::optional<uint8_t> stored_under;
  };
  struct Choice {
    Put put;
    client::NodeSet chain;
    Time avoided_until = kNever;
  };
  struct Attempt {
    Put put;
    client::NodeSet chain;
    Time begun{0};
    int looks = 0;  // For better nodes.
    bool hedged = false;
  };

  std::optional<Choice> choose_key(size_t item, Time now) const;
  std::optional<Choice> choose_wait(size_t item) const;
  bool is_on_its_way(size_t item) const;
  Put begin(const Choice& choice, Time now);
  Attempt end(Put put);

  ChainOf chain_of_;
  client::Avoided& avoided_;
  std::vector<Item> items_;
  size_t left_;
  size_t next_ = 0;
  std::vector<Attempt> attempts_;
  std::vector<Choice> refused_;  // With a key that each could go under when it was refused.
  Duration usual_ = 200ms;
  absl::flat_hash_set<client::NodeSet> full_;  // Chains whose last put found no room.
};

}  // namespace leasehold::weights
