// The client's puts and removes.
#include <nanobind/stl/optional.h>

#include <algorithm>

#include "arguments.h"
#include "errors.h"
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

Entry to_entry(nb::handle item) {
  if (!nb::isinstance<nb::tuple>(item) || nb::len(item) != 2) {
    raise_type_error("put_many takes a mapping or (key, data) tuples", item);
  }
  return {PyTuple_GET_ITEM(item.ptr(), 0), PyTuple_GET_ITEM(item.ptr(), 1)};
}

Entry to_copied_entry(nb::handle item) {
  Entry entry = to_entry(item);
  if (PyBytes_CheckExact(PyTuple_GET_ITEM(item.ptr(), 1))) return entry;
  const PutItem given = entry.value.item();
  const nb::object copy = new_bytes(given.size());
  std::byte* end = std::ranges::copy(given.header, contents(copy).data()).out;
  end = std::ranges::copy(given.data, end).out;
  for (const Bytes part : given.rest) end = std::ranges::copy(part, end).out;
  return {PyTuple_GET_ITEM(item.ptr(), 0), copy};
}

// Any other iterable may fill one buffer again and again, so its values are copied as they come.
bool holds_its_items(nb::handle items) {
  PyObject* const object = items.ptr();
  return PyList_CheckExact(object) || PyTuple_CheckExact(object) || PyDictItems_Check(object) ||
         PyDictValues_Check(object);
}

std::vector<Entry> to_entries(nb::handle items) {
  const nb::object pairs =
      nb::hasattr(items, "items") ? call_back(items.attr("items")) : nb::borrow(items);
  std::vector<Entry> entries;
  if (holds_its_items(pairs)) {
    const nb::tuple all = to_tuple(pairs);
    entries.reserve(all.size());
    for (const nb::handle item : all) entries.push_back(to_entry(item));
    return entries;
  }
  const nb::object each = nb::steal(may_run_python([&] { return PyObject_GetIter(pairs.ptr()); }));
  if (!each.is_valid()) throw nb::python_error();
  while (PyObject* item = may_run_python([&] { return PyIter_Next(each.ptr()); }))
    entries.push_back(to_copied_entry(nb::steal(item)));
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
  return entries;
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
