#include "client/task_writes.h"

#include <algorithm>

namespace leasehold::client {

TaskWrites::Listed::Listed(TaskWrites& writes, std::span<const PutItem> items) : writes_(writes) {
  if (writer_ == nullptr || items.empty()) return;
  items_ = items;
  const Lock lock(writes_.mutex_);
  for (const PutItem& item : items_) writes_.by_key_[std::string(item.key)].insert(writer_);
  writes_.empty_ = false;
}

TaskWrites::Listed::~Listed() {
  if (items_.empty()) return;
  const Lock lock(writes_.mutex_);
  for (const PutItem& item : items_) {
    const auto found = writes_.by_key_.find(std::string(item.key));
    if (found == writes_.by_key_.end()) continue;
    found->second.erase(writer_);
    if (found->second.empty()) writes_.by_key_.erase(found);
  }
  writes_.empty_ = writes_.by_key_.empty();
}

void TaskWrites::await_interrupted(std::span<const PutItem> items) const {
  await([&](const ByKey& by_key) {
    return std::ranges::any_of(items, [&](const PutItem& item) {
      const auto found = by_key.find(std::string(item.key));
      return found != by_key.end() && std::ranges::any_of(found->second, rpc::is_cancelled);
    });
  });
}

void TaskWrites::await_interrupted(std::string_view prefix) const {
  await([&](const ByKey& by_key) {
    return std::ranges::any_of(by_key, [&](const auto& each) {
      return each.first.starts_with(prefix) && std::ranges::any_of(each.second, rpc::is_cancelled);
    });
  });
}

// Two interrupted calls would wait for each other.
void TaskWrites::await(absl::FunctionRef<bool(const ByKey&)> has_interrupted) const {
  while (!empty_ && !rpc::is_cancelled()) {
    if (const Lock lock(mutex_); !has_interrupted(by_key_)) return;
    rpc::sleep(1ms);
  }
}

}  // namespace leasehold::client
