#include "control/gateway_json.h"

#include <absl/strings/escaping.h>

namespace leasehold::control {
namespace {

using nlohmann::json;

std::string bytes_in(const json& object, const char* name) {
  std::string bytes;
  absl::Base64Unescape(object.value(name, ""), &bytes);
  return bytes;
}

}  // namespace

json range_json(const KeyRange& range) {
  return {{"key", absl::Base64Escape(range.first)}, {"range_end", absl::Base64Escape(range.end)}};
}

json transaction_json(const Transaction& transaction) {
  json guards = json::array();
  json steps = json::array();
  for (const Entry& guard : transaction.guards) {
    guards.push_back({{"key", absl::Base64Escape(guard.key)},
                      {"target", "MOD"},
                      {"result", "EQUAL"},
                      {"mod_revision", std::to_string(guard.revision)}});
  }
  for (const KeyRange& range : transaction.erases) {
    steps.push_back({{"request_delete_range", range_json(range)}});
  }
  for (const Entry& entry : transaction.writes) {
    steps.push_back({{"request_put",
                      {{"key", absl::Base64Escape(entry.key)},
                       {"value", absl::Base64Escape(entry.value)},
                       {"lease", std::to_string(entry.lease)}}}});
  }
  for (const KeyRange& range : transaction.reads) {
    steps.push_back({{"request_range", range_json(range)}});
  }
  return {{"compare", std::move(guards)}, {"success", std::move(steps)}};
}

int64_t number_in(const json& object, const char* name) {
  return json::parse(object.value(name, "0")).get<int64_t>();
}

Outcome outcome_in(const json& reply, const Transaction& transaction) {
  // A transaction without guards always applies, so a reply that lacks its reads is malformed.
  Outcome outcome{.applied = transaction.guards.empty() || reply.value("succeeded", false),
                  .revision = number_in(reply.at("header"), "revision")};
  if (!outcome.applied) return outcome;
  const size_t first = transaction.erases.size() + transaction.writes.size();
  for (size_t i = 0; i < transaction.reads.size(); ++i) {
    const json& range = reply.at("responses").at(first + i).at("response_range");
    std::vector<Entry>& entries = outcome.reads.emplace_back();
    for (const json& entry : range.value("kvs", json::array())) {
      entries.push_back({bytes_in(entry, "key"), bytes_in(entry, "value"),
                         number_in(entry, "lease"), number_in(entry, "mod_revision")});
    }
  }
  return outcome;
}

}  // namespace leasehold::control
