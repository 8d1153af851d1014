#include "queue/allowances.h"

namespace leasehold::queue {
namespace {

// An allowance shrinks until it has this many times the mean part for each that is missing. So a
// large first part does not hold room for long, and parts of uneven sizes seldom have to ask again.
constexpr uint64_t kSlackOverMean = 2;

}  // namespace

std::optional<Allowances::Need> Allowances::need_of(const Parts& parts) const {
  static const Assembly kNotBegun;
  const Assembly* const known = assemblies_.find(parts.item);
  const Assembly& stored = known != nullptr ? *known : kNotBegun;
  if (stored.names > 0 && !stored.is_open() && (!stored.grows() || stored.wanted != parts.wanted))
    return std::nullopt;

  std::map<std::string_view, uint64_t> unstored;
  const auto add = [&](std::span<const wire::PartSize> sizes) {
    for (const auto& [name, size] : sizes) {
      if (!stored.parts.contains(name)) unstored[name] = std::max(unstored[name], size);
    }
  };
  const auto sum = [&] {
    uint64_t bytes = 0;
    for (const auto& [name, size] : unstored) bytes += size;
    return bytes;
  };
  add(parts.sizes);
  if (unstored.empty()) return std::nullopt;
  const uint64_t mean = sum() / unstored.size();

  uint64_t allowed = stored.bytes;
  if (const auto entry = all_.find(parts.item); entry != all_.end()) {
    allowed = std::max(allowed, entry->second.bytes);
    for (const auto& [admission, sizes] : entry->second.coming) add(sizes);
  }
  const uint64_t with_these = stored.bytes + sum();
  if (with_these <= allowed) return Need{};
  const uint64_t missing =
      parts.wanted - std::min<uint64_t>(parts.wanted, stored.names + unstored.size());
  return Need{with_these - allowed, with_these - allowed + missing * mean};
}

Allowances::Allowance& Allowances::open(AssemblyId item) {
  const auto [entry, is_new] = all_.try_emplace(item);
  if (is_new) entry->second.rank = ranks_++;
  return entry->second;
}

std::optional<uint64_t> Allowances::rank_of(AssemblyId item) {
  const Assembly* stored = assemblies_.find(item);
  if (!has(item) && (stored == nullptr || (!stored->grows() && !stored->is_open())))
    return std::nullopt;
  return open(item).rank;
}

void Allowances::admit(uint64_t admission, const Parts& parts, uint64_t more) {
  const Assembly* stored = assemblies_.find(parts.item);
  Allowance& allowance = open(parts.item);
  allowance.bytes = std::max(allowance.bytes, stored != nullptr ? stored->bytes : 0) + more;
  allowance.coming[admission] = parts.sizes;
  follow(parts.item);
}

void Allowances::end(uint64_t admission, AssemblyId item, Time now) {
  const auto entry = all_.find(item);
  if (entry == all_.end()) return;
  entry->second.coming.erase(admission);
  entry->second.last_put = now;
  follow(item);
}

void Allowances::follow(AssemblyId item) {
  const uint64_t reserved = reservations_.of(item).value_or(Reservations::Summary{}).size;
  if (reserved == 0 && !has(item)) return;
  Allowance& allowance = open(item);
  const Assembly* stored = assemblies_.find(item);
  const bool is_open = stored != nullptr && stored->is_open();
  unused_ -= allowance.unused;
  if (allowance.coming.empty() && stored != nullptr && stored->grows()) {
    const uint64_t missing = stored->wanted - stored->names;
    allowance.bytes = std::min(
        allowance.bytes, stored->bytes + missing * kSlackOverMean * stored->bytes / stored->names);
  } else if (allowance.coming.empty()) {
    if (reserved == 0 && !is_open) return void(all_.erase(item));
    allowance.bytes = 0;
  }
  allowance.bytes = std::max(allowance.bytes, reserved);
  if (stored != nullptr && stored->is_written() && (!is_open || allowance.coming.empty()))
    allowance.bytes = 0;
  allowance.unused =
      allowance.bytes - std::min(allowance.bytes, stored != nullptr ? stored->bytes : 0);
  unused_ += allowance.unused;
}

void Allowances::keep_only(const Heads& heads) {
  std::erase_if(all_, [&](const auto& each) {
    const bool lost = !heads.of(each.first.partition).self;
    if (lost) unused_ -= each.second.unused;
    return lost;
  });
}

Time Allowances::quiet_since(AssemblyId item) const {
  const Allowance& allowance = all_.at(item);
  return allowance.coming.empty() ? allowance.last_put : kNever;
}

}  // namespace leasehold::queue
