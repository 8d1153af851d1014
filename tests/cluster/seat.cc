#include "seat.h"

#include <absl/strings/escaping.h>
#include <httplib.h>

#include <thread>

#include "control/records.h"
#include "support/fixture.h"

namespace leasehold::support {
namespace {

using absl::Base64Escape;

control::Keys keys() { return control::Keys("default"); }

}  // namespace

HeldSeat::HeldSeat(std::string etcd_url) : etcd_url_(std::move(etcd_url)) {
  const nlohmann::json entry{{"key", Base64Escape(keys().seat())},
                             {"value", Base64Escape(wire::encode(Member{}))}};
  EXPECT_TRUE(eventually([&] { return !call("put", entry).is_null(); }));
}

HeldSeat::~HeldSeat() {
  EXPECT_FALSE(call("deleterange", {{"key", Base64Escape(keys().seat())}}).is_null());
}

bool HeldSeat::await_nodes(size_t count) const {
  const control::KeyRange nodes = keys().nodes();
  const nlohmann::json range{{"key", Base64Escape(nodes.first)},
                             {"range_end", Base64Escape(nodes.end)}};
  for (const Time end = boot_time() + kLongestStart; boot_time() < end;) {
    if (call("range", range)["kvs"].size() == count) return true;
    std::this_thread::sleep_for(50ms);  // Each look costs etcd a connection.
  }
  return false;
}

nlohmann::json HeldSeat::call(const std::string& verb, const nlohmann::json& request) const {
  httplib::Client client(etcd_url_);
  client.set_read_timeout(kPatience);
  const httplib::Result reply = client.Post("/v3/kv/" + verb, request.dump(), "application/json");
  return reply && reply->status == 200 ? nlohmann::json::parse(reply->body) : nlohmann::json();
}

}  // namespace leasehold::support
