#include "queue/progress.h"

#include <absl/container/flat_hash_map.h>

namespace leasehold::queue {
namespace {

// By each addition's id, whether it counts.
absl::flat_hash_map<uint64_t, bool> whole_additions(const Assembly& item) {
  absl::flat_hash_map<uint64_t, uint32_t> stored;
  for (const auto& [name, part] : item.parts) {
    if (part.addition) ++stored[part.addition.id];
  }
  absl::flat_hash_map<uint64_t, bool> whole;
  for (const auto& [name, part] : item.parts) {
    if (part.addition.is_last()) whole[part.addition.id] = stored[part.addition.id] >= part.wanted;
  }
  return whole;
}

Progress progress_of(const Assembly& item) {
  Progress progress;
  for (const std::string_view name : wire::split_readers(item.readers))
    progress.readers.push_back({name});
  absl::flat_hash_map<uint64_t, bool> whole = whole_additions(item);
  for (const auto& [name, part] : item.parts) {
    const wire::Addition& addition = part.addition;
    if (addition && (!whole[addition.id] || addition.reader >= progress.readers.size())) {
      progress.staged.push_back(&part);
      continue;
    }
    if (!name.empty()) {  // A merge can bring back an attempt that had failed.
      const Assembly::Part*& newest = progress.parts[name];
      if (newest == nullptr || newest->version < part.version) newest = &part;
    }
    if (!addition.is_last()) continue;
    progress.lasts.push_back(&part);
    Progress::Reader& reader = progress.readers[addition.reader];
    addition.kind == wire::Addition::Kind::kGoesOn ? void(++reader.round)
                                                   : void(reader.end = &part);
  }
  return progress;
}

}  // namespace

const Progress& Progress::of(const Assembly& item) {
  if (!item.progress) item.progress = std::make_shared<const Progress>(progress_of(item));
  return *item.progress;
}

std::optional<uint8_t> Progress::turn_of(const Assembly::Ticket& ticket) const {
  const auto reader = std::ranges::find(readers, ticket.reader, &Reader::name);
  if (reader == readers.end() || reader->end != nullptr || reader->round != ticket.round)
    return std::nullopt;
  return reader - readers.begin();
}

const Assembly::Ticket* ticket_with(const Assembly& item, Version version) {
  const auto ticket = std::ranges::find(item.tickets, version, &Assembly::Ticket::version);
  return ticket == item.tickets.end() ? nullptr : &*ticket;
}

const Assembly::Ticket* due_ticket_with(const Assembly& item, Version version) {
  const Assembly::Ticket* const ticket = ticket_with(item, version);
  if (ticket == nullptr || !item.complete()) return nullptr;
  const std::optional<uint8_t> reader = Progress::of(item).turn_of(*ticket);
  return reader && !item.dropping[*reader] ? ticket : nullptr;
}

}  // namespace leasehold::queue
