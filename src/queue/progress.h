// How far each reader is with an item. All of it follows from the item's stored parts.
//
// Invariant: an addition counts only while its last part and all of its others are stored.
#pragma once

#include "queue/assemblies.h"

namespace leasehold::queue {

struct Progress {
  struct Reader {
    std::string_view name;
    uint64_t round = 0;                   // How often it has handed the item back with an addition.
    const Assembly::Part* end = nullptr;  // By which it is done, or has dropped the item.

    bool has_dropped() const {
      return end != nullptr && end->addition.kind == wire::Addition::Kind::kDropped;
    }
  };

  // It lasts until the item changes.
  static const Progress& of(const Assembly& item);
  // The number of the ticket's reader, if that is still to have its turn under this ticket.
  std::optional<uint8_t> turn_of(const Assembly::Ticket& ticket) const;

  std::vector<Reader> readers;
  std::map<std::string_view, const Assembly::Part*> parts;  // That takers get.
  std::vector<const Assembly::Part*> lasts;                 // Of the additions that count.
  std::vector<const Assembly::Part*> staged;                // All parts of the others.
};

const Assembly::Ticket* ticket_with(const Assembly& item, Version version);
// The same, if its reader is to be given the item now.
const Assembly::Ticket* due_ticket_with(const Assembly& item, Version version);

}  // namespace leasehold::queue
