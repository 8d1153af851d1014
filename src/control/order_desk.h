// Takes operators' orders, and tries to record each until its deadline.
#pragma once

#include <list>

#include "control/orders.h"

namespace leasehold::control {

class OrderDesk {
 public:
  OrderDesk(Context& context, DataPlane& data) : context_(context), data_(data) {}

  // Takes either of an order's two requests. See order_ticket.h.
  void take(const nlohmann::json& request, Callback<std::string> done);
  void tick();

 private:
  // It is called again while it gives kUnavailable.
  using Attempt = std::function<void(Callback<std::string>)>;
  struct Pending {
    Attempt attempt;
    Time deadline;
    Callback<std::string> done;
    Pacer pacer;
  };

  Attempt naming(const nlohmann::json& request, const Order& order);
  Attempt recording(const Meaning& meaning, Time deadline);
  void begin(Attempt attempt, Time deadline, Callback<std::string> done);
  void try_once(std::list<Pending>::iterator pending);

  Context& context_;
  DataPlane& data_;
  std::list<Pending> pending_;
};

}  // namespace leasehold::control
