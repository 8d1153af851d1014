// Carries the keys that this machine's writers have stored to readers on other machines, by UDP.
//
// An offer goes to a machine drawn at random, and is repeated until that machine takes or declines
// it. Only a declined one is drawn for again, so no object has two readers. What nobody took is
// counted. A machine that does not answer is not drawn, and holds up no other.
#pragma once

#include <netinet/in.h>

#include <random>

#include "bench/session.h"

namespace leasehold::bench {

// What the writers and the courier of one machine share. It is made before they fork.
class Outbox {
 public:
  Outbox();
  void post(const Stored& stored) const;
  // The posts that no machine has taken, less those that wait for a silent one.
  size_t backlog() const { return counts_->posted - counts_->settled; }

 private:
  friend class Courier;
  struct Counts {
    std::atomic<uint64_t> posted;
    std::atomic<uint64_t> settled;
  };

  Fd writers_end_;
  Fd couriers_end_;
  Shared<Counts> counts_;
};

class Courier {
 public:
  // Gives the objects to one of this machine's readers. False declines them.
  using Deliver = absl::FunctionRef<bool(const Stored&)>;

  // Follows the settings `couriers` and `machine`.
  Courier(const Settings& settings, const Outbox& outbox, Tally& tally);

  // Returns once the writers of this machine, and of every other that answers, have finished.
  void run(absl::FunctionRef<bool()> writers_done, Deliver deliver);

 private:
  enum class Kind : uint8_t { kHello, kWelcome, kOffer, kTaken, kDeclined };
  struct Header;
  struct Machine {
    sockaddr_in address{};
    Time asked = kNever;  // When the first question since its last datagram was sent.
    bool heard = false;
    bool finished = false;
    std::map<uint64_t, Kind> answers;  // To each of its offers, in case that is repeated.
  };
  struct Parcel {
    enum class State : uint8_t { kWaiting, kOffered, kUnanswered };
    Stored stored;  // Without its keys.
    std::string keys;
    State state = State::kWaiting;
    size_t machine = 0;
    Time due{};  // When it is next sent.
  };

  void collect();
  void receive(Deliver deliver);
  void answer(const Header& offer, std::string_view keys, Deliver deliver);
  void note_answer(const Header& answer);
  void send_parcels(Time now);
  void greet(Time now);
  void send(size_t machine, Header header, std::string_view keys = {});
  std::optional<size_t> draw(Time now);
  bool others_finished(Time now) const;

  const Outbox& outbox_;
  Tally& tally_;
  uint64_t run_;  // Tells this run's datagrams from an earlier one's.
  size_t own_;
  std::vector<Machine> machines_;
  Fd socket_;
  std::map<uint64_t, Parcel> parcels_;  // By the number of their present offer.
  uint64_t offers_ = 0;
  bool finished_ = false;
  std::mt19937_64 random_;
  std::string buffer_;
};

}  // namespace leasehold::bench
