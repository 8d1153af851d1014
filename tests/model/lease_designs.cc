#include "lease_designs.h"

#include <array>
#include <set>
#include <vector>

namespace leasehold::model {
namespace {

using lease::Timing;
using lease::Token;

// It leaves out the store's generation check, so the watermark alone must survive slot reuse.
class Real final : public Design {
 public:
  Real(const Clock& clock, Timing timing, lease::LeaseBook::Limits limits)
      : time_(clock), limits_(limits), book_(timing, limits) {}

  Token grant(uint32_t slot, Time /*arrived*/) override {
    // Other objects' grants, so that a schedule spans many blocks of the spent set.
    for (int i = 0; i < 64; ++i) book_.grant(bystander_, time_.now());
    Token token{incarnation_, slot, 0, book_.grant(leases_.at(slot), time_.now())};
    signer_.sign(token);
    return token;
  }
  void release(const Token& token) override {
    if (accepts(token)) book_.release(leases_.at(token.slot), token.sequence, time_.now());
  }
  std::optional<Token> renew(const Token& old) override {
    if (!accepts(old) || !book_.live(leases_.at(old.slot), old.sequence, time_.now())) return {};
    return grant(old.slot, {});
  }
  bool held(uint32_t slot) override {
    book_.trim(time_.now());
    return leases_.at(slot).held(time_.now());
  }
  void reuse(uint32_t slot) override {
    book_.expire(leases_.at(slot), time_.now());
    book_.reset(leases_.at(slot));
  }
  void restart() override {
    ++incarnation_;
    book_ = lease::LeaseBook(book_.timing(), limits_);
    book_.reset(bystander_);
    for (lease::FoldedLease& lease : leases_) book_.inherit(lease, time_.now(), kNever);
  }

 private:
  bool accepts(const Token& token) const {
    return signer_.genuine(token) && token.incarnation == incarnation_;
  }

  ForwardTime time_;
  lease::LeaseBook::Limits limits_;
  lease::LeaseBook book_;
  lease::TokenSigner signer_{{1, 2, 3}};
  std::array<lease::FoldedLease, kSlots> leases_;
  lease::FoldedLease bystander_;
  uint64_t incarnation_ = 1;
};

class Plain final : public Design {
 public:
  Plain(const Clock& clock, Timing timing) : clock_(clock), timing_(timing) {}

  Token grant(uint32_t slot, Time arrived) override {
    State& state = current(slot);
    const Time deadline = arrived + timing_.ttl + timing_.skew / 2;
    ++state.count;
    state.expiry = std::max(state.expiry, deadline);
    return {.slot = slot, .sequence = static_cast<uint64_t>(deadline.count())};
  }
  void release(const Token& token) override {
    State& state = current(token.slot);
    if (Time(token.sequence) > state.watermark && --state.count == 0) state.close();
  }
  bool held(uint32_t slot) override { return current(slot).count > 0; }

 private:
  struct State {
    Time expiry{0};
    Time watermark{0};
    int count = 0;
    void close() { *this = {.watermark = std::max(watermark, expiry)}; }
  };

  State& current(uint32_t slot) {
    if (clock_.now() >= states_.at(slot).expiry) states_.at(slot).close();
    return states_.at(slot);
  }

  const Clock& clock_;
  Timing timing_;
  std::array<State, kSlots> states_;
};

class Stretching final : public Design {
 public:
  Stretching(const Clock& clock, Timing timing, Duration open_for)
      : clock_(clock), timing_(timing), open_for_(open_for) {}

  Token grant(uint32_t slot, Time /*arrived*/) override {
    std::vector<Window>& windows = current(slot);
    if (windows.empty() || clock_.now() - windows.back().opened > open_for_) {
      windows.push_back({.opened = clock_.now(), .first = last_ + 1});
    }
    ++windows.back().count;
    windows.back().expiry = clock_.now() + timing_.ttl + timing_.skew / 2;
    windows.back().last = ++last_;
    return {.slot = slot, .sequence = last_};
  }
  void release(const Token& token) override {
    if (!spent_.insert(token.sequence).second) return;
    for (Window& window : current(token.slot)) {
      if (token.sequence >= window.first && token.sequence <= window.last) --window.count;
    }
  }
  bool held(uint32_t slot) override { return !current(slot).empty(); }

 private:
  struct Window {
    Time opened{0};
    Time expiry{0};
    uint64_t first = 0;
    uint64_t last = 0;
    int count = 0;
  };

  std::vector<Window>& current(uint32_t slot) {
    std::erase_if(windows_.at(slot), [this](const Window& window) {
      return window.count == 0 || clock_.now() >= window.expiry;
    });
    return windows_.at(slot);
  }

  const Clock& clock_;
  Timing timing_;
  Duration open_for_;
  std::array<std::vector<Window>, kSlots> windows_;
  std::set<uint64_t> spent_;
  uint64_t last_ = 0;
};

}  // namespace

DesignMaker real_design(lease::LeaseBook::Limits limits) {
  return [limits](const Clock& clock, Timing timing) {
    return std::make_unique<Real>(clock, timing, limits);
  };
}

DesignMaker plain_design() {
  return [](const Clock& clock, Timing timing) { return std::make_unique<Plain>(clock, timing); };
}

DesignMaker unsealed_design() {
  return [](const Clock& clock, Timing timing) {
    return std::make_unique<Stretching>(clock, timing, Duration::max());
  };
}

DesignMaker stretching_design() {
  return [](const Clock& clock, Timing timing) {
    return std::make_unique<Stretching>(clock, timing, timing.skew / 2);
  };
}

}  // namespace leasehold::model
