// A list that reads and copies as a vector does, but whose versions can share what they have in
// common: with() costs two bytes for each element, and otherwise only what it changes. Equal
// elements are then stored once, as one kind, and a search tests each kind once.
//
// Invariant: an element that is shared is never written. A copy shares nothing, and any access that
// is not const first gives the list elements of its own, which voids references as growth would.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <functional>
#include <iterator>
#include <memory>
#include <span>
#include <unordered_map>
#include <utility>
#include <vector>

namespace leasehold {

// Equal elements must have the same `digest()`. There are at most 2^14.
template <typename T>
class SharedList {
 public:
  using value_type = T;
  class const_iterator;
  class Front;

  // Element i is `kinds[picks[i]]`.
  struct Folded {
    std::vector<T> kinds;
    std::vector<uint16_t> picks;
  };

  SharedList() = default;
  SharedList(std::vector<T> elements) : own_(std::move(elements)) {}  // NOLINT(*-explicit-*)
  SharedList(std::initializer_list<T> elements) : own_(elements) {}
  SharedList(const SharedList& other) : own_(other.begin(), other.end()) {}
  SharedList(SharedList&&) noexcept = default;
  SharedList& operator=(const SharedList& other) { return *this = SharedList(other); }
  SharedList& operator=(SharedList&&) noexcept = default;
  ~SharedList() = default;

  size_t size() const { return own_.size() + picks_.size(); }
  bool empty() const { return size() == 0; }
  const T& operator[](size_t i) const {
    return picks_.empty() ? own_[i] : *kinds_[picks_[i]].value;
  }
  const_iterator begin() const { return {this, 0}; }
  const_iterator end() const { return {this, size()}; }

  T& operator[](size_t i) { return own()[i]; }
  auto begin() { return own().begin(); }
  auto end() { return own().end(); }
  void clear() { *this = {}; }
  void assign(size_t size, const T& value) { own().assign(size, value); }
  void resize(size_t size, const T& value = {}) { own().resize(size, value); }
  void push_back(T value) { own().push_back(std::move(value)); }
  T& emplace_back() { return own().emplace_back(); }

  bool agrees_at(size_t i, const SharedList& other) const {
    return &(*this)[i] == &other[i] || (*this)[i] == other[i];
  }
  bool operator==(const SharedList& other) const {
    bool equal = size() == other.size();
    for (size_t i = 0; equal && i < size(); ++i) equal = agrees_at(i, other);
    return equal;
  }

  bool any(auto test) const {
    return std::ranges::any_of(own_, test) || std::ranges::any_of(kinds_, [&](const Kind& kind) {
             return kind.uses > 0 && std::invoke(test, *kind.value);
           });
  }
  // The places of the elements that pass, in order.
  std::vector<uint16_t> where(auto test) const {
    std::vector<uint16_t> places;
    for (size_t i = 0; i < own_.size(); ++i) {
      if (std::invoke(test, own_[i])) places.push_back(i);
    }
    std::vector<uint8_t> passes(kinds_.size());
    size_t left = 0;
    for (size_t i = 0; i < kinds_.size(); ++i) {
      passes[i] = kinds_[i].uses > 0 && std::invoke(test, *kinds_[i].value);
      left += passes[i] * kinds_[i].uses;
    }
    for (size_t i = 0; places.size() < left; ++i) {
      if (passes[picks_[i]] != 0) places.push_back(i);
    }
    return places;
  }

  Folded fold() const {
    const auto digest = [](const T* each) { return each->digest(); };
    const auto equal = [](const T* a, const T* b) { return a == b || *a == *b; };
    std::unordered_map<const T*, uint16_t, decltype(digest), decltype(equal)> seen;
    Folded folded;
    folded.picks.reserve(size());
    for (const T& each : *this) {
      const auto [kind, is_new] = seen.try_emplace(&each, folded.kinds.size());
      if (is_new) folded.kinds.push_back(each);
      folded.picks.push_back(kind->second);
    }
    return folded;
  }

  // Each pick must name a kind.
  static SharedList unfold(Folded folded) {
    SharedList list;
    const std::vector<T>& kinds = *list.batches_.emplace_back(
        std::make_shared<const std::vector<T>>(std::move(folded.kinds)));
    list.kinds_.reserve(kinds.size());
    for (const T& kind : kinds) list.kinds_.push_back({&kind});
    list.picks_ = std::move(folded.picks);
    for (const uint16_t pick : list.picks_) ++list.kinds_[pick].uses;
    return list;
  }

  // This list with `values[i]` at `places[i]`, each of which must be within it.
  SharedList with(std::span<const uint16_t> places, const SharedList& values) const {
    SharedList next = share();
    if (places.empty()) return next;
    const SharedList added = unfold(values.fold());
    const size_t first = next.kinds_.size();
    next.kinds_.insert(next.kinds_.end(), added.kinds_.begin(), added.kinds_.end());
    next.batches_.push_back(added.batches_[0]);
    for (size_t i = 0; i < places.size(); ++i)
      --next.kinds_[std::exchange(next.picks_[places[i]], first + added.picks_[i])].uses;
    next.added_ += added.kinds_.size() + kCostOfABatch;
    if (next.added_ < size() / 2) return next;
    return unfold(next.fold());
  }

 private:
  struct Kind {
    const T* value = nullptr;
    size_t uses = 0;
  };

  // So that batches are few enough to copy.
  static constexpr size_t kCostOfABatch = 16;

  SharedList share() const {
    if (picks_.empty()) return unfold(fold());
    SharedList list;
    list.picks_ = picks_;
    list.kinds_ = kinds_;
    list.batches_ = batches_;
    list.added_ = added_;
    return list;
  }

  // The batches stay, for an argument that refers to one of their elements.
  std::vector<T>& own() {
    if (picks_.empty()) return own_;
    own_.reserve(picks_.size());
    for (const uint16_t pick : picks_) own_.push_back(*kinds_[pick].value);
    picks_.clear();
    kinds_.clear();
    return own_;
  }

  // One of these two is empty.
  std::vector<T> own_;
  std::vector<uint16_t> picks_;
  std::vector<Kind> kinds_;
  std::vector<std::shared_ptr<const std::vector<T>>> batches_;
  size_t added_ = 0;  // Since it was last folded, which drops the kinds that are out of use.
};

template <typename T>
class SharedList<T>::const_iterator {
 public:
  using iterator_category = std::random_access_iterator_tag;
  using value_type = T;
  using difference_type = ptrdiff_t;
  using pointer = const T*;
  using reference = const T&;

  const_iterator() = default;
  const_iterator(const SharedList* list, size_t at) : list_(list), at_(at) {}

  const T& operator*() const { return (*list_)[at_]; }
  const T* operator->() const { return &**this; }
  const T& operator[](ptrdiff_t steps) const { return *(*this + steps); }

  const_iterator& operator+=(ptrdiff_t steps) { return *this = *this + steps; }
  const_iterator& operator-=(ptrdiff_t steps) { return *this += -steps; }
  const_iterator& operator++() { return *this += 1; }
  const_iterator& operator--() { return *this -= 1; }
  const_iterator operator++(int) { return {list_, at_++}; }
  const_iterator operator--(int) { return {list_, at_--}; }
  const_iterator operator+(ptrdiff_t steps) const { return {list_, at_ + steps}; }
  const_iterator operator-(ptrdiff_t steps) const { return {list_, at_ - steps}; }
  friend const_iterator operator+(ptrdiff_t steps, const_iterator from) { return from + steps; }
  ptrdiff_t operator-(const_iterator other) const { return at_ - other.at_; }

  bool operator==(const_iterator other) const { return at_ == other.at_; }
  auto operator<=>(const_iterator other) const { return at_ <=> other.at_; }

 private:
  const SharedList* list_ = nullptr;
  size_t at_ = 0;
};

// A view of the first elements of a list.
template <typename T>
class SharedList<T>::Front {
 public:
  Front(const SharedList& list, size_t most) : list_(&list), size_(std::min(list.size(), most)) {}

  size_t size() const { return size_; }
  const_iterator begin() const { return {list_, 0}; }
  const_iterator end() const { return {list_, size_}; }

 private:
  const SharedList* list_;
  size_t size_;
};

}  // namespace leasehold
