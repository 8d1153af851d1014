// The calls on the small keys that say which sets there are. Tests put faults between them.
#pragma once

#include "leasehold/client.h"

namespace leasehold::weights {

struct Record {
  std::string value;
  Version version = 0;
};
using RecordList = std::vector<std::optional<Record>>;

struct KeyList {
  std::vector<std::string> keys;
  std::vector<Version> versions;
  bool partial = false;  // It may lack older keys, whose every copy is down.
};

class Records {
 public:
  explicit Records(Client client) : client_(std::move(client)) {}
  virtual ~Records() = default;

  const Client& client() const { return client_; }

  virtual Result<RecordList> get_many(std::span<const std::string> keys, Duration wait);
  virtual Maybe<Version> put(const std::string& key, std::string_view value,
                             const PutOptions& options);
  // Gives whether any of them was removed. With `versions`, what has been put since those stays.
  virtual Result<bool> remove_up_to(std::span<const std::string> keys,
                                    std::span<const Version> versions);
  virtual Result<KeyList> list(const std::string& prefix);

  Maybe<Record> get(const std::string& key, Duration wait = {});
  Result<bool> remove_many(std::span<const std::string> keys) { return remove_up_to(keys, {}); }
  Result<bool> remove(const std::string& key) { return remove_many({&key, 1}); }

 private:
  Client client_;
};

inline std::vector<std::string_view> views_of(std::span<const std::string> keys) {
  return {keys.begin(), keys.end()};
}

template <typename T>
bool failed_with(const Result<T>& result, Errc code) {
  return !result.ok() && result.error().code == code;
}

}  // namespace leasehold::weights
