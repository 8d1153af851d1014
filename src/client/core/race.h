// A round whose items can each be answered by several nodes. While an item's node is silent, or
// once it has failed, the next is asked too. The earlier request stays in force, so a second try
// never makes an answer later.
//
// Invariant: the first answer settles an item. Whatever comes for it afterwards is dropped, and
// released if it is a grant.
#pragma once

#include <list>

#include "client/core/round.h"

namespace leasehold::client {

// As a Conversation, it hears of each item's first try. That may fail before a later one answers.
class Contest : public Conversation {
 public:
  // For the item's next try, or null.
  virtual Endpoint* next_node(size_t item) = 0;
  virtual void emit_again(size_t item, uint32_t id, Stream& stream) = 0;
  // Says whether the reply to a later try is an answer. It must not wait.
  virtual bool accept(size_t item, const Reply& reply) = 0;
  // Another node has answered for all that was asked there. It may queue a request with no reply.
  virtual void on_overtaken(Stream& /*stream*/) {}
};

class Race final : private Conversation {
 public:
  Race(Call& call, Contest& contest) : call_(call), contest_(contest) {}

  // The timeout holds for each of the item's tries.
  void add(Endpoint& node, size_t item, Duration silence_timeout);
  // Returns when each item has been answered, or has run out of nodes.
  void run();
  size_t company() const { return first_.company(); }  // Of a first try. See Round.

 private:
  struct Entry {
    size_t item;
    Endpoint* first;
    Endpoint* last;  // To have been asked. Null once there is no other.
    Duration silence_timeout;
    int awaited = 1;
    bool is_open = true;
  };

  // What a run says of the cluster's pace. A node that has failed, or is known to be slow, says
  // nothing.
  enum class Lesson : uint8_t { kPrompt, kLate, kFailed };

  void pursue(Driver& driver, Duration patience);
  void teach(Duration patience, Time began, Time ended) const;
  bool is_over();
  // Gives when more may be due.
  Time try_others(Driver& driver, Duration patience);
  void close(Entry& entry);
  void note_no_answer(Entry& entry);
  void drop(const Reply& reply);

  // Tries are numbered by their entries, and then by their places in `later_tries_`.
  bool is_first(size_t number) const { return number < entries_.size(); }
  Entry& entry_of(size_t number) {
    return entries_[is_first(number) ? number : later_tries_[number - entries_.size()]];
  }
  bool emit(size_t number, uint32_t id, Stream& stream) override;
  void on_reply(size_t number, const Reply& reply) override;
  void on_failure(size_t number, const Error& error, bool sent) override;
  rpc::Effect effect() const override { return contest_.effect(); }

  Call& call_;
  Contest& contest_;
  absl::InlinedVector<Entry, 4> entries_;
  std::vector<size_t> later_tries_;
  Round first_{call_, *this};
  std::list<Round> later_;
  size_t open_ = 0;
  bool next_is_due_ = false;  // Some open entry awaits nothing.
  Lesson lesson_ = Lesson::kPrompt;
};

}  // namespace leasehold::client
