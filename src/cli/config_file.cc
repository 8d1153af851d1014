#include "cli/config_file.h"

#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include "base/units.h"
#include "cli/failure.h"
#include "cli/input.h"

namespace leasehold::cli {
namespace {

constexpr uint64_t kMaxFileSize = kMiB;
constexpr int kMostDots = 4096;

std::string text_of(const toml::node& node, const ConfigEntry& entry) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* number = node.as_integer()) return std::to_string(number->get());
  if (const auto* number = node.as_floating_point()) return fmt::format("{}", number->get());
  if (const auto* truth = node.as_boolean()) return truth->get() ? "true" : "false";
  if (const auto* array = node.as_array()) {
    std::vector<std::string> items;
    for (const toml::node& item : *array) items.push_back(text_of(item, entry));
    return absl::StrJoin(items, ",");
  }
  quit(Exit::kInvalid, "{}: '{}' {}", entry.place, printable(entry.key),
       node.is_table() ? "is a section, but settings go at the top level of the file"
                       : "is a date or a time of day; write a time like \"30s\"");
}

toml::table parse(const std::string& path) {
  const Input file(path, [&path](uint64_t size) {
    if (size > kMaxFileSize) quit(Exit::kInvalid, "{} is too large for settings", printable(path));
  });
  // The parser takes stack for each part of a dotted key.
  if (std::ranges::count(as_text(file.bytes()), '.') > kMostDots)
    quit(Exit::kInvalid, "{} has over {} dots, too many for settings", printable(path), kMostDots);
  try {
    return toml::parse(as_text(file.bytes()), std::string_view(path));
  } catch (const toml::parse_error& error) {
    quit(Exit::kInvalid,
         "{}:{}: {}. The file must be TOML in UTF-8, with sizes, times and addresses in quotes: "
         "memory = \"4GiB\"",
         printable(path), error.source().begin.line, error.description());
  }
}

}  // namespace

std::vector<ConfigEntry> read_config_file(const std::string& path) {
  std::vector<ConfigEntry> entries;
  for (const auto& [key, node] : parse(path)) {
    ConfigEntry entry{.key = std::string(key.str()),
                      .place = fmt::format("{}:{}", printable(path), node.source().begin.line)};
    entry.value = text_of(node, entry);
    entries.push_back(std::move(entry));
  }
  return entries;
}

}  // namespace leasehold::cli
