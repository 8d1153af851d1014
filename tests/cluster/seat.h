// Keeps every node from editing the map while this exists, by holding the editor's seat in etcd.
// The first map then has all the nodes that were awaited, however unevenly they started.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace leasehold::support {

class HeldSeat {
 public:
  // Waits for etcd to answer.
  explicit HeldSeat(std::string etcd_url);
  HeldSeat(const HeldSeat&) = delete;
  HeldSeat& operator=(const HeldSeat&) = delete;
  ~HeldSeat();

  // Whether that many nodes register in time.
  bool await_nodes(size_t count) const;

 private:
  // Null if it failed.
  nlohmann::json call(const std::string& verb, const nlohmann::json& request) const;

  const std::string etcd_url_;
};

}  // namespace leasehold::support
