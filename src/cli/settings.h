// Each setting of a node is declared once, and is read by the same code from a flag, a LEASEHOLD_*
// variable or a TOML file, which override each other in that order.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "node/node.h"

namespace leasehold::cli {

struct Settings {
  node::NodeOptions node;
  std::string secret_file;
  std::string etcd_password_file;
  std::string metrics;
  std::string log_level = "info";
};

// Where a setting's value goes.
struct Field {
  std::string kind;     // For the help: SIZE, TIME and so on. Empty for a switch.
  std::string initial;  // Its default, if there is one to show.
  std::function<void(const std::string&)> set;
};

// Whether `up` hands a setting on to all of its nodes, or decides it for each.
enum class Scope : uint8_t { kShared, kPerNode };

struct Setting {
  std::string name;
  Scope scope;
  Field field;
  std::string help;
};

std::vector<Setting> describe(Settings& settings);

// "lease-ttl" gives LEASEHOLD_LEASE_TTL.
std::string variable_for(std::string_view name);

using Flags = std::map<std::string, std::string>;  // By the setting's name.

// `config` is the path of a TOML file, or empty.
Settings read_settings(const Flags& flags, const std::string& config);
// The same, but they must be enough to run a node.
Settings load_settings(const Flags& flags, const std::string& config);

}  // namespace leasehold::cli
