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

void note_gone(Assembly& assembly, Version version) {
  if (version != assembly.unwanted) return;
  assembly.wants_receipt = false;
  if (assembly.ending == Ending::kNone) assembly.ending = Ending::kRemoved;
}

bool awaits_receipt(const Assembly& assembly) {
  return assembly.led && assembly.wants_receipt &&
         (assembly.ending == Ending::kExpired || assembly.ending == Ending::kDropped);
}

}  // namespace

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

void Assemblies::count(AssemblyId id, const Assembly& assembly, bool in) {
  if (!assembly.led || assembly.names == 0) return;
  const bool grows =
      !assembly.was_sealed && !assembly.complete() && assembly.ending == Ending::kNone;
  const uint64_t expected =
      grows ? assembly.bytes * assembly.wanted / assembly.names : assembly.bytes;
  counts_.bytes += in ? assembly.bytes : -assembly.bytes;
  expected_bytes_ += in ? expected : -expected;
  if (!grows) return;
  in ? void(unfinished_.emplace(assembly.step, id)) : void(unfinished_.erase({assembly.step, id}));
  counts_.unfinished = unfinished_.size();
}

void Assemblies::change(AssemblyId id, absl::FunctionRef<void(Assembly&)> work) {
  const auto entry = all_.try_emplace(id).first;
  Assembly& assembly = entry->second;
  count(id, assembly, false);
  work(assembly);
  assembly.was_sealed |= assembly.seal != 0 && assembly.complete();
  count(id, assembly, true);
  if (!assembly.parts.empty() || !assembly.coming.empty() || assembly.seal != 0 ||
      awaits_receipt(assembly)) {
    if (assembly.led) changed_.insert(id);
    return;
  }
  if (assembly.led && !assembly.was_sealed) {  // The Backlog counts the others.
    counts_.expired +=
        assembly.ending == Ending::kExpired || assembly.ending == Ending::kRemoved ? 1 : 0;
    counts_.dropped += assembly.ending == Ending::kDropped ? 1 : 0;
  }
  changed_.erase(id);
  all_.erase(entry);
}

const Assembly* Assemblies::find(AssemblyId id) const {
  const auto entry = all_.find(id);
  return entry == all_.end() ? nullptr : &entry->second;
}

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

const Assembly* Assemblies::settle(AssemblyId id, IsPending pending) {
  if (const Assembly* known = find(id); known == nullptr || known->coming.empty()) return known;
  change(id, [&](Assembly& assembly) { forget_failed_puts(assembly, pending); });
  return find(id);
}

void Assemblies::add(AssemblyId id, bool led, const wire::PartKey& key, Assembly::Part part,
                     uint64_t size) {
  change(id, [&](Assembly& assembly) {
    if (const auto put = assembly.coming.find(key.name); put != assembly.coming.end())
      assembly.coming.erase(put);
    assembly.led = led;
    assembly.wanted = assembly.names == 0 ? key.parts : std::max(assembly.wanted, key.parts);
    assembly.step = assembly.names == 0 ? key.step : std::min(assembly.step, key.step);
    assembly.names += assembly.parts.contains(key.name) ? 0 : 1;
    assembly.bytes += size;
    assembly.parts.emplace(key.name, std::move(part));
  });
}

void Assemblies::remove(AssemblyId id, std::string_view name, Version version, uint64_t size) {
  change(id, [&](Assembly& assembly) {
    const auto [first, end] = assembly.parts.equal_range(name);
    const auto part =
        std::find_if(first, end, [&](const auto& each) { return each.second.version == version; });
    if (part == end) return;
    assembly.parts.erase(part);
    assembly.names -= assembly.parts.contains(name) ? 0 : 1;
    assembly.bytes -= size;
    note_gone(assembly, version);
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
    note_gone(assembly, version);
  });
}

void Assemblies::end(AssemblyId id, Ending ending) {
  change(id, [&](Assembly& assembly) {
    if (assembly.ending == Ending::kNone) assembly.ending = ending;
  });
}

void Assemblies::note_unwanted(AssemblyId id, Version version) {
  if (const auto entry = all_.find(id); entry != all_.end()) entry->second.unwanted = version;
}

void Assemblies::note_no_slot(AssemblyId id) {
  if (const auto entry = all_.find(id); entry != all_.end()) entry->second.no_slot = true;
}

void Assemblies::note_receipt(AssemblyId id) {
  change(id, [](Assembly& assembly) { assembly.wants_receipt = false; });
}

void Assemblies::drop_unfinished(uint64_t min_step) {
  while (!unfinished_.empty() && unfinished_.begin()->first < min_step)
    end(unfinished_.begin()->second, Ending::kDropped);
}

// What this node had decided ends with its time as head. Every copy sees a ttl end.
void Assemblies::set_led(const Heads& heads) {
  std::vector<AssemblyId> moved;
  for (const auto& [id, assembly] : all_) {
    if (assembly.led != heads.of(id.partition).self) moved.push_back(id);
  }
  for (const AssemblyId id : moved) {
    change(id, [](Assembly& assembly) {
      assembly.led = !assembly.led;
      assembly.coming.clear();
      assembly.unwanted = 0;
      assembly.was_sealed = assembly.no_slot = false;
      if (assembly.ending != Ending::kExpired) assembly.ending = Ending::kNone;
    });
  }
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
