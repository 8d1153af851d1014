// The windows of writes that carry no value: removes, and the finishes of a queue's items.
#pragma once

#include "client/writes/window.h"

namespace leasehold::client {

class RemoveWindow final : public WriteWindow {
 public:
  RemoveWindow(Call& call, Keys keys, std::span<const RemoveItem> items, Results results)
      : WriteWindow(call, keys, results), items_(items) {}

 private:
  bool emit(size_t i, uint32_t id, Stream& stream) override;

  std::span<const RemoveItem> items_;
};

class FinishWindow final : public WriteWindow {
 public:
  FinishWindow(Call& call, Keys keys, std::span<const FinishItem> items, Results results)
      : WriteWindow(call, keys, results), items_(items) {}

 private:
  bool emit(size_t i, uint32_t id, Stream& stream) override;
  void on_setback(size_t i, const Reply& reply, const wire::Outcome& outcome) override;

  std::span<const FinishItem> items_;
};

}  // namespace leasehold::client
