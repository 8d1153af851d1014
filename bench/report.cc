#include "bench/report.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/units.h"
#include "bench/failure.h"

namespace leasehold::bench {
namespace {

std::string readable(const nlohmann::ordered_json& figure) {
  if (!figure.is_number()) return "-";
  const double value = figure.get<double>();
  if (value != std::floor(value) && std::abs(value) < 1000) return fmt::format("{:.4g}", value);
  std::string digits = fmt::format("{:.0f}", value);
  for (ptrdiff_t i = std::ssize(digits) - 3; i > (value < 0 ? 1 : 0); i -= 3)
    digits.insert(i, 1, ',');
  return digits;
}

void add_report(const nlohmann::json& part, std::optional<Report>& sum) {
  const auto workload = part.at("workload").get<std::string>();
  if (!sum) {
    sum = Report{workload, Settings(workload), Rows(part.at("rows").size())};
    for (const auto& item : part.at("settings").items()) {
      sum->settings.choose(item.key(), item.value());
    }
  }
  if (workload != sum->workload || part.at("rows").size() != sum->rows.size()) {
    give_up("it is of another workload, or has other rows");
  }
  for (size_t i = 0; i < sum->rows.size(); ++i) {
    sum->rows[i].label = part["rows"][i].at("label");
    sum->rows[i].tally.add_json(part["rows"][i].at("tally"));
  }
}

}  // namespace

Report Report::merge(const std::vector<std::string>& paths) {
  std::optional<Report> sum;
  for (const std::string& path : paths) {
    try {
      add_report(nlohmann::json::parse(std::ifstream(path)), sum);
    } catch (const std::exception& error) {
      give_up("cannot merge {}: {}", path, error.what());
    }
  }
  if (!sum) give_up("no report to merge");
  return *sum;
}

std::string Report::json() const {
  nlohmann::ordered_json out = {{"workload", workload}};
  for (const auto& [key, entry] : settings.entries()) {
    out["settings"][key] = absl::StrJoin(entry.values, ",");
  }
  for (const Row& row : rows) {
    out["rows"].push_back(
        {{"label", row.label}, {"figures", row.tally.figures()}, {"tally", row.tally.to_json()}});
  }
  return out.dump() + '\n';
}

std::string Report::table() const {
  // Of a search, only the outcome. Its trials were printed as they ran.
  const bool searched = settings.entries().contains("search") && settings.flag("search");
  const std::span shown = std::span(rows).last(searched ? 1 : rows.size());
  std::string text = fmt::format("{}, seed {}, ", workload, settings.text("seed"));
  if (const auto& values = rows.back().tally.values; values.contains("nodes")) {
    text += fmt::format("{} x {} node, lease TTL {} s\n", values.at("nodes"),
                        format_size(static_cast<uint64_t>(values.at("node_memory_bytes"))),
                        values.at("lease_ttl_seconds"));
  } else {
    text +=
        fmt::format("{} with {}\n", settings.text("store"), format_size(settings.count("memory")));
  }
  const auto cell = [](const Row& row, const std::string& content) {
    return fmt::format("{:>{}}", content, std::max<size_t>(row.label.size(), 13) + 2);
  };
  std::vector<nlohmann::ordered_json> figures;
  text += std::string(32, ' ');
  for (const Row& row : shown) {
    text += cell(row, row.label);
    figures.push_back(row.tally.figures());
  }
  std::vector<std::string> names = settings.list("show");
  names.insert(names.end(), {"wrong", "failed", "lost"});
  for (const std::string& name : names) {
    const auto has_it = [&name](const auto& row) { return row.contains(name); };
    if (std::none_of(figures.begin(), figures.end(), has_it)) continue;
    const std::string title = absl::StrReplaceAll(name + ' ', {{"_per_second", "/s"},
                                                               {"_gb", " GB"},
                                                               {"_mb", " MB"},
                                                               {"_us ", " (us)"},
                                                               {"p999", "p99.9"},
                                                               {"_", " "}});
    text += fmt::format("\n{:<32}", title);
    for (size_t i = 0; i < shown.size(); ++i) text += cell(shown[i], readable(figures[i][name]));
  }
  return text + '\n';
}

}  // namespace leasehold::bench
