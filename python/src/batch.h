// What is under leasehold.Batch and leasehold.Share, which are in leasehold/_batch.py.
#pragma once

#include <map>

#include "arguments.h"
#include "client.h"

namespace leasehold::python {

// It points into `value`.
QueueItem to_item(const Value& value, nb::handle format);

class PyItems {
 public:
  virtual ~PyItems() = default;
  virtual std::span<const TakenItem> items() const = 0;
  virtual Result<Share> share(std::span<const size_t> indices) const = 0;
  virtual std::vector<Result<bool>> end(std::span<const size_t> indices, const Additions& add,
                                        bool goes_on) = 0;
};

// A take that is cancelled or interrupted drops this before its caller has seen it.
struct PyBatch final : PyItems {
  explicit PyBatch(Batch taken) : batch(std::move(taken)) {}
  PyBatch(PyBatch&&) = default;
  PyBatch& operator=(PyBatch&&) = delete;
  ~PyBatch() override;

  std::span<const TakenItem> items() const override { return batch.items(); }
  Result<Share> share(std::span<const size_t> indices) const override {
    return batch.share(indices);
  }
  std::vector<Result<bool>> end(std::span<const size_t> indices, const Additions& add,
                                bool goes_on) override {
    return goes_on ? batch.hand_back(indices, add) : batch.done(indices, add);
  }
  void hand_back(bool failed) { failed ? batch.hand_back_failed() : batch.hand_back(); }

  Batch batch;
  nb::object scope;  // Of the aio.call whose function took it.
  bool seen = false;
  bool read = false;  // Its caller has asked for the values.
};

struct PyShare final : PyItems {
  explicit PyShare(Share given) : shared(std::move(given)) {}

  std::span<const TakenItem> items() const override { return shared.items(); }
  Result<Share> share(std::span<const size_t> indices) const override {
    return shared.share(indices);
  }
  std::vector<Result<bool>> end(std::span<const size_t> indices, const Additions& add,
                                bool goes_on) override {
    return goes_on ? shared.hand_back(indices, add) : shared.done(indices, add);
  }

  Share shared;
};

// The objects that items are read into. One of any format but 0 is what allocate(size) gives.
class ItemDestinations {
 public:
  explicit ItemDestinations(nb::handle allocate) : allocate_(nb::borrow(allocate)) {}

  // Unless it `may_raise`, an Exception only leaves that piece and the rest with no buffer.
  void give(std::span<TakenItem> pieces, bool may_raise);
  // For each, a (buffer, format) pair, or a dict of those of its parts.
  nb::object of(std::span<const TakenItem> items);

 private:
  Destination& destination(const TakenItem& piece);
  nb::object pair_of(const TakenItem& piece);

  nb::object allocate_;
  std::vector<Destination> values_;
  std::map<std::pair<size_t, std::string>, Destination> parts_;
};

void bind_batches(nb::module_& module, ClientClass& client);

}  // namespace leasehold::python
