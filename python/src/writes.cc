// The client's puts and removes.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/variant.h>
#include <nanobind/stl/vector.h>

#include <algorithm>

#include "arguments.h"
#include "base/error.h"
#include "client/internals.h"
#include "client/writes/placed_put.h"
#include "errors.h"
#include "held_signals.h"
#include "numbers.h"
#include "operation.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

// The key and value of one put.
struct Entry {
  Entry(nb::handle key, nb::handle value) : key(key), value(value) {}

  PutItem item(const PutOptions& options) const { return value.item(key.text(), options); }

  Key key;
  Value value;
};

// A value that is not bytes is copied into some.
nb::object snapshot_of(nb::handle value) {
  if (PyBytes_CheckExact(value.ptr())) return nb::borrow(value);
  const Value pinned(value);
  const PutItem given = pinned.item();
  nb::object copy = new_bytes(given.size());
  std::byte* end = std::ranges::copy(given.header, contents(copy).data()).out;
  end = std::ranges::copy(given.data, end).out;
  for (const Bytes part : given.rest) end = std::ranges::copy(part, end).out;
  return copy;
}

// Any other iterable may fill one buffer again and again, so its values are copied as they come.
bool holds_its_items(nb::handle items) {
  PyObject* const object = items.ptr();
  return PyList_CheckExact(object) || PyTuple_CheckExact(object) || PyDictItems_Check(object) ||
         PyDictValues_Check(object);
}

// Gives convert(item, is_passing) for each item. One that is passing must be copied.
template <typename Convert>
auto convert_each(nb::handle items, Convert convert) {
  std::vector<decltype(convert(items, false))> converted;
  if (holds_its_items(items)) {
    const nb::tuple all = to_tuple(items);
    converted.reserve(all.size());
    for (const nb::handle item : all) converted.push_back(convert(item, false));
    return converted;
  }
  const nb::object each = nb::steal(may_run_python([&] { return PyObject_GetIter(items.ptr()); }));
  if (!each.is_valid()) throw nb::python_error();
  while (PyObject* item = may_run_python([&] { return PyIter_Next(each.ptr()); }))
    converted.push_back(convert(nb::steal(item), true));
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
  return converted;
}

std::vector<Entry> to_entries(nb::handle items) {
  const nb::object pairs =
      nb::hasattr(items, "items") ? call_back(items.attr("items")) : nb::borrow(items);
  return convert_each(pairs, [](nb::handle item, bool is_passing) -> Entry {
    if (!nb::isinstance<nb::tuple>(item) || nb::len(item) != 2)
      raise_type_error("put_many takes a mapping or (key, data) tuples", item);
    const nb::handle value = PyTuple_GET_ITEM(item.ptr(), 1);
    return {PyTuple_GET_ITEM(item.ptr(), 0), is_passing ? snapshot_of(value) : nb::borrow(value)};
  });
}

// Each key is paired with its value by its place. A lone buffer would be taken for its elements.
std::vector<Value> to_values(nb::handle values) {
  PyObject* const object = values.ptr();
  if (PyAnySet_Check(object) || PyUnicode_Check(object) || PyBytes_Check(object) ||
      PyByteArray_Check(object) || PyMemoryView_Check(object) || nb::hasattr(values, "keys"))
    raise_type_error("put_many_under takes values in order, as in a list", values);
  return convert_each(values, [](nb::handle value, bool is_passing) {
    return Value(is_passing ? snapshot_of(value) : nb::borrow(value));
  });
}

// An option for all of a batch, or one for each of its values.
template <typename T>
using OneOrEach = std::variant<T, std::vector<T>>;
using ReadsOfEach = OneOrEach<std::optional<Strict<int64_t>>>;
using TtlOfEach = OneOrEach<std::optional<Strict<double>>>;

template <typename T>
T option_for(const OneOrEach<T>& option, size_t value) {
  return option.index() == 0 ? std::get<0>(option) : T(std::get<1>(option)[value]);
}

template <typename T>
bool is_for_each(const OneOrEach<T>& option, std::string_view name, size_t values) {
  const std::vector<T>* each = std::get_if<1>(&option);
  if (each != nullptr && each->size() != values) {
    raise(fail(Errc::kInvalidArgument, "{} has {} entries, for {} values", name, each->size(),
               values));
  }
  return each != nullptr;
}

// Gives one for each value, or else one for all.
std::vector<Retention> to_retentions(size_t values, const OneOrEach<bool>& keep,
                                     const ReadsOfEach& reads, const TtlOfEach& ttl) {
  const bool differ =
      std::max({is_for_each(keep, "keep", values), is_for_each(reads, "reads", values),
                is_for_each(ttl, "ttl", values)});
  std::vector<Retention> retentions(differ ? values : 1);
  for (size_t i = 0; i < retentions.size(); ++i) {
    retentions[i] =
        to_put_options(0, option_for(keep, i), option_for(reads, i), option_for(ttl, i), false)
            .retention;
  }
  return retentions;
}

class Put {
 public:
  Put(nb::handle key, nb::handle data, double wait, bool keep, std::optional<int64_t> reads,
      std::optional<double> ttl, bool if_absent)
      : entry_(key, data), item_(entry_.item(to_put_options(wait, keep, reads, ttl, if_absent))) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    version_ = std::move(client.put_many({&item_, 1})[0]);
  }
  nb::object finish() { return nb::cast(unwrap(std::move(version_))); }

  Discarded discarded() const {
    return {.keys = item_.options.if_absent ? entry_.key.alone() : Keys(), .replaced = true};
  }

 private:
  Entry entry_;
  PutItem item_;
  Maybe<Version> version_;
};

class PutMany {
 public:
  PutMany(nb::handle items, double wait, bool keep, std::optional<int64_t> reads,
          std::optional<double> ttl, bool if_absent, bool return_exceptions)
      : options_(to_put_options(wait, keep, reads, ttl, if_absent)),
        entries_(to_entries(items)),
        return_exceptions_(return_exceptions) {
    if (!if_absent) return;
    for (const Entry& entry : entries_) conditional_.push_back(entry.key.text());
  }

  void run(const Client& client, WithGil /*with_gil*/) { versions_ = client.put_many(items()); }
  nb::object finish() { return unwrap_batch(std::move(versions_), return_exceptions_, kCast); }

  Discarded discarded() const { return {.keys = conditional_, .replaced = true}; }

 private:
  std::vector<PutItem> items() const {
    std::vector<PutItem> batch;
    batch.reserve(entries_.size());
    for (const Entry& entry : entries_) batch.push_back(entry.item(options_));
    return batch;
  }

  PutOptions options_;
  std::vector<Entry> entries_;
  std::vector<std::string_view> conditional_;
  bool return_exceptions_;
  std::vector<Maybe<Version>> versions_;
};

// Values whose keys have not reached the caller by its end, as after a cancellation, are removed.
class PlacedValues {
 public:
  PlacedValues(nb::handle prefix, std::vector<Value> values, const PutOptions& options,
               nb::handle near, std::optional<int64_t> copies)
      : prefix_(prefix),
        values_(std::move(values)),
        options_{options.retention, options.wait, {}, to_copies(copies)} {
    if (!near.is_none()) options_.near = near_.emplace(near).text();
  }
  PlacedValues(const PlacedValues&) = delete;
  PlacedValues& operator=(const PlacedValues&) = delete;
  ~PlacedValues() {
    if (core_) client::discard_placed(*core_, keys_);
  }

  void run(const Client& client, WithGil /*with_gil*/) {
    absl::InlinedVector<PutValue, 1> values;
    values.reserve(values_.size());
    for (const Value& value : values_) {
      const PutItem item = value.item();
      values.push_back({item.data, item.header, item.rest});
    }
    for (size_t i = 0; i < retentions_.size(); ++i) values[i].retention = retentions_[i];
    core_ = client::Internals::core(client);
    keys_ = client::put_placed(*core_, prefix_.text(), values, options_);
  }

 protected:
  size_t size() const { return values_.size(); }
  void retain(std::vector<Retention> retentions) {
    if (retentions.size() == 1) {
      options_.retention = retentions[0];
    } else {
      retentions_ = std::move(retentions);
    }
  }

  // A signal's handler that raised just after the call would drop its result. So those that are due
  // run first, and later ones wait for a batch that is large enough to take a while over this.
  template <typename Convert>
  nb::object hand_over_keys(Convert convert) {
    constexpr size_t kWorthHoldingSignals = 16;
    std::optional<HeldSignals> held;
    if (keys_.size() >= kWorthHoldingSignals) held.emplace();
    values_.clear();
    if (may_run_python(PyErr_CheckSignals) != 0) throw nb::python_error();
    return convert(std::exchange(keys_, {}));
  }

 private:
  Key prefix_;
  std::optional<Key> near_;
  std::vector<Value> values_;
  std::vector<Retention> retentions_;  // If the values have their own.
  PlaceOptions options_;
  std::shared_ptr<client::Core> core_;
  std::vector<Result<std::string>> keys_;
};

class PutUnder : public PlacedValues {
 public:
  PutUnder(nb::handle prefix, nb::handle data, double wait, bool keep, std::optional<int64_t> reads,
           std::optional<double> ttl, nb::handle near, std::optional<int64_t> copies)
      : PlacedValues(prefix, alone(data), to_put_options(wait, keep, reads, ttl, false), near,
                     copies) {}
  nb::object finish() {
    return hand_over_keys([](auto keys) { return key_text(unwrap(std::move(keys[0]))); });
  }

 private:
  static std::vector<Value> alone(nb::handle data) {
    std::vector<Value> values;
    values.emplace_back(data);
    return values;
  }
};

class PutManyUnder : public PlacedValues {
 public:
  PutManyUnder(nb::handle prefix, nb::handle values, double wait, const OneOrEach<bool>& keep,
               const ReadsOfEach& reads, const TtlOfEach& ttl, nb::handle near,
               std::optional<int64_t> copies, bool return_exceptions)
      : PlacedValues(prefix, to_values(values), {.wait = to_duration(wait, "wait")}, near, copies),
        return_exceptions_(return_exceptions) {
    retain(to_retentions(size(), keep, reads, ttl));
  }
  nb::object finish() {
    return hand_over_keys(
        [&](auto keys) { return unwrap_batch(std::move(keys), return_exceptions_, key_text); });
  }

 private:
  bool return_exceptions_;
};

class Remove {
 public:
  explicit Remove(nb::handle key) : key_(key) {}
  void run(const Client& client, WithGil /*with_gil*/) { existed_ = client.remove(key_.text()); }
  nb::object finish() { return nb::cast(unwrap(std::move(existed_))); }
  Discarded discarded() const { return {key_.alone()}; }

 private:
  Key key_;
  Result<bool> existed_;
};

class RemoveMany {
 public:
  RemoveMany(nb::handle keys, bool return_exceptions)
      : keys_(keys), return_exceptions_(return_exceptions) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    existed_ = client.remove_many(keys_.keys());
  }
  nb::object finish() { return unwrap_batch(std::move(existed_), return_exceptions_, kCast); }
  Discarded discarded() const { return {keys_.keys()}; }

 private:
  KeyList keys_;
  bool return_exceptions_;
  std::vector<Result<bool>> existed_;
};

class RemovePrefix {
 public:
  RemovePrefix() : prefix_(nb::str("")) {}  // Of every key.
  explicit RemovePrefix(nb::handle prefix) : prefix_(prefix), is_given_(true) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    removed_ =
        is_given_ ? client.remove_prefix(prefix_.text(), &partial_) : client.remove_all(&partial_);
  }
  nb::object finish() {
    nb::object removed = nb::cast(unwrap(std::move(removed_)));
    if (partial_) call_back(nb::module_::import_("leasehold._listing").attr("warn_of_uncounted"));
    return removed;
  }
  Discarded discarded() const {
    return is_given_ && prefix_.text().empty() ? Discarded() : Discarded{.prefix = prefix_.text()};
  }

 private:
  Key prefix_;
  bool is_given_ = false;
  Result<uint64_t> removed_;
  bool partial_ = false;
};

}  // namespace

void bind_writes(ClientClass& client) {
  using nb::handle;
  using std::optional;
  client.def_static("_holds_its_items", holds_its_items, "items"_a.none());
  define<Put, handle, handle, double, bool, optional<int64_t>, optional<double>, bool>(
      client, "put", "key"_a.none(), "data"_a.none(), nb::kw_only(), "wait"_a = 0.0,
      "keep"_a = false, "reads"_a = nb::none(), "ttl"_a = nb::none(), "if_absent"_a = false,
      "Stores any buffer. Gives the new version, or None if `if_absent` found the key.");
  define<PutMany, handle, double, bool, optional<int64_t>, optional<double>, bool, bool>(
      client, "put_many", "items"_a, nb::kw_only(), "wait"_a = 0.0, "keep"_a = false,
      "reads"_a = nb::none(), "ttl"_a = nb::none(), "if_absent"_a = false,
      "return_exceptions"_a = false, "put() for each item of a mapping, or each pair.");
  define<PutUnder, handle, handle, double, bool, optional<int64_t>, optional<double>, handle,
         optional<int64_t>>(
      client, "put_under", "prefix"_a.none(), "data"_a.none(), nb::kw_only(), "wait"_a = 0.0,
      "keep"_a = false, "reads"_a = nb::none(), "ttl"_a = nb::none(), "near"_a = nb::none(),
      "copies"_a = nb::none(),
      "Stores any buffer under a new key that begins with `prefix`, and gives that key. The value "
      "goes to this host's node, or to that of the host `near`. `copies=1` keeps one copy.");
  define<PutManyUnder, handle, handle, double, OneOrEach<bool>, ReadsOfEach, TtlOfEach, handle,
         optional<int64_t>, bool>(
      client, "put_many_under", "prefix"_a.none(), "values"_a, nb::kw_only(), "wait"_a = 0.0,
      "keep"_a = false, "reads"_a = nb::none(), "ttl"_a = nb::none(), "near"_a = nb::none(),
      "copies"_a = nb::none(), "return_exceptions"_a = false,
      "put_under() for each value. `keep`, `reads` and `ttl` may be lists, with an entry for "
      "each.");
  define<Remove, handle>(
      client, "remove", "key"_a.none(),
      "Hides the key at once, frees it at the last release, and says whether it existed.");
  define<RemoveMany, handle, bool>(client, "remove_many", "keys"_a, nb::kw_only(),
                                   "return_exceptions"_a = false, "remove() for each key.");
  define<RemovePrefix, handle>(
      client, "remove_prefix", "prefix"_a.none(),
      "Removes every key that starts with `prefix`, and gives their number.");
  define<RemovePrefix>(client, "remove_all",
                       "Removes every key of every job, and gives their number.");
}

}  // namespace leasehold::python
