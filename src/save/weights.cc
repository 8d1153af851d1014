#include "save/weights.h"

#include <absl/strings/str_split.h>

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

// Splits a kept key of the form NAME, `folder`, REST. The name is empty for any other.
std::pair<std::string_view, std::string_view> split_at(std::string_view folder,
                                                       const Entry& entry) {
  const std::string_view key = entry.key;
  const size_t at = key.rfind(folder);
  if (at == std::string_view::npos || !entry.retention.keep || !queue_of(key).empty()) return {};
  return {key.substr(0, at), key.substr(at + folder.size())};
}

bool is_random_id(std::string_view text) {
  return text.size() == 16 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

bool is_number(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos;
}

// python/leasehold/_weight_ranks.py has the keys of a meeting.
Result<bool> is_of_a_live_publisher(const FileReader& file, const Entry& entry) {
  if (entry.retention.ttl == 0s) return false;
  const auto after = [&](std::string_view folder) { return split_at(folder, entry).second; };
  if (is_random_id(after(weights::Set().claim()))) return entry.size == 0;
  const std::pair<std::string, std::string> message =
      absl::StrSplit(std::string(after("/.ranks/")), '/');
  if (const auto& [rank, topic] = message; is_random_id(rank)) {
    return is_number(topic) || topic == "alive" || topic == "orders" || topic == "written" ||
           topic == "version";
  }
  const bool may_announce = is_number(after("/.after/"));
  if (entry.size > kBufferSize ||
      (!may_announce && after("/.call/").empty() && after("/.came/").empty()))
    return false;
  const Result<std::string> value = value_of(file, entry);
  LH_TRY(value);
  if (may_announce) return weights::Announcement::decode("", *value).has_value();
  return value->starts_with("[\"") && is_random_id(value->substr(2, value->find("\", ") - 2));
}

}  // namespace

Result<> drop_live_publishers(const FileReader& file, Entries& entries) {
  Result<> read;
  std::erase_if(entries, [&](const Entry& entry) {
    const Result<bool> drops = is_of_a_live_publisher(file, entry);
    if (!drops.ok()) read = drops.error();
    return drops.ok() && *drops;
  });
  return read;
}

Result<> check_weights_whole(const Index& index) {
  for (const Entry& entry : index.entries) {
    const auto [name, id] = split_at(weights::Set::slots_of(""), entry);
    if (name.empty() || name.size() >= index.prefix.size() || !is_random_id(id)) continue;
    return fail(
        Errc::kInvalidArgument,
        "'{0}' has only a part of the weights '{1}', so nothing was saved. The prefix '{1}' "
        "has all of them",
        printable(index.prefix), printable(name));
  }
  return {};
}

Result<Weights> take_weight_records(const FileReader& file, Entries& entries) {
  const weights::Set nameless;
  Weights names;
  for (const Entry& entry : entries) {
    const std::string_view name = split_at(nameless.slot(), entry).first;
    if (name.empty() || entry.size > kBufferSize) continue;
    const Result<std::string> record = value_of(file, entry);
    LH_TRY(record);
    if (weights::Set::decode(name, *record)) names[std::string(name)];
  }
  std::erase_if(entries, [&](const Entry& entry) {
    if (const auto named = names.find(entry.key); named != names.end()) {
      named->second.manifest = entry;
      return true;
    }
    const auto [name, id] = split_at(nameless.verdict(), entry);
    const auto owner = names.find(name);
    if (owner == names.end() || id.find('/') != std::string_view::npos) return false;
    owner->second.verdicts.push_back(entry);
    return true;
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
