#include "client/queue/queue_items.h"

#include <numeric>

#include "base/error.h"
#include "client/internals.h"
#include "client/queue/queue_readers.h"
#include "client/queue/queue_views.h"
#include "client/writes/write.h"

namespace leasehold {

const TakenItem* TakenItem::whole() const {
  if (parts.empty()) return this;
  return parts.size() == 1 && parts[0].name == kOnlyPart ? parts.data() : nullptr;
}

uint64_t TakenItem::whole_size() const {
  uint64_t total = size;
  for (const TakenItem& part : parts) total += part.size;
  return total;
}

namespace client {
namespace {

constexpr uint64_t kAlignment = 64;

std::optional<uint64_t> step_or_none(uint64_t step) {
  return step == wire::kNoStep ? std::nullopt : std::optional(step);
}

void allocate_for(std::span<TakenItem> pieces, ItemMemory& memory) {
  uint64_t total = 0;
  for (const TakenItem& piece : pieces) total += round_up(piece.size, kAlignment);
  std::byte* next = memory.emplace_back(new (std::nothrow) std::byte[total]).get();
  if (next == nullptr) {
    std::ranges::max_element(pieces, {}, &TakenItem::size)->too_large = true;
    return;
  }
  for (TakenItem& piece : pieces)
    piece.data = std::exchange(next, next + round_up(piece.size, kAlignment));
}

std::vector<Result<bool>> remove_items(Core& core, std::span<const Finishing> items) {
  std::vector<FinishItem> keys;
  keys.reserve(items.size());
  for (const Finishing& each : items) keys.push_back({each.item->key, each.seal(), each.claim()});
  std::vector<Result<bool>> finished = write_finishes(core, keys);
  std::vector<FinishItem> parts;
  for (size_t i = 0; i < items.size(); ++i) {
    if (!finished[i].ok() || !*finished[i]) continue;
    for (const TakenItem& part : items[i].item->parts) parts.push_back({part.key, items[i].seal()});
  }
  if (!parts.empty()) write_finishes(core, parts);  // If this fails, their head removes them.
  return finished;
}

}  // namespace

TakenItem describe_item(const wire::ItemKey& key, uint64_t step, uint64_t size, bool redelivered,
                        size_t number) {
  return {.size = size,
          .step = step_or_none(key.seal ? step : key.step),
          .format = key.seal ? uint8_t{0} : key.format,
          .redelivered = redelivered,
          .number = number};
}

void add_part(TakenItem& item, std::string key, uint64_t size) {
  const wire::PartKey part = wire::PartKey::parse(key).value_or(wire::PartKey{});
  item.name = part.item;
  item.step = step_or_none(std::min(item.step.value_or(wire::kNoStep), part.step));
  item.parts.push_back({.size = size,
                        .step = step_or_none(part.step),
                        .format = part.format,
                        .number = item.number,
                        .name = std::string(part.name)});
  item.parts.back().key = std::move(key);
}

std::vector<size_t> all_indices(size_t count) {
  std::vector<size_t> all(count);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

Result<> check_index(size_t index, size_t count) {
  if (index < count) return {};
  return fail(Errc::kInvalidArgument, "a batch of {} has no item {}", count, index);
}

Error parents_batch() { return {Errc::kLeaseInvalid, "the batch belongs to the parent process"}; }

// An item's own lease ends when it is done, so a view needs a read lease.
void map_pieces(const Client& client, std::span<TakenItem> pieces,
                std::span<const Version> versions) {
  std::vector<std::string_view> keys;
  keys.reserve(pieces.size());
  for (const TakenItem& piece : pieces) keys.emplace_back(piece.key);
  std::vector<Maybe<Lease>> leases = client.lease_many(keys);
  std::vector<Lease*> unused;
  for (size_t i = 0; i < pieces.size(); ++i) {
    if (!leases[i].ok() || !*leases[i]) continue;
    Lease& lease = **leases[i];
    const bool maps = Internals::holding(lease).segment && lease.size() == pieces[i].size &&
                      (versions.empty() || lease.version() == versions[i]);
    if (!maps) {
      unused.push_back(&lease);
    } else if (Result<View> view = lease.view(); view.ok()) {
      pieces[i].data = const_cast<std::byte*>(view->bytes().data());
      pieces[i].view = *std::move(view);
    }
  }
  client.release_many(unused);
}

Result<> give_buffers(std::span<TakenItem> pieces, const ItemBuffers& buffers, ItemMemory& memory) {
  const auto is_mapped = [](const TakenItem& piece) { return piece.view.has_value(); };
  for (auto next = pieces.begin();
       (next = std::find_if_not(next, pieces.end(), is_mapped)) != pieces.end();) {
    const std::span<TakenItem> run(next, std::find_if(next, pieces.end(), is_mapped));
    buffers ? buffers(run) : allocate_for(run, memory);
    if (const auto piece = std::ranges::find_if(run, &TakenItem::too_large); piece != run.end()) {
      return fail(Errc::kInvalidArgument, "there is no memory for an item of {}",
                  format_size(piece->size));
    }
    for (const TakenItem& piece : run) {
      if (piece.data == nullptr && piece.size > 0)
        return fail(Errc::kInvalidArgument, "no buffer was given for {}", format_size(piece.size));
    }
    next += std::ssize(run);
  }
  return {};
}

Result<> check_end(std::span<const TakenItem> items, const Additions& add, size_t count,
                   bool goes_on) {
  if (add.parts.empty())
    return goes_on ? Error{Errc::kInvalidArgument, "there is no part to add"} : Result<>();
  if (!items.empty() && !wire::is_ticket(items[0].key))
    return Error{Errc::kInvalidArgument, "parts can be added only in a queue with readers"};
  return check_additions(add, count);
}

std::vector<Result<bool>> finish_items(Core& core, std::span<const Finishing> items,
                                       const Additions& add, std::span<const size_t> places,
                                       bool goes_on) {
  for (const Finishing& each : items) {
    if (const Result<> sound = check_watched_views(each.lease); !sound.ok())
      return std::vector<Result<bool>>(items.size(), sound.error());
  }
  using enum wire::Addition::Kind;
  std::vector<Result<bool>> finished =
      wire::is_ticket(items[0].item->key)
          ? end_turns(core, items, goes_on ? kGoesOn : kDone, add, places)
          : remove_items(core, items);
  for (size_t i = 0; i < items.size(); ++i) {
    if (finished[i].ok()) stop_watching_views(items[i].lease);
  }
  return finished;
}

}  // namespace client
}  // namespace leasehold
