// Reads a flat TOML file into text, as if each entry had been given as a flag.
#pragma once

#include <string>
#include <vector>

namespace leasehold::cli {

struct ConfigEntry {
  std::string key;
  std::string value;  // The items of an array are joined by commas.
  std::string place;  // PATH:LINE
};

std::vector<ConfigEntry> read_config_file(const std::string& path);

}  // namespace leasehold::cli
