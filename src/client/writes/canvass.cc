#include "client/writes/canvass.h"

#include "client/placement/placement.h"

namespace leasehold::client {

size_t Canvass::add(const Chain& chain, std::span<const uint16_t> members, std::string key) {
  if (key.empty()) {
    FreshKeys& keys = call_.core().part<Placement>().fresh_keys;
    keys.make(key, prefix_, keys.take_numbers(1), chain.partition(call_.random()),
              routes_.map.hashing);
  }
  for (const uint16_t member : members) asked_.push_back({member, key});
  return asked_.size() - members.size();
}

void Canvass::run(Duration time, absl::FunctionRef<bool()> enough) {
  Call brief = call_.briefly(time);
  began_ = brief.started();
  Round round(brief, *this);
  for (size_t i = 0; i < asked_.size(); ++i) round.add(*routes_.endpoints[asked_[i].member], i);
  Driver driver(brief);
  round.begin(driver);
  driver.run(enough, began_ + time);
}

bool Canvass::emit(size_t item, uint32_t id, Stream& stream) {
  wire::append_request(stream.out.text(), id, wire::AskOutlook{asked_[item].key, size_});
  return true;
}

void Canvass::on_reply(size_t item, const Reply& reply) {
  const Result<wire::NodeOutlook> node = reply.as_reply_to<wire::AskOutlook>();
  if (node.ok()) asked_[item].answer = {*node, reply.now - began_};
}

}  // namespace leasehold::client
