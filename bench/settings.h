// A workload's settings: its TOML file over those it names as `base`, then the user's choices.
// Every value has the kind of its default, and is checked when it is set.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "leasehold/types.h"

namespace leasehold::bench {

class Settings {
 public:
  enum class Kind : uint8_t { kText, kFlag, kCount, kNumber, kSize, kTime };
  struct Entry {
    Kind kind = Kind::kText;
    bool is_list = false;
    std::vector<std::string> values;
    std::string help;
    bool chosen = false;  // By the user, so it does not shrink.
    bool follows_cores = false;
    bool follows_memory = false;
  };

  // From the built-in file workloads/NAME.toml.
  explicit Settings(const std::string& workload);

  const std::map<std::string, Entry>& entries() const { return entries_; }
  // Commas separate the values of a list.
  void choose(const std::string& key, const std::string& value);
  void choose_from_file(const std::string& path);
  Settings with(const std::string& key, const std::string& value) const;
  // Scales defaults written for 32 cores down to `cores`, and a node down to `room` bytes.
  void shrink(unsigned cores, uint64_t room);

  const std::vector<std::string>& list(const std::string& key) const;
  const std::string& text(const std::string& key) const { return list(key).front(); }
  bool flag(const std::string& key) const { return text(key) == "true"; }
  double number(const std::string& key) const;
  uint64_t count(const std::string& key) const;  // A whole number or a size.
  uint64_t positive(const std::string& key) const;
  Duration time(const std::string& key) const;

 private:
  void load(const std::string& workload);

  std::map<std::string, Entry> entries_;
};

// The text of each built-in workload file, by name. The build generates it.
const std::map<std::string, std::string>& workload_files();

}  // namespace leasehold::bench
