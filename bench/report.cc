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
  const uint64_t number = std::stoull(part.at("settings").value("machine", "0"));
  sum->machines.emplace(number, Tally())->second.add_json(part["rows"].back().at("tally"));
}

nlohmann::ordered_json summary_of(uint64_t number, const Tally& tally) {
  const nlohmann::ordered_json all = tally.figures();
  nlohmann::ordered_json out = {{"machine", number}};
  for (const char* name :
       {"puts_per_second", "reads_per_second", "put_wait_p50_us", "put_wait_p99_us",
        "read_wait_p99_us", "machine_busy_share", "late_start_s", "failed", "lost"}) {
    if (all.contains(name)) out[name] = all[name];
  }
  return out;
}

// The rate that half of the machines reached, that 90% did, and that the last one did.
std::string spread_of(const std::multimap<uint64_t, Tally>& machines) {
  std::vector<std::pair<double, uint64_t>> rates;
  for (const auto& [number, tally] : machines) {
    if (tally.counts.contains("puts")) rates.emplace_back(tally.per_second("puts"), number);
  }
  if (rates.size() < 2) return "";
  std::ranges::sort(rates);
  return fmt::format(
      "Of {} machines, half put {:.0f}/s or more, 90% {:.0f}, and the last (machine {}) {:.0f}\n",
      rates.size(), rates[rates.size() / 2].first, rates[rates.size() / 10].first, rates[0].second,
      rates[0].first);
}

}  // namespace

Report Report::merge(const std::vector<std::string>& paths) {
  std::optional<Report> sum;
  std::vector<std::string> missing;
  for (const std::string& path : paths) {
    try {
      const auto part = nlohmann::json::parse(std::ifstream(path), nullptr, false);
      part.is_discarded() ? missing.push_back(path) : add_report(part, sum);
    } catch (const std::exception& error) {
      give_up("cannot merge {}: {}", path, error.what());
    }
  }
  if (!sum) give_up("no report to merge");
  // Only couriers need machines to be numbered.
  const bool numbered = !sum->settings.text("couriers").empty();
  for (uint64_t number = 0; numbered && number < sum->settings.count("machines"); ++number) {
    if (!sum->machines.contains(number)) missing.push_back(fmt::format("machine {}", number));
  }
  sum->missing = std::move(missing);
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
  for (const auto& [number, tally] : machines) out["machines"].push_back(summary_of(number, tally));
  if (!machines.empty()) out["missing"] = missing;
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
  text += '\n' + spread_of(machines);
  if (!missing.empty()) text += fmt::format("No report from: {}\n", absl::StrJoin(missing, ", "));
  return text;
}

}  // namespace leasehold::bench
