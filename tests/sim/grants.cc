#include "grants.h"

#include "setting.h"
#include "wire/frame_reader.h"
#include "wire/item_key.h"

namespace leasehold::sim {
namespace {

using wire::Type;

template <typename Message>
Message read(std::string_view body) {
  Message message;
  LH_CHECK(wire::decode(body, message));
  return message;
}

}  // namespace

std::string bytes_of(uint64_t value, size_t size) {
  std::string bytes = wire::encode(value);
  for (uint64_t word = value; bytes.size() < size;)
    wire::Encoder{bytes}(word = word * 6364136223846793005 + size);
  bytes.resize(size);
  return bytes;
}

uint64_t value_of(std::string_view bytes) {
  uint64_t value = 0;
  wire::Decoder{bytes}(value);
  return value;
}

void Grants::overhear(const Server& server, std::string_view requests, std::string_view replies) {
  wire::Header first;
  wire::Decoder{requests}(first);
  if (first.type != Type::kLookup && first.type != Type::kRenew && first.type != Type::kRelease &&
      first.type != Type::kCount)
    return;
  wire::FrameReader frames(wire::kMaxReply);
  std::map<uint32_t, std::string_view> granted;
  for (Bytes rest = as_bytes(replies); const auto reply = frames.next(rest);) {
    if (reply->header.status == wire::Status::kOk) granted[reply->header.id] = reply->body;
  }
  for (Bytes rest = as_bytes(requests); const auto request = frames.next(rest);) {
    if (first.type == Type::kRelease) on_release(server, read<wire::Release>(request->body));
    if (first.type == Type::kCount) on_count(server, read<wire::Count>(request->body));
    const auto reply = granted.find(request->header.id);
    if (reply == granted.end() || first.type == Type::kCount) continue;
    if (first.type == Type::kLookup) {
      on_grant(server, read<wire::Lookup>(request->body).key, read<wire::Grant>(reply->second));
      continue;
    }
    const wire::TokenBytes old = read<wire::Renew>(request->body).token;
    const auto fresh = read<wire::TokenBytes>(reply->second);
    server.leases->renewed(old, fresh);
    if (const auto was = entries_.find(old); was != entries_.end())
      add(fresh, {server, was->second.grant, was->second.key, was->second.value});
  }
  if (first.type == Type::kRelease || first.type == Type::kCount) server.leases->check(false);
}

// Only the item's own key says which of the two counts.
bool Grants::stands_by_for_a_lost_key(std::string_view key) const {
  const std::optional<wire::ItemKey> item = wire::ItemKey::parse(key);
  return item && item->standby && !history_.keys.at(wire::item_key_of(key)).losses.empty();
}

void Grants::on_grant(const Server& server, std::string_view key, wire::Grant grant) {
  server.leases->granted(grant);
  const uint64_t value = *server.segment->at<uint64_t>(grant.extents[0].offset);
  if (!grant.value.empty() && std::exchange(grant.value, {}) != bytes_of(value, grant.size))
    world_.violate("P1: a grant carried the wrong bytes");
  KeyHistory& of_key = history_.keys.find(key)->second;
  const Granted last = std::exchange(last_grants_[value], {&of_key, grant.version});
  if (last.version != 0 && last.version != grant.version &&
      !of_key.went_back(last.version, grant.version, world_.now()) &&
      (last.key == &of_key || !stands_by_for_a_lost_key(key)))
    world_.violate("once: a put of {} took effect twice: value {}", key, value);
  add(grant.token, {server, grant, &of_key, value});
}

void Grants::add(const wire::TokenBytes& token, Entry entry) {
  entry.at = world_.now();
  entries_[token] = std::move(entry);
}

void Grants::on_release(const Server& server, const wire::Release& release) {
  if (release.claim == Claim::kNone) server.leases->released(release.token);
  const auto found = entries_.find(release.token);
  if (found == entries_.end() || release.claim != Claim::kNone) return;
  Entry& entry = found->second;
  entry.released = true;
  if (entry.unread && world_.now() + history_.clock_jumps < entry.at + kTiming.ttl)
    entry.key->had.erase(*std::exchange(entry.unread, std::nullopt));
}

void Grants::note_judged(const wire::TokenBytes& token, uint64_t incarnation) {
  const Server& granter = entries_.at(token).server;
  if (granter.incarnation == incarnation) granter.leases->released(token);
}

// A read may count from when any node first hears of it.
void Grants::on_count(const Server& server, const wire::Count& count) {
  if (!count.verified) return;
  Entry& entry = entries_.at(count.token);
  if (!count.keeps_lease) {
    server.leases->may_be_released(count.token);
    entry.released = true;
  }
  if (std::exchange(entry.counted, true)) return;
  if (!entry.may_count) world_.violate("reads: a client counted a read that it had not made");
  entry.key->verified_reads.emplace(count.version, world_.now());
}

}  // namespace leasehold::sim
