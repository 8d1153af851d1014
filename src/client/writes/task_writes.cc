#include "client/writes/task_writes.h"

#include <algorithm>

#include "base/key.h"

namespace leasehold::client {

TaskWrites::Listed::Listed(TaskWrites& writes, Keys keys) : writes_(writes) {
  if (writer_ == nullptr || keys.empty()) return;
  keys_ = keys;
  const Lock lock(writes_.mutex_);
  for (const std::string_view key : keys_) writes_.by_key_[hash_key(key)].push_back({key, writer_});
  writes_.empty_ = false;
}

TaskWrites::Listed::~Listed() {
  if (keys_.empty()) return;
  const Lock lock(writes_.mutex_);
  for (const std::string_view key : keys_) {
    const auto found = writes_.by_key_.find(hash_key(key));
    const auto is_own = [&](const Write& each) {
      return each.writer == writer_ && each.key.data() == key.data();
    };
    found->second.erase(std::ranges::find_if(found->second, is_own));
    if (found->second.empty()) writes_.by_key_.erase(found);
  }
  writes_.empty_ = writes_.by_key_.empty();
}

void TaskWrites::await_interrupted(Keys keys) const {
  await([&](const ByKey& by_key) {
    return std::ranges::any_of(keys, [&](const std::string_view key) {
      const auto found = by_key.find(hash_key(key));
      return found != by_key.end() &&
             std::ranges::any_of(found->second, rpc::is_cancelled, &Write::writer);
    });
  });
}

void TaskWrites::await_interrupted(std::string_view prefix) const {
  await([&](const ByKey& by_key) {
    return std::ranges::any_of(by_key, [&](const auto& each) {
      return std::ranges::any_of(each.second, [&](const Write& write) {
        return write.key.starts_with(prefix) && rpc::is_cancelled(write.writer);
      });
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
