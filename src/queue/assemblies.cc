#include "queue/assemblies.h"

namespace leasehold::queue {
namespace {

using Ending = Assembly::Ending;
using Kind = Assemblies::Admission::Kind;

void forget_failed_puts(Assembly& assembly, Assemblies::IsPending pending) {
  std::erase_if(assembly.coming, [&](const auto& each) { return !pending(each.second); });
}

Kind judge(Assembly& assembly, const wire::PartKey& part, Assemblies::IsPending pending) {
  const auto had = [&] { return assembly.names + assembly.coming.size(); };
  if (had() + 1 >= part.parts || assembly.wanted != part.parts ||
      assembly.coming.contains(part.name))
    forget_failed_puts(assembly, pending);
  if (had() == 0) assembly.wanted = part.parts;
  if (assembly.ending != Ending::kNone || assembly.coming.contains(part.name)) return Kind::kNotYet;
  if (assembly.wanted != part.parts) return Kind::kOtherCount;
  if (assembly.parts.contains(part.name)) return Kind::kRepeated;
  if (had() >= assembly.wanted) return Kind::kOneTooMany;
  return had() + 1 == assembly.wanted ? Kind::kLast : Kind::kNew;
}

auto find_part(Assembly& assembly, std::string_view name, Version version) {
  const auto [first, end] = assembly.parts.equal_range(name);
  const auto part =
      std::find_if(first, end, [&](const auto& each) { return each.second.version == version; });
  return part == end ? assembly.parts.end() : part;
}

bool awaits_receipt(const Assembly& assembly) {
  return assembly.wants_receipt && assembly.ending != Ending::kNone;
}

void forget_ending(Assembly& assembly) {
  assembly.ending = Ending::kNone;
  assembly.expired_at = kNever;
  assembly.wants_receipt = true;
}

// A copy that was away may have had an earlier item of that name beside the parts that are left.
void describe_by_parts(Assembly& assembly) {
  uint32_t wanted = 0;
  uint64_t step = wire::kNoStep;
  for (const auto& [name, part] : assembly.parts) {
    if (part.addition) continue;
    wanted = std::max(wanted, part.wanted);
    step = std::min(step, part.step);
    if (wanted == assembly.wanted && step == assembly.step) return;
  }
  if (assembly.parts.empty()) return;
  assembly.wanted = wanted;
  assembly.step = step;
}

bool has_writers_part(const Assembly& assembly, std::string_view name) {
  const auto [first, end] = assembly.parts.equal_range(name);
  return std::any_of(first, end, [](const auto& each) { return !each.second.addition; });
}

bool has_ticket(const Assembly& assembly, std::string_view reader) {
  return std::ranges::count(assembly.tickets, reader, &Assembly::Ticket::reader) > 0;
}

// Parts that are all newer than a seal that has gone are of another item with the same name.
void note_seal(Assembly& assembly) {
  const auto is_newer = [&](const auto& each) { return each.second.version > assembly.last_seal; };
  if (assembly.seal != 0 && assembly.complete()) assembly.last_seal = assembly.seal;
  if (assembly.seal == 0 && assembly.was_sealed() && !assembly.parts.empty() &&
      std::ranges::all_of(assembly.parts, is_newer))
    assembly.last_seal = 0;
}

}  // namespace

bool Assembly::is_written() const {
  const auto says_how_many = [](const auto& each) {
    return each.second.wanted > 0 && !each.second.counted && !each.second.addition;
  };
  return complete() && wanted > 0 && std::ranges::any_of(parts, says_how_many);
}

std::bitset<wire::kMaxReaders> Assembly::ended_readers() const {
  std::bitset<wire::kMaxReaders> ended = dropping;
  for (const auto& [name, part] : parts) {
    if (part.addition.kind >= wire::Addition::Kind::kDone) ended.set(part.addition.reader);
  }
  return ended;
}

std::vector<std::string> Assembly::newest_keys() const {
  std::vector<std::string> keys;
  keys.reserve(names);
  for (auto next = parts.begin(); next != parts.end();) {
    auto newest = next;
    for (; next != parts.end() && next->first == newest->first; ++next) {
      if (next->second.version > newest->second.version) newest = next;
    }
    keys.push_back(newest->second.key);
  }
  return keys;
}

std::vector<std::string> Assembly::all_keys() const {
  std::vector<std::string> keys;
  keys.reserve(parts.size() + tickets.size());
  for (const Ticket& ticket : tickets) keys.push_back(ticket.key);
  for (const auto& [name, part] : parts) keys.push_back(part.key);
  return keys;
}

std::string_view Assembly::name() const {
  const auto named = parts.upper_bound("");  // An end mark does not have it.
  if (named == parts.end()) return {};
  return wire::PartKey::parse(named->second.key).value_or(wire::PartKey{}).item;
}

void Assemblies::count(AssemblyId id, const Assembly& assembly, bool in) {
  if (!assembly.led || assembly.parts.empty()) return;
  const bool unsealed = !assembly.was_sealed() && assembly.ending == Ending::kNone;
  counts_.bytes += in ? assembly.bytes : -assembly.bytes;
  const bool is_with_readers = assembly.has_readers() && assembly.complete();
  if (unsealed) (is_with_readers ? counts_.ready : counts_.unfinished) += in ? 1 : -1;
  if (unsealed && assembly.names > 0 && (by_readers_[assembly.readers] += in ? 1 : -1) == 0)
    by_readers_.erase(assembly.readers);
  if (assembly.grows()) growing_bytes_ += in ? assembly.bytes : -assembly.bytes;
  if (assembly.grows() || (assembly.is_open() && !assembly.is_written()))
    open_[is_single(id.partition) ? 1 : 0] += in ? 1 : -1;
  if (assembly.has_readers()) return list_for_readers(id, assembly, in);
  const std::tuple entry(kNoReader, assembly.step, id);
  if (assembly.grows()) in ? void(unfinished_.insert(entry)) : void(unfinished_.erase(entry));
}

void Assemblies::list_for_readers(AssemblyId id, const Assembly& assembly, bool in) {
  const auto readers = static_cast<size_t>(std::ranges::count(assembly.readers, ',')) + 1;
  if (!assembly.grows() && (!assembly.complete() || assembly.tickets.size() >= readers)) return;
  ByReader& list = assembly.grows() ? unfinished_ : unticketed_;
  const std::bitset<wire::kMaxReaders> ended = assembly.ended_readers();
  for (uint8_t number = 0; const std::string_view name : wire::split_readers(assembly.readers)) {
    const std::tuple entry(number, assembly.step, id);
    if (ended[number++] || (assembly.complete() && has_ticket(assembly, name))) continue;
    in ? void(list.insert(entry)) : void(list.erase(entry));
  }
}

void Assemblies::change(AssemblyId id, absl::FunctionRef<void(Assembly&)> work) {
  if (!arrears_.empty()) current(id);
  apply(id, work);
}

void Assemblies::apply(AssemblyId id, absl::FunctionRef<void(Assembly&)> work) {
  const auto [entry, is_new] = all_.try_emplace(id);
  Assembly& assembly = entry->second;
  if (is_new) assembly.steps_taken = arrears_.for_a_new_item(id.partition);
  count(id, assembly, false);
  work(assembly);
  note_seal(assembly);
  assembly.progress.reset();
  count(id, assembly, true);
  if (!assembly.parts.empty() || !assembly.coming.empty() || assembly.seal != 0 ||
      !assembly.tickets.empty() || assembly.removed || awaits_receipt(assembly)) {
    if (assembly.led) changed_.insert(id);
    if (!assembly.led && awaits_receipt(assembly)) to_review_.insert(id.partition);
    return;
  }
  if (assembly.led && !assembly.was_sealed()) {  // The Backlog counts the others.
    counts_.expired += assembly.ending == Ending::kExpired ? 1 : 0;
    counts_.dropped += assembly.ending == Ending::kDropped ? 1 : 0;
    counts_.done += assembly.ending == Ending::kDone ? 1 : 0;
  }
  changed_.erase(id);
  all_.erase(entry);
}

Assembly* Assemblies::current(AssemblyId id) {
  auto entry = all_.find(id);
  if (entry == all_.end()) return nullptr;
  for (const Standing& standing : arrears_.take(id.partition, entry->second.steps_taken)) {
    if (entry->second.led == standing.led && (standing.led || !awaits_receipt(entry->second)))
      continue;
    follow(id, standing);
    if (entry = all_.find(id); entry == all_.end()) return nullptr;
  }
  return &entry->second;
}

const Assembly* Assemblies::find(AssemblyId id) { return current(id); }

Assemblies::Admission Assemblies::admit(AssemblyId id, const wire::PartKey& part,
                                        std::string_view key, IsPending pending) {
  Admission admission;
  change(id, [&](Assembly& assembly) {
    assembly.led = true;
    admission = {judge(assembly, part, pending), assembly.wanted};
    if (admission.kind <= Kind::kLast) assembly.coming.emplace(part.name, key);
    if (admission.kind == Kind::kRepeated)
      admission.stored_as = assembly.parts.find(part.name)->second.key;
  });
  return admission;
}

void Assemblies::expect(AssemblyId id, std::string_view key) {
  change(id, [&](Assembly& assembly) {
    assembly.led = true;
    assembly.coming.emplace(key, key);
  });
}

const Assembly* Assemblies::settle(AssemblyId id, IsPending pending) {
  if (const Assembly* known = find(id); known == nullptr || known->coming.empty()) return known;
  change(id, [&](Assembly& assembly) { forget_failed_puts(assembly, pending); });
  return find(id);
}

void Assemblies::add(AssemblyId id, bool led, const wire::PartKey& key, Assembly::Part part,
                     uint64_t size) {
  if (key.has_readers() && !key.addition && writers_names_.size() < wire::kMaxParts &&
      !is_a_writers_name(key.name))
    writers_names_.emplace(key.name);
  change(id, [&](Assembly& assembly) {
    const auto put = assembly.coming.find(key.has_readers() ? part.key : key.name);
    if (put != assembly.coming.end()) assembly.coming.erase(put);
    if (!key.marked && assembly.name().empty()) assembly.readers = key.readers;
    assembly.led = led;
    if (!led) forget_ending(assembly);  // The head knew of none.
    if (!key.addition) {
      assembly.wanted = assembly.names == 0 ? key.parts : std::max(assembly.wanted, key.parts);
      assembly.step = assembly.names == 0 ? key.step : std::min(assembly.step, key.step);
      assembly.names += has_writers_part(assembly, key.name) ? 0 : 1;
    }
    assembly.bytes += size;
    part.counted = key.counted;
    assembly.parts.emplace(key.name, std::move(part));
  });
}

void Assemblies::remove(AssemblyId id, std::string_view name, Version version, uint64_t size) {
  change(id, [&](Assembly& assembly) {
    const auto part = find_part(assembly, name, version);
    if (part == assembly.parts.end()) return;
    const bool was_added(part->second.addition);
    assembly.parts.erase(part);
    assembly.names -= was_added || has_writers_part(assembly, name) ? 0 : 1;
    if (assembly.parts.empty()) assembly.dropping.reset();
    assembly.bytes -= size;
    describe_by_parts(assembly);
  });
}

void Assemblies::add_seal(AssemblyId id, bool led, Version version) {
  change(id, [&](Assembly& assembly) {
    assembly.led = led;
    assembly.seal = version;
  });
}

void Assemblies::remove_seal(AssemblyId id, Version version) {
  change(id, [&](Assembly& assembly) {
    if (assembly.seal == version) assembly.seal = 0;
  });
}

void Assemblies::add_ticket(AssemblyId id, bool led, Assembly::Ticket ticket) {
  change(id, [&](Assembly& assembly) {
    assembly.led = led;
    assembly.tickets.push_back(std::move(ticket));
  });
}

void Assemblies::remove_ticket(AssemblyId id, Version version) {
  change(id, [&](Assembly& assembly) {
    std::erase_if(assembly.tickets, [&](const auto& each) { return each.version == version; });
  });
}

void Assemblies::drop_for(AssemblyId id, uint8_t reader) {
  change(id, [&](Assembly& assembly) { assembly.dropping.set(reader); });
}

void Assemblies::end(AssemblyId id, Ending ending) {
  change(id, [&](Assembly& assembly) {
    if (assembly.ending != Ending::kNone) return;
    assembly.ending = ending;
    assembly.wants_receipt = true;
  });
}

bool Assemblies::note_expired(AssemblyId id, std::string_view name, Version version, Time when) {
  Assembly* const known = current(id);
  if (known == nullptr) return false;
  Assembly& assembly = *known;
  const auto part = find_part(assembly, name, version);
  if (part != assembly.parts.end() && !std::exchange(part->second.expired, true)) {
    end(id, Ending::kExpired);
    assembly.expired_at = std::min(assembly.expired_at, when);
  }
  return awaits_receipt(assembly);
}

void Assemblies::note_removed(AssemblyId id) {
  if (find(id) == nullptr) return;
  end(id, Ending::kExpired);
  note_receipt(id);
}

void Assemblies::note_name_freed(AssemblyId id) {
  if (const Assembly* known = find(id); known != nullptr && !known->led) change(id, forget_ending);
}

void Assemblies::note_removal_receipt(AssemblyId id, bool led, bool live) {
  change(id, [&](Assembly& assembly) {
    assembly.led = led;
    assembly.removed = live;
  });
}

void Assemblies::note_no_slot(AssemblyId id) {
  if (Assembly* assembly = current(id)) assembly->no_slot = true;
}

void Assemblies::note_receipt(AssemblyId id) {
  if (find(id) != nullptr) change(id, [](Assembly& assembly) { assembly.wants_receipt = false; });
}

std::vector<AssemblyId> Assemblies::drop_unfinished(uint64_t min_step, size_t& budget,
                                                    std::optional<uint8_t> reader) {
  const uint8_t number = reader.value_or(kNoReader);
  std::vector<AssemblyId> dropped;
  const auto last = unfinished_.lower_bound({number, min_step, {}});
  for (auto next = unfinished_.lower_bound({number, 0, {}}); next != last && budget > 0;
       ++next, --budget)
    dropped.push_back(std::get<AssemblyId>(*next));
  std::erase_if(dropped, [this](AssemblyId id) { return !current(id) || !current(id)->led; });
  for (const AssemblyId id : dropped) reader ? drop_for(id, *reader) : end(id, Ending::kDropped);
  return dropped;
}

uint64_t Assemblies::lowest_unticketed_step(uint8_t reader) const {
  const auto first = unticketed_.lower_bound({reader, 0, {}});
  return first != unticketed_.end() && std::get<0>(*first) == reader ? std::get<1>(*first)
                                                                     : wire::kNoStep;
}

bool Assemblies::drop(AssemblyId id) {
  if (const Assembly* known = find(id); known != nullptr && known->ending != Ending::kNone)
    return false;
  change(id, [](Assembly& assembly) {
    assembly.led = true;
    assembly.ending = Ending::kDropped;
    assembly.wants_receipt = true;
  });
  return true;
}

void Assemblies::set_led(const Heads& heads, const PartitionSet& turned, Time now) {
  const absl::btree_set<PartitionId> to_review = std::exchange(to_review_, {});
  for (const PartitionId partition : partitions_of(all_)) {
    if (turned[partition]) to_review_.insert(partition);
    const Heads::Head& head = heads.of(partition);
    if (turned[partition] || to_review.contains(partition))
      arrears_.add(partition, {head.self, head.in_sync, turned[partition], now});
  }
}

void Assemblies::catch_up(size_t& budget) {
  arrears_.sweep(
      all_, budget, [this](const auto& entry) { current(entry.first); }, [](auto /*steps*/) {});
}

// What this node had decided ends with its time as head. Every copy sees a ttl end, but one that
// has missed writes cannot tell whether the name has been freed since.
void Assemblies::follow(AssemblyId id, const Standing& standing) {
  apply(id, [&](Assembly& assembly) {
    assembly.led = standing.led;
    assembly.coming.clear();
    assembly.last_seal = 0;
    assembly.dropping.reset();
    assembly.no_slot = false;
    if (assembly.expired_at == kNever || !standing.in_sync) {
      forget_ending(assembly);
    } else if (standing.since - assembly.expired_at >= wire::kReceiptLasts) {
      assembly.wants_receipt = false;
    }
  });
}

std::vector<AssemblyId> Assemblies::unsealed_in(PartitionId partition) {
  std::vector<AssemblyId> ids;
  for (auto entry = all_.lower_bound({partition, 0});
       entry != all_.end() && entry->first.partition == partition; ++entry) {
    if (entry->second.seal == 0) ids.push_back(entry->first);
  }
  std::erase_if(ids, [this](AssemblyId id) { return current(id) == nullptr; });
  return ids;
}

// It goes round, so that those which cannot be settled yet do not keep the others waiting.
std::vector<AssemblyId> Assemblies::take_changed(size_t most) {
  std::vector<AssemblyId> ids;
  auto next = changed_.lower_bound(cursor_);
  for (; next != changed_.end() && ids.size() < most; next = changed_.erase(next))
    ids.push_back(*next);
  cursor_ = next == changed_.end() ? AssemblyId{} : *next;
  return ids;
}

}  // namespace leasehold::queue
