// Watches what one node sends to others. Its links keep no order between them, so two operations
// on one key must never be on their way to a peer at once, unless the peer can tell the earlier by
// its term or its link, or one is a count and the other a fill. A client sees the harm in few of
// the runs that break this.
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
    const Kind kind = kind_of(header, envelope, frame);
    for (const Kind other : {Kind::kFill, Kind::kCount, Kind::kOther}) {
      const auto entry = unanswered_.find({peer, std::string(envelope.key), other});
      if (entry == unanswered_.end()) continue;
      const Frame last = entry->second;
      const bool may_cross = kind != other && kind != Kind::kOther && other != Kind::kOther;
      if (!may_cross && std::tie(next.term, next.link) <= std::tie(last.term, last.link))
        world_.violate("order: request {} may pass request {} on its key", next.id, last.id);
      if (!may_cross) unanswered_.erase(entry);
    }
    unanswered_[{peer, std::string(envelope.key), kind}] = next;
  }

  void heard(uint64_t peer, uint32_t id) {
    std::erase_if(unanswered_, [&](const auto& each) {
      return std::get<0>(each.first) == peer && each.second.id == id;
    });
  }

 private:
  enum class Kind : uint8_t { kFill, kCount, kOther };
  struct Frame {
    uint32_t id;
    Term term;
    uint64_t link;
  };

  static Kind kind_of(const wire::Header& header, const wire::Envelope& envelope,
                      std::string_view frame) {
    wire::CopyRemove remove;
    if (header.type == wire::Type::kCopyValue && envelope.origin == wire::Origin::kFill)
      return Kind::kFill;
    const bool consumes = header.type == wire::Type::kCopyRemove &&
                          wire::decode(frame.substr(sizeof header), remove) && remove.consumes;
    return consumes || header.type == wire::Type::kCopyCount ? Kind::kCount : Kind::kOther;
  }

  static bool changes_its_key(wire::Type type) {
    using enum wire::Type;
    return type == kCopyValue || type == kCopyPieces || type == kCopyRemove || type == kCopyCount ||
           type == kRecordMiss || type == kOfferValue;
  }

  World& world_;
  std::map<std::tuple<uint64_t, std::string, Kind>, Frame>
      unanswered_;  // By peer and key, the newest.
};

}  // namespace leasehold::sim
