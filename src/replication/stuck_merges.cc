#include "replication/stuck_merges.h"

#include "base/probe.h"
#include "replication/messages.h"
#include "replication/range_tombstones.h"

namespace leasehold::replication {
namespace {

using store::Object;
using What = wire::Notice::What;

constexpr size_t kMostKeys = 16384;  // For a partition. Readers ask again for those that are lost.

bool merges_last_layer(const Role& role) { return role.merging != 0 && role.layers.count == 1; }

void remember(const Locked& at, std::string_view key, Version version) {
  auto& keys = at.partition.repair.asked_for;
  if (keys.size() >= kMostKeys) keys.clear();
  keys[std::string(key)] = version;
}

}  // namespace

void ask_for_restore(const Locked& at, const Key& key) {
  const Role& role = at.role();
  if (role.layers.restorer) tell(at, role.layers.restorer, wire::Notice{What::kWanted, key.text});
}

void note_wanted(const Locked& at, const Key& key) {
  if (at.partition.repair.no_room && merges_last_layer(at.role()) &&
      kind_of(key.text) == KeyKind::kValue)
    remember(at, key.text, 0);
}

void report_restore(const Locked& at, const Key& key, Version version, Status status) {
  auto& keys = at.partition.repair.asked_for;
  if (at.role().repairs != Origin::kRestore || keys.erase(std::string(key.text)) == 0) return;
  const bool is_merged = took_effect(status);
  if (is_merged ? is_under_a_range(at, key, 0)
                : !refused(status) || !find_on_layer(at, key, version))
    return;
  tell(at, at.role().head,
       wire::Notice{What::kLeftOnLayer, key.text, is_merged ? 0 : version, at.role().term});
}

Object find_on_layer(const Locked& at, const Key& key, Version version) {
  const Object value = at.shard.find(key);
  const bool serves = at.partition.ready && at.role().holding == Holding::kLayer &&
                      at.shard.readable(value) && value.version() == version && value.confirmed() &&
                      !value.counted() && !at.is_void(value);
  return serves ? value : Object{};
}

void take_restorers_word(const Locked& at, const wire::Notice& notice) {
  const Role& role = at.role();
  if (role.is_head() && notice.term == role.term && merges_last_layer(role))
    remember(at, notice.key, notice.version);
}

Version version_on_layer(const Locked& at, const Key& key) {
  const auto& keys = at.partition.repair.asked_for;
  const auto left = keys.find(std::string(key.text));
  if (left == keys.end() || left->second == 0) return 0;
  const Object own = at.shard.find(key);
  if ((own && own.version() >= left->second) || is_under_a_range(at, key, left->second)) return 0;
  LH_PROBE("reads.sent_to_a_layer");
  return left->second;
}

}  // namespace leasehold::replication
