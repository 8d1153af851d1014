// Puts a few objects at a time, so that the first are stored early and readers can follow.
#include <set>

#include "client/helpers.h"
#include "client/write.h"

namespace leasehold {
namespace {

constexpr size_t kOnTheirWay = 12;  // Enough to fill a link while each passes between its copies.
constexpr size_t kMostAtOnce = 64;
// A put that takes this many times the usual is held up by its node, and makes way for the next.
constexpr int kLate = 2;
constexpr Duration kLeastLate = 100ms;

class PutWindow {
 public:
  bool has_room() const {
    const Time late = boot_time() - std::max(kLate * usual_, kLeastLate);
    return static_cast<size_t>(std::distance(begun_.upper_bound(late), begun_.end())) < kOnTheirWay;
  }
  Time begin() { return *begun_.insert(boot_time()); }
  void end(Time begun) {
    begun_.erase(begun_.find(begun));
    usual_ += (std::min(boot_time() - begun, kLate * usual_) - usual_) / 8;
  }

 private:
  std::multiset<Time> begun_;
  Duration usual_ = 200ms;
};

}  // namespace

Result<> Client::put_in_order(std::span<const PutItem> items) const {
  client::Call call(*cores_->core());
  PutWindow window;
  size_t next = 0;
  Result<> result;
  const auto step = [&](client::Call& own) {
    if (next == items.size() || !result.ok()) return false;
    if (!window.has_room()) {
      rpc::sleep(5ms);
      return true;
    }
    const Time begun = window.begin();
    const Maybe<Version> put =
        client::write_all(own.core(), client::WriteKind::kPut, items.subspan(next++, 1))[0];
    window.end(begun);
    if (!put.ok() && result.ok()) result = put.error();
    return true;
  };
  const Result<> ran = client::run_helpers(call, std::min(items.size(), kMostAtOnce), step);
  return ran.ok() ? result : ran;
}

}  // namespace leasehold
