// One attempt at a batch: each item's request goes to its node, pipelined, and each item gets
// exactly one reply or one failure.
#pragma once

#include "base/error.h"
#include "client/core/drive.h"

namespace leasehold::client {

// Batches are cut to this size, which is within what a node lets one connection have waiting.
inline constexpr size_t kWindow = 1024;
// A call of so many needs no memory from the heap, whose code is cold for a thread that has slept.
inline constexpr size_t kFewKeys = 4;

struct Question;

struct Reply {
  Endpoint& endpoint;
  Stream& stream;
  wire::Status status;
  std::string_view body;
  Time now;

  Error error() const;
  template <typename Request>
  Result<wire::ReplyTo<Request>> as_reply_to() const {
    if (status != wire::Status::kOk) return error();
    return wire::reply_to<Request>(status, body);
  }
};

class Conversation {
 public:
  virtual ~Conversation() = default;
  // Queues the item's request under `id`, or some of it. False means call again for the rest.
  virtual bool emit(size_t item, uint32_t id, Stream& stream) = 0;
  // It must not wait.
  virtual void on_reply(size_t item, const Reply& reply) = 0;
  // `sent` is false only if the node cannot have seen the request.
  virtual void on_failure(size_t item, const Error& error, bool sent) = 0;

  virtual rpc::Effect effect() const = 0;
  // Whether the node waits for something before it answers.
  virtual bool parked() const { return false; }
  // Whether it may wait, though it mostly does not.
  virtual bool queues() const { return false; }
  // What makes the node let go of whatever the item's request has won it, or may yet. It is sent
  // behind that request if that is given up.
  virtual const Question* undo(size_t /*item*/) const { return nullptr; }
  // Of what follows the item's request.
  virtual uint64_t value_size(size_t /*item*/) const { return 0; }
  // Whether the item is too large to be queued whole.
  virtual bool is_upload(size_t /*item*/) const { return false; }
};

class Round {
 public:
  Round(Call& call, Conversation& conversation) : call_(call), conversation_(conversation) {}

  void add(Endpoint& endpoint, size_t item, Duration silence_timeout = kNever);
  void run();
  // The same in steps, for a caller that has other work meanwhile. end() reports the failures.
  void begin(Driver& driver, bool is_second_try = false);
  bool over() const;
  void end();
  // For a caller that cannot wait for the other nodes before it hears that one has failed.
  bool has_failures() const;
  void report_failures();
  size_t exchanges() const { return exchanges_.size(); }
  // How many items travel with the one that is being emitted.
  size_t company() const { return company_; }
  Time now() const { return now_; }  // The same.

 private:
  class Exchange final : public Flow {
   public:
    Exchange(Round& round, Endpoint& endpoint) : Flow(endpoint), round_(&round) {}
    std::optional<bool> advance(Time now) override;
    void on_reply(uint32_t number, const wire::Frame& frame, Time now) override;
    void withdraw() override;
    // A put may be refused before all of its value has been sent.
    bool finished() const override {
      return answered_ == items.size() && emitted_ == answered_ && stream->out.sent() >= queued_to;
    }
    bool sending() const override { return emitted_ < items.size(); }
    bool has_failed() const { return stream == nullptr && failure; }
    void report_failure();

    struct Item {
      uint32_t number;
      bool answered = false;
    };
    absl::InlinedVector<Item, 6> items;
    uint64_t bytes = 0;  // Of their values.

   private:
    Round* round_;
    size_t emitted_ = 0;
    size_t answered_ = 0;
    uint32_t id_ = 0;  // Of the request that is partly queued, if any.
  };

  Exchange& exchange_with(Endpoint& endpoint);

  Call& call_;
  Conversation& conversation_;
  absl::InlinedVector<Exchange, kFewKeys> exchanges_;
  size_t company_ = 0;
  Time now_{0};
};

rpc::Effect effect_of(wire::Type request);  // Of one that carries no value.

// A request that is encoded already, for callers that ask things of several types.
struct Question {
  template <typename Request>
  explicit Question(const Request& request) : type(Request::kType), body(wire::encode(request)) {}

  void emit(uint32_t id, Stream& stream) const;

  wire::Type type;
  std::string body;
};

// Gives the body of the kOk reply. `undo` is as in Conversation.
Result<std::string> ask(Call& call, Endpoint& endpoint, const Question& question,
                        const Question* undo = nullptr);
// For a request that may be repeated, and must be sent even if the call is interrupted.
void clean_up(Call& call, Endpoint& endpoint, const Question& request);

// For a reply that does not point into its frame.
template <typename Request>
Result<wire::ReplyTo<Request>> ask(Call& call, Endpoint& endpoint, const Request& request) {
  const Result<std::string> body = ask(call, endpoint, Question(request));
  LH_TRY(body);
  return wire::reply_to<Request>(wire::Status::kOk, *body);
}

}  // namespace leasehold::client
