#include "client/queue/queue_views.h"

#include <map>

#include "base/forks.h"
#include "client/internals.h"
#include "client/queue/queue_items.h"

namespace leasehold::client {
namespace {

using Delivery = std::pair<uint64_t, wire::ItemId>;  // A claim, and an item under it.

class Watch {
 public:
  // A forked child begins a new one, since its parent's may be locked.
  static Watch& of_this_process() {
    static constinit std::atomic<Watch*> current{nullptr};
    for (Watch* known = current;;) {
      if (known != nullptr && !known->is_inherited()) return *known;
      auto fresh = std::make_unique<Watch>();
      if (current.compare_exchange_strong(known, fresh.get())) return *fresh.release();
    }
  }

  void add(Delivery delivery, View& view) {
    const std::shared_ptr<const View> watched(new View(view), [this, delivery](const View* last) {
      if (!is_inherited()) close(delivery, *last);
      delete last;
    });
    std::shared_ptr<const ViewState>& state = Internals::state(view);
    state = {watched, state.get()};
    const Lock lock(mutex_);
    items_[delivery].open.emplace(watched.get(), watched);
  }

  Result<> check(Delivery delivery) {
    std::vector<std::shared_ptr<const View>> views;  // The last copy of one locks as it goes.
    {
      const Lock lock(mutex_);
      const auto item = items_.find(delivery);
      if (item == items_.end()) return {};
      LH_TRY(item->second.closed);
      for (const auto& [address, view] : item->second.open) views.push_back(view.lock());
    }
    for (const std::shared_ptr<const View>& view : views) {
      if (view) LH_TRY(view->check());
    }
    return {};
  }

  void forget(Delivery delivery) {
    const Lock lock(mutex_);
    items_.erase(delivery);
  }

 private:
  struct Views {
    std::map<const View*, std::weak_ptr<const View>> open;
    Result<> closed;  // The failure of one that has gone.
  };

  bool is_inherited() const { return forks_ != forks_so_far(); }

  void close(Delivery delivery, const View& view) {
    if (const Lock lock(mutex_); !items_.contains(delivery)) return;
    const Result<> checked = view.check();
    const Lock lock(mutex_);
    const auto item = items_.find(delivery);
    if (item == items_.end()) return;
    if (!checked.ok()) item->second.closed = checked;
    item->second.open.erase(&view);
    if (item->second.open.empty() && item->second.closed.ok()) items_.erase(item);
  }

  const uint64_t forks_ = forks_so_far();
  Mutex mutex_;
  std::map<Delivery, Views> items_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

void watch_views(TakenItem& item, const wire::Held& lease) {
  for (TakenItem& piece : pieces_of(item)) {
    if (piece.view) Watch::of_this_process().add({lease.claim, lease.item}, *piece.view);
  }
}

Result<> check_watched_views(const wire::Held& lease) {
  return Watch::of_this_process().check({lease.claim, lease.item});
}

void stop_watching_views(const wire::Held& lease) {
  Watch::of_this_process().forget({lease.claim, lease.item});
}

}  // namespace leasehold::client
