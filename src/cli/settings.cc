#include "cli/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <limits>
#include <numeric>

#include "base/error.h"
#include "base/units.h"
#include "cli/config_file.h"
#include "cli/failure.h"
#include "node/checks.h"

namespace leasehold::cli {
namespace {

constexpr const char* kVariablePrefix = "LEASEHOLD_";

Field text(const char* kind, std::string& to) {
  return {kind, to, [&to](const std::string& value) {
            // Usually an unset shell variable, and the default would quietly differ from the plan.
            if (value.empty()) quit(Exit::kInvalid, "it is empty; leave it out for the default");
            to = value;
          }};
}

// Such a word is meant to turn the segment off or on, and would make a file of that name.
Field segment(std::string& to) {
  return {"PATH", to, [&to](const std::string& value) {
            if (bool truth = false; value.size() > 1 && absl::SimpleAtob(value, &truth))
              quit(Exit::kInvalid, "'{}' is no path; give a file, or none", value);
            text("PATH", to).set(absl::EqualsIgnoreCase(value, "none") ? "none" : value);
          }};
}

Field keyword(const char* kind, std::string& to) {
  return {kind, to, [&to](const std::string& value) { to = absl::AsciiStrToLower(value); }};
}

Field size(std::optional<uint64_t>& to) {
  return {"SIZE", "", [&to](const std::string& value) { to = must(parse_size(value)); }};
}

Field size(uint64_t& to) {
  return {"SIZE", to == 0 ? "" : format_size(to),
          [&to](const std::string& value) { to = must(parse_size(value)); }};
}

Field time(Duration& to) {
  return {"TIME", format_duration(to),
          [&to](const std::string& value) { to = must(parse_duration(value)); }};
}

Field time(std::optional<Duration>& to) {
  return {"TIME", "", [&to](const std::string& value) { to = must(parse_duration(value)); }};
}

template <typename Number>
Field count(Number& to) {
  return {"N", to == 0 ? "" : std::to_string(to), [&to](const std::string& value) {
            if (absl::SimpleAtoi(value, &to) && to > 0) return;
            quit(Exit::kInvalid, "'{}' is not a whole number from 1 to {}", printable(value),
                 std::numeric_limits<Number>::max());
          }};
}

Field toggle(bool& to) {
  return {"", "", [&to](const std::string& value) {
            if (absl::SimpleAtob(value, &to)) return;
            quit(Exit::kInvalid, "'{}' is neither true nor false", printable(value));
          }};
}

Field urls(std::vector<std::string>& to) {
  return {"URL[,URL]", "", [&to](const std::string& value) {
            to = absl::StrSplit(value, absl::ByAnyChar(", "), absl::SkipEmpty());
            if (to.empty()) quit(Exit::kInvalid, "it names no URL; leave it out to run alone");
          }};
}

Field log_level(std::string& to) {
  return {"LEVEL", to, [&to](const std::string& value) {
            to = absl::AsciiStrToLower(value);
            if (to == "off" || spdlog::level::from_str(to) != spdlog::level::off) return;
            quit(Exit::kInvalid, "'{}' is not debug, info, warn, error or off", printable(value));
          }};
}

// Case does not matter, nor the choice between dashes and underscores.
std::string canonical(const std::string& name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"_", "-"}});
}

size_t edit_distance(const std::string& from, const std::string& to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t best = std::min({row[i] + 1, row[i - 1] + 1, diagonal + (letter != to[i - 1])});
      diagonal = std::exchange(row[i], best);
    }
  }
  return row.back();
}

Result<> check_access(const std::string& path, int mode) {
  if (path.empty() || access(path.c_str(), mode) == 0) return {};
  return fail(Errc::kInvalidArgument, "cannot use {}: {}", printable(path), errno_text());
}

Result<> check_cluster_settings(const Settings& settings) {
  LH_TRY(check_access(settings.etcd_password_file, R_OK));
  return control::check_each_option(settings.node.cluster);
}

Result<> check_node_settings(const Settings& settings) {
  const node::NodeOptions& node = settings.node;
  for (const std::string& address : {node.listen, node.advertise, settings.metrics}) {
    if (!address.empty()) LH_TRY(wire::HostPort::parse(address));
  }
  for (const std::string& file : {node.segment, node.eviction_log})
    LH_TRY(check_access(std::filesystem::path(file).parent_path(), X_OK));
  LH_TRY(check_access(settings.secret_file, R_OK));
  return node::check_each_option(node);
}

// Applies values to settings. A later value replaces an earlier one.
class Loader {
 public:
  explicit Loader(Settings& settings) : all_(describe(settings)) {}

  void read_file(const std::string& path) {
    std::map<std::string, std::string> places;
    for (const ConfigEntry& entry : read_config_file(path)) {
      const std::string name = canonical(entry.key);
      const Setting* setting = nearest(name);
      if (setting == nullptr || setting->name != name) {
        quit(Exit::kInvalid, "{}: unknown setting '{}'; {}", entry.place, printable(entry.key),
             setting != nullptr ? "did you mean " + setting->name + "?"
                                : "`leasehold serve --help` lists them");
      }
      if (const auto [earlier, first] = places.emplace(name, entry.place); !first) {
        quit(Exit::kInvalid, "{}: {} is also set at {}", entry.place, name, earlier->second);
      }
      set(name, entry.value, entry.place + ": " + name);
    }
  }

  // Other programs use the prefix too (Kubernetes does, for a service called leasehold), so only a
  // name that is close to a setting's counts as a mistake.
  void read_environment() {
    for (char** each = environ; *each != nullptr; ++each) {
      const std::pair<std::string, std::string> variable =
          absl::StrSplit(*each, absl::MaxSplits('=', 1));
      if (!absl::StartsWith(variable.first, kVariablePrefix) || variable.second.empty()) continue;
      const std::string name = canonical(variable.first.substr(std::strlen(kVariablePrefix)));
      const Setting* setting = nearest(name);
      if (setting != nullptr && setting->name != name) {
        quit(Exit::kInvalid, "unknown setting {}; did you mean {}?", printable(variable.first),
             variable_for(setting->name));
      }
      if (setting != nullptr) {
        set(name, variable.second, printable(variable.first));
      } else if (name != "config" && name != "address" && name != "log-slow") {
        spdlog::warn("{} is not a setting, and is ignored", printable(variable.first));
      }
    }
  }

  void set(const std::string& name, const std::string& value, const std::string& origin) {
    try {
      nearest(name)->field.set(value);
      given_[name] = {value, origin};
    } catch (const Failure& failure) {
      quit(failure.exit, "{}: {}", origin, failure.message);
    }
  }

  // Tries each value from a file or a variable alone, so that a refusal can say where it is. The
  // checks' own words name the flags.
  void check_each(Result<> (*check)(const Settings&)) const {
    for (const auto& [name, given] : given_) {
      if (given.origin.starts_with("--" + name)) continue;
      Settings alone;
      alone.node.memory = kGiB;
      Loader(alone).set(name, given.value, given.origin);
      if (const Result<> checked = check(alone); !checked.ok())
        quit(Exit::kInvalid, "{}: {}", given.origin, checked.error().message);
    }
  }

 private:
  struct Given {
    std::string value;
    std::string origin;
  };

  // The setting with this name, or else the closest that is within a slip of the hand.
  const Setting* nearest(const std::string& name) const {
    const Setting* best = nullptr;
    size_t best_distance = name.size() < 6 ? 2 : 3;  // "port" is two letters from "host".
    for (const Setting& setting : all_) {
      const size_t distance = edit_distance(name, setting.name);
      if (distance < best_distance) std::tie(best, best_distance) = std::pair(&setting, distance);
    }
    return best;
  }

  std::vector<Setting> all_;
  std::map<std::string, Given> given_;
};

// The loader is of `settings`.
void read_all(Loader& loader, const Settings& settings, const Flags& flags,
              const std::string& config) {
  if (!config.empty()) loader.read_file(config);
  loader.read_environment();
  for (const auto& [name, value] : flags) loader.set(name, value, "--" + name);

  if (!settings.etcd_password_file.empty() && !settings.node.cluster.etcd_password.empty()) {
    quit(Exit::kInvalid, "etcd-password and etcd-password-file are both set; keep one");
  }
  if (!settings.node.cluster.etcd.empty()) loader.check_each(check_cluster_settings);
}

}  // namespace

std::vector<Setting> describe(Settings& settings) {
  using enum Scope;
  node::NodeOptions& node = settings.node;
  control::ClusterOptions& cluster = node.cluster;
  return {
      {"memory", kShared, size(node.memory), "Room for object bytes, such as 400GiB. Required"},
      {"listen", kPerNode, text("HOST:PORT", node.listen), "Port 0 picks a free port"},
      {"advertise", kPerNode, text("HOST:PORT", node.advertise),
       "Where others reach this node, if not at --listen"},
      {"segment", kPerNode, segment(node.segment),
       "A file that keeps the objects through restarts, or none. In a cluster, the default is one "
       "in /dev/shm"},
      {"socket-dir", kPerNode, text("PATH", node.socket_dir),
       "A folder through which other containers reach shared memory, or none"},
      {"lease-ttl", kShared, time(node.lease_ttl), "How long an unreleased lease lasts"},
      {"max-clock-skew", kShared, time(node.max_clock_skew),
       "How far two clocks may drift apart within one lease"},
      {"secret-file", kShared, text("PATH", settings.secret_file),
       "Holds the secret that clients and peers must prove"},
      {"allow-unauthenticated", kPerNode, toggle(node.allow_unauthenticated),
       "Listen beyond loopback without a secret: anyone who connects can read and write"},
      {"require-tls", kShared, toggle(node.require_tls),
       "Encrypt every TCP connection with clients and other nodes. It needs a secret"},
      {"metrics", kPerNode, text("HOST:PORT", settings.metrics),
       "Serves /metrics, /healthz and /readyz over HTTP"},
      {"log-level", kShared, log_level(settings.log_level), "debug, info, warn, error or off"},
      {"max-objects", kShared, count(node.max_objects), "Default: one per 64 bytes of memory"},
      {"max-connections", kShared, count(node.max_connections), "Further ones are refused"},
      {"eviction", kShared, keyword("POLICY", node.eviction), "keep-unread or lru"},
      {"eviction-log", kPerNode, text("PATH", node.eviction_log),
       "Gets a line before each eviction, for audits"},
      {"threads", kShared, count(node.threads), "Control threads. Default: follows the cores"},
      {"fetch-threads", kShared, count(node.fetch_threads),
       "Threads for reads over TCP. Default: follows the cores"},
      {"stall-timeout", kShared, time(node.stall_timeout),
       "How long a silent writer may hold room"},
      {"etcd", kPerNode, urls(cluster.etcd), "Joins the cluster that this etcd records"},
      {"copies", kShared, count(cluster.copies), "Copies of each object in the cluster"},
      {"name", kPerNode, text("NAME", cluster.name), "Keeps clusters that share an etcd apart"},
      {"host", kPerNode, text("NAME", cluster.host), "The failure domain. Default: the host name"},
      {"rack", kPerNode, text("NAME", cluster.rack),
       "Copies go to different racks, once every node names its own"},
      {"repair-rate", kShared, size(node.repair_rate),
       "Bytes a second that repair may send. Default: up to 8GiB, as the load allows"},
      {"rejoin-wait", kShared, time(cluster.rejoin_wait),
       "How long repair waits for this node to return. Default: 75s, or 5s with no segment"},
      {"suspect-after", kShared, time(cluster.suspect_after),
       "How long another node may be silent. Default and minimum: 200ms"},
      {"etcd-ca-file", kPerNode, text("PATH", cluster.etcd_ca_file), "Verifies etcd's certificate"},
      {"etcd-cert-file", kPerNode, text("PATH", cluster.etcd_cert_file), "A client certificate"},
      {"etcd-key-file", kPerNode, text("PATH", cluster.etcd_key_file), "That certificate's key"},
      {"etcd-user", kPerNode, text("NAME", cluster.etcd_user), "The user in etcd"},
      {"etcd-password-file", kPerNode, text("PATH", settings.etcd_password_file),
       "Holds that user's password"},
      {"etcd-password", kPerNode, text("TEXT", cluster.etcd_password),
       "The password itself. As a flag, it shows in the process list"},
  };
}

std::string variable_for(std::string_view name) {
  return kVariablePrefix +
         absl::StrReplaceAll(absl::AsciiStrToUpper(std::string(name)), {{"-", "_"}});
}

Settings read_settings(const Flags& flags, const std::string& config) {
  Settings settings;
  Loader loader(settings);
  read_all(loader, settings, flags, config);
  return settings;
}

Settings load_settings(const Flags& flags, const std::string& config) {
  Settings settings;
  Loader loader(settings);
  read_all(loader, settings, flags, config);
  loader.check_each(check_node_settings);
  if (settings.node.memory == 0) {
    quit(Exit::kInvalid, "memory must be set, and above zero; for example, --memory 4GiB");
  }
  return settings;
}

}  // namespace leasehold::cli
