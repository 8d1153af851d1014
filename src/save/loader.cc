#include "save/loader.h"

#include <numeric>

#include "base/error.h"
#include "client/core/round.h"
#include "client/reads/lookup.h"
#include "client/writes/write.h"
#include "save/queues.h"

namespace leasehold::save {
namespace {

// Larger values are in memory one at a time.
constexpr uint64_t kLargestAtOnce = kBufferSize;

struct Batch {
  std::span<const Entry* const> entries;
  uint64_t bytes = 0;
};

std::vector<Batch> batches_of(std::span<const Entry* const> entries) {
  std::vector<Batch> batches;
  for (const Entry* const& entry : entries) {
    if (batches.empty() || batches.back().entries.size() == client::kWindow ||
        batches.back().bytes + entry->size > kBufferSize ||
        must_follow(*batches.back().entries.back(), *entry))
      batches.push_back({{&entry, size_t{0}}});
    Batch& last = batches.back();
    last = {{last.entries.data(), last.entries.size() + 1}, last.bytes + entry->size};
  }
  return batches;
}

std::vector<const Entry*> pointers_to(std::span<const Entry> entries) {
  std::vector<const Entry*> pointers(entries.size());
  std::iota(pointers.begin(), pointers.end(), entries.data());
  return pointers;
}

// Whether a repeat of that failed put could give a value more readers than it has reads. An item
// leaves a receipt, which shuts out a repeat.
bool may_have_been_read(client::Core& core, const PutItem& put) {
  return put.options.retention.reads > 0 && !wire::ItemKey::parse(put.key) &&
         !core.part<client::AbandonedWrites>().writes_of(put.key).empty();
}

// Nothing tells a value that was consumed from one that never came.
Result<> check_all_present(client::Core& core, Keys keys) {
  if (keys.empty()) return {};
  std::vector<client::Found> found(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) found[i].index = i;
  client::Call call(core, kLoadsPatience);
  client::look_up(call, keys, found, client::Want::kPresence);
  for (const client::Found& each : found) {
    if (each.error) return *each.error;
    if (each.present) continue;
    return fail(Errc::kUnavailable,
                "after a fault, the nodes cannot tell whether '{}' was stored and then consumed",
                printable(keys[each.index]));
  }
  return {};
}

}  // namespace

Result<std::vector<Version>> put_all(client::Core& core, client::PrefixLock& lock,
                                     std::vector<PutItem> puts,
                                     std::vector<wire::Deliveries> deliveries) {
  deliveries.resize(puts.size());
  std::vector<Version> versions(puts.size());
  std::vector<size_t> numbers(puts.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  for (client::Call call(core, kLoadsPatience);;) {
    const auto results = lock.put(puts, deliveries);
    size_t left = 0;
    std::vector<std::string_view> unrepeatable;
    for (size_t i = 0; i < results.size(); ++i) {
      if (results[i].ok()) {
        versions[numbers[i]] = results[i]->value_or(0);
        continue;
      }
      if (results[i].error().code != Errc::kUnavailable) return results[i].error();
      if (may_have_been_read(core, puts[i])) {
        unrepeatable.push_back(puts[i].key);
        continue;
      }
      call.note(results[i].error());
      puts[left] = puts[i];
      deliveries[left] = deliveries[i];
      numbers[left++] = numbers[i];
    }
    LH_TRY(check_all_present(core, unrepeatable));
    if (left == 0) return versions;
    puts.resize(left);
    LH_TRY(call.pause());
  }
}

Result<> Loader::for_each_batch(Run entries, bool items_in_order, Use use) {
  const std::vector<Batch> batches = batches_of(entries);
  std::vector<std::atomic<bool>> used(batches.size());
  std::atomic<size_t> begun{0};
  Workers workers(core_, [&] { report_(done_); });
  return workers.run([&]() -> Result<> {
    size_t first_unused = 0;
    const auto await_turn = [&](size_t number) {
      while (first_unused < number && workers.going())
        used[first_unused] ? void(++first_unused) : rpc::sleep(100us);
      return workers.going();
    };
    std::string buffer;
    for (size_t number = 0; workers.going() && (number = begun++) < batches.size();) {
      const auto& [batch, bytes] = batches[number];
      if (bytes > kLargestAtOnce && !await_turn(number)) break;
      LH_TRY(file_.read(batch, buffer));
      if (items_in_order && is_queued(*batch.back()) && !await_turn(number)) break;
      LH_TRY(use(batch, as_bytes(buffer)));
      if (bytes > kLargestAtOnce) std::string().swap(buffer);
      done_ += bytes;
      used[number] = true;
    }
    return {};
  });
}

Result<> Loader::check(const Entries& entries) {
  std::vector<const Entry*> in_order = pointers_to(entries);
  std::ranges::sort(in_order, {}, &Entry::offset);
  return for_each_batch(in_order, false, [](Run, Bytes) { return Result<>(); });
}

Result<> Loader::store(std::span<const Entry> entries, client::PrefixLock& lock, PromisedRoom& room,
                       RedoneItems& redone) {
  if (began_ == Time(0)) began_ = boot_time();
  return for_each_batch(pointers_to(entries), true, [&](Run batch, Bytes values) -> Result<> {
    LH_TRY(lock.check());
    LH_TRY(store_batch(batch, values, lock, redone));
    room.note_stored(batch);
    return {};
  });
}

// Readers may still hold the room of what the load has removed, or a node that had some be away.
PutItem Loader::put_of(const Entry& entry, Bytes value) const {
  PutOptions options{entry.retention, !overwrites_ || is_queued(entry),
                     core_.options.timeout + kLoadsPatience};
  if (Duration& ttl = options.retention.ttl; ttl > 0s)
    ttl = std::clamp<Duration>(ttl - (boot_time() - began_), 1ns, ttl);
  return {entry.key, value, options};
}

Result<> Loader::store_batch(Run batch, Bytes values, client::PrefixLock& lock,
                             RedoneItems& redone) const {
  std::vector<PutItem> puts;
  std::vector<wire::Deliveries> deliveries;
  std::vector<const Entry*> entries;
  for (const Entry* entry : batch) {
    const Bytes value = std::exchange(values, values.subspan(entry->size)).first(entry->size);
    if (is_made_anew(*entry) || redone.is_outdated(*entry)) continue;
    puts.push_back(put_of(*entries.emplace_back(entry), value));
    deliveries.push_back(entry->deliveries);
  }
  const Result<std::vector<Version>> versions = put_all(core_, lock, puts, std::move(deliveries));
  LH_TRY(versions);
  for (size_t i = 0; i < puts.size(); ++i) {
    if ((*versions)[i] == 0) LH_TRY(redone.note_found(*entries[i], puts[i].data));
  }
  confirm_items(core_, entries, *versions, narrow_queues_);
  return {};
}

Result<Version> Loader::store(const Entry& entry, std::string_view value,
                              client::PrefixLock& lock) const {
  PutItem put = put_of(entry, as_bytes(value));
  put.options.if_absent = false;  // Else a repeat would not give the version.
  const Result<std::vector<Version>> versions = put_all(core_, lock, {put});
  LH_TRY(versions);
  return versions->front();
}

}  // namespace leasehold::save
