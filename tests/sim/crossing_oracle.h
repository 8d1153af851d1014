// Watches what one node sends to others. Its links keep no order between them, so two operations
// on one key must never be on their way to a peer at once, unless the peer can tell the earlier by
// its term or its link. A client sees the harm in few of the runs that break this.
#pragma once

#include <map>

#include "wire/peer_messages.h"
#include "world.h"

namespace leasehold::sim {

class CrossingOracle {
 public:
  explicit CrossingOracle(World& world) : world_(world) {}

  void sent(uint64_t peer, std::string_view frame) {
    wire::Header header;
    wire::Envelope envelope;
    wire::Decoder{frame}(header, envelope);
    if (!changes_its_key(header.type)) return;
    const Frame next{header.id, envelope.term, envelope.link};
    const auto [entry, is_first] = unanswered_.try_emplace({peer, std::string(envelope.key)}, next);
    const Frame last = std::exchange(entry->second, next);
    if (!is_first && std::tie(next.term, next.link) <= std::tie(last.term, last.link))
      world_.violate("order: request {} may pass request {} on its key", next.id, last.id);
  }

  void heard(uint64_t peer, uint32_t id) {
    std::erase_if(unanswered_, [&](const auto& each) {
      return each.first.first == peer && each.second.id == id;
    });
  }

 private:
  struct Frame {
    uint32_t id;
    Term term;
    uint64_t link;
  };

  static bool changes_its_key(wire::Type type) {
    using enum wire::Type;
    return type == kCopyValue || type == kCopyPieces || type == kCopyRemove || type == kCopyCount ||
           type == kRecordMiss || type == kOfferValue;
  }

  World& world_;
  std::map<std::pair<uint64_t, std::string>, Frame> unanswered_;  // By peer and key, the newest.
};

}  // namespace leasehold::sim
