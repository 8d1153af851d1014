#include "save/weights.h"

#include "base/error.h"
#include "weights/set.h"

namespace leasehold::save {
namespace {

using weights::Manifest;

Result<std::string> value_of(const FileReader& file, const Entry& entry) {
  std::string value;
  LH_TRY(file.read({{&entry}}, value));
  return value;
}

}  // namespace

std::map<std::string, WeightRecords, std::less<>> take_weight_records(Entries& entries) {
  const weights::Set nameless;
  const std::string slot = nameless.slot();
  const std::string verdict = nameless.verdict();
  const std::string claim = nameless.claim();
  std::map<std::string, WeightRecords, std::less<>> names;
  for (const Entry& entry : entries) {
    if (const size_t end = entry.key.rfind(slot); end != std::string::npos)
      names[entry.key.substr(0, end)];
  }
  std::erase_if(entries, [&](const Entry& entry) {
    const std::string_view key = entry.key;
    if (const auto named = names.find(key); named != names.end()) {
      named->second.manifest = entry;
      return true;
    }
    const auto owner = names.find(key.substr(0, key.rfind("/.")));
    if (owner == names.end()) return false;
    const std::string_view rest = key.substr(owner->first.size());
    if (rest.starts_with(verdict)) owner->second.verdicts.push_back(entry);
    return rest.starts_with(verdict) || rest.starts_with(claim) || rest.starts_with("/.after/");
  });
  return names;
}

Result<> restore_weights(const FileReader& file, const std::string& name,
                         const WeightRecords& records, PutRecord put) {
  std::vector<std::pair<Manifest, const Entry*>> confirmed;
  for (const Entry& entry : records.verdicts) {
    const Result<std::string> verdict = value_of(file, entry);
    LH_TRY(verdict);
    if (std::optional<Manifest> manifest = Manifest::of_verdict({name}, *verdict)) {
      confirmed.emplace_back(*std::move(manifest), &entry);
    } else {
      LH_TRY(put(entry, *verdict));
    }
  }
  std::ranges::sort(confirmed, std::greater(), [](const auto& each) { return each.first.version; });
  Version version = confirmed.size();
  if (records.manifest) {
    const Result<std::string> text = value_of(file, *records.manifest);
    LH_TRY(text);
    const Result<Version> stored = put(*records.manifest, *text);
    LH_TRY(stored);
    const std::optional<Manifest> last = Manifest::decode(name, *text, *stored);
    const bool is_newest = last && !confirmed.empty() && confirmed[0].first.set.id == last->set.id;
    version = *stored - (is_newest ? 0 : 1);
  }
  for (auto& [manifest, entry] : confirmed) {
    manifest.version = version--;
    LH_TRY(put(*entry, manifest.verdict()));
  }
  return {};
}

}  // namespace leasehold::save
