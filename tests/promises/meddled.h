// Puts faults between the calls by which publishers and collectors keep their records.
#pragma once

#include "weights/records.h"

namespace leasehold::support {

inline const std::string kName = "policy";  // NOLINT(cert-err58-cpp)

struct Step {
  std::string_view call;
  std::string_view key;
  std::string_view value;

  bool puts_manifest() const { return call == "put" && key == kName; }
};
using Meddler = std::function<Result<>(const Step&)>;

// Calls `before` ahead of each call, and fails if that does.
class Meddled final : public weights::Records {
 public:
  Meddled(Client client, Meddler before) : Records(std::move(client)), before_(std::move(before)) {}

  Result<weights::RecordList> get_many(std::span<const std::string> keys, Duration wait) override {
    const Result<> going = before_({"get"});
    return going.ok() ? Records::get_many(keys, wait) : going.error();
  }
  Maybe<Version> put(const std::string& key, std::string_view value,
                     const PutOptions& options) override {
    const Result<> going = before_({"put", key, value});
    return going.ok() ? Records::put(key, value, options) : going.error();
  }
  Result<bool> remove_up_to(std::span<const std::string> keys,
                            std::span<const Version> versions) override {
    const Result<> going = before_({"remove", keys.front()});
    return going.ok() ? Records::remove_up_to(keys, versions) : going.error();
  }
  Result<weights::KeyList> list(const std::string& prefix) override {
    if (copies_down) return weights::KeyList{.partial = true};
    const Result<> going = before_({"list", prefix});
    return going.ok() ? Records::list(prefix) : going.error();
  }

  bool copies_down = false;  // Those of all that it lists.

 private:
  Meddler before_;
};

}  // namespace leasehold::support
