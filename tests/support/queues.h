// Shorthand for tests of work queues.
#pragma once

#include "client/internals.h"
#include "client/writes/write.h"
#include "support/fixture.h"

namespace leasehold::support {

using Texts = std::vector<std::string>;

inline Texts numbered_texts(std::string_view prefix, size_t count) {
  Texts texts;
  while (texts.size() < count) texts.push_back(numbered(prefix, texts.size()));
  return texts;
}

inline void put_all(const Queue& queue, const Texts& values, std::optional<uint64_t> step = {}) {
  std::vector<QueueItem> items;
  for (const std::string& value : values) items.push_back({as_bytes(value), step});
  for (Result<>& result : queue.put_many(items)) must(std::move(result));
}

inline Texts values_of(const Batch& batch) {
  Texts values;
  for (const TakenItem& item : batch.items()) values.emplace_back(as_text(item.value()));
  return values;
}

// The values for which this done() is the one that succeeds.
inline Texts finish(Batch& batch) {
  Texts finished;
  const std::vector<Result<bool>> results = batch.done();
  for (size_t i = 0; i < results.size(); ++i) {
    if (must(results[i])) finished.emplace_back(as_text(batch.items()[i].value()));
  }
  return finished;
}

inline Batch take_exactly(const Queue& queue, size_t count) {
  Batch batch = must(queue.take(count, {.wait = kPatience, .at_least = count}));
  EXPECT_EQ(batch.items().size(), count);
  return batch;
}

inline Texts sorted(Texts texts) {
  std::sort(texts.begin(), texts.end());
  return texts;
}

// A plain put would refuse it.
inline void put_under_a_queues_key(const Client& client, std::string_view key,
                                   std::string_view value) {
  const PutItem item{key, as_bytes(value), {{.keep = true}}};
  must(client::write_puts(*client::Internals::core(client), {&item, 1})[0]);
}

}  // namespace leasehold::support
