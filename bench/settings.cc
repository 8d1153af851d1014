#include "bench/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "bench/failure.h"

namespace leasehold::bench {
namespace {

using Kind = Settings::Kind;
constexpr double kReferenceCores = 32;

std::string text_of(const toml::node& node) {
  if (node.is_string()) return node.as_string()->get();
  if (node.is_boolean()) return node.as_boolean()->get() ? "true" : "false";
  if (node.is_integer()) return std::to_string(node.as_integer()->get());
  if (node.is_floating_point()) return fmt::format("{}", node.as_floating_point()->get());
  if (!node.is_array()) give_up("line {}: expected a value or a list", node.source().begin.line);
  std::string joined;
  for (const auto& item : *node.as_array()) {
    joined.append(joined.empty() ? "" : ",").append(text_of(item));
  }
  return joined;
}

Kind kind_of(const toml::node& node) {
  if (node.is_array()) return kind_of(node.as_array()->front());
  if (node.is_boolean()) return Kind::kFlag;
  if (node.is_integer()) return Kind::kCount;
  if (node.is_floating_point()) return Kind::kNumber;
  if (parse_size(text_of(node)).ok()) return Kind::kSize;
  return parse_duration(text_of(node)).ok() ? Kind::kTime : Kind::kText;
}

// What is wrong with `value`, or nothing.
std::string complaint(Kind kind, const std::string& value) {
  uint64_t count = 0;
  double number = 0;
  switch (kind) {
    case Kind::kFlag:
      return value == "true" || value == "false" ? "" : "expected true or false";
    case Kind::kCount:
      return absl::SimpleAtoi(value, &count) ? "" : "expected a whole number";
    case Kind::kNumber:
      return absl::SimpleAtod(value, &number) && std::isfinite(number) && number >= 0
                 ? ""
                 : "expected a number, zero or more";
    case Kind::kSize:
      return parse_size(value).ok() ? "" : parse_size(value).error().message;
    case Kind::kTime:
      return parse_duration(value).ok() ? "" : parse_duration(value).error().message;
    default:
      return "";
  }
}

}  // namespace

Settings::Settings(const std::string& workload) { load(workload); }

void Settings::load(const std::string& workload) {
  const std::string& file = workload_files().at(workload);
  const std::vector<std::string> lines = absl::StrSplit(file, '\n');
  const toml::table table = toml::parse(file);
  if (const auto base = table["base"].value<std::string>()) load(*base);
  for (const auto& [key, node] : table) {
    if (key == "base" || key == "shrink") continue;
    const auto [place, is_new] = entries_.try_emplace(std::string(key.str()));
    Entry& entry = place->second;
    if (is_new) entry.kind = kind_of(node);
    entry.is_list = node.is_array();
    choose(place->first, text_of(node));
    entry.chosen = false;
    const std::string& above = lines.at(node.source().begin.line - 2);
    if (above.starts_with("# ")) entry.help = above.substr(2);
  }
  for (const auto& [limit, follows] :
       {std::pair{"cores", &Entry::follows_cores}, {"memory", &Entry::follows_memory}}) {
    if (const auto* keys = table["shrink"][limit].as_array()) {
      for (const auto& key : *keys) entries_.at(text_of(key)).*follows = true;
    }
  }
}

void Settings::choose(const std::string& key, const std::string& value) {
  const auto place = entries_.find(key);
  if (place == entries_.end()) give_up("this workload has no setting '{}'", printable(key));
  Entry& entry = place->second;
  entry.values = {value};
  if (entry.is_list) entry.values = absl::StrSplit(value, ',');
  for (const std::string& item : entry.values) {
    const std::string problem = complaint(entry.kind, item);
    if (!problem.empty()) give_up("{} = '{}': {}", key, printable(item), problem);
  }
  entry.chosen = true;
}

void Settings::choose_from_file(const std::string& path) {
  try {
    for (const auto& [key, node] : toml::parse_file(path)) {
      if (key != "base" && key != "shrink") choose(std::string(key.str()), text_of(node));
    }
  } catch (const toml::parse_error& error) {
    give_up("{}:{}: {}", path, error.source().begin.line, error.description());
  }
}

Settings Settings::with(const std::string& key, const std::string& value) const {
  Settings changed = *this;
  changed.choose(key, value);
  return changed;
}

void Settings::shrink(unsigned cores, uint64_t room) {
  const double by_cores = cores / kReferenceCores;
  const double by_memory =
      entries_.at("memory").chosen ? 1 : static_cast<double>(room) / number("memory");
  for (auto& [key, entry] : entries_) {
    const double factor = std::min(entry.follows_cores ? by_cores : 1.0,  //
                                   entry.follows_memory ? by_memory : 1.0);
    if (entry.chosen || factor >= 1) continue;
    for (std::string& value : entry.values) {
      const double full = static_cast<double>(must(parse_size(value)));
      const auto scaled = static_cast<uint64_t>(std::ceil(full * factor));
      value = entry.kind == Kind::kSize ? fmt::format("{}KiB", divide_up(scaled, kKiB))
                                        : std::to_string(scaled);
    }
  }
}

const std::vector<std::string>& Settings::list(const std::string& key) const {
  return entries_.at(key).values;
}

double Settings::number(const std::string& key) const {
  if (entries_.at(key).kind == Kind::kNumber) return std::stod(text(key));
  return static_cast<double>(count(key));
}

uint64_t Settings::count(const std::string& key) const {
  return entries_.at(key).kind == Kind::kSize ? must(parse_size(text(key)))
                                              : std::stoull(text(key));
}

uint64_t Settings::positive(const std::string& key) const {
  if (count(key) == 0) give_up("{} must be at least 1", key);
  return count(key);
}

Duration Settings::time(const std::string& key) const { return must(parse_duration(text(key))); }

}  // namespace leasehold::bench
