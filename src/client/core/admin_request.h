// An operator's request. A node answers an order by asking to have it confirmed, and this does so
// with the time that the call has left. See control/order_ticket.h.
#pragma once

#include "client/core/call.h"

namespace leasehold::client {

class AdminRequest {
 public:
  explicit AdminRequest(std::string_view json) : json_(json) {}

  // One attempt. Any later one means the state that the first node to answer has named.
  Result<std::string> send(Call& call, Endpoint& node, Duration silence_timeout = kNever);

 private:
  std::string json_;
};

}  // namespace leasehold::client
