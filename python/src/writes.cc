// The client's puts and removes.
#include <nanobind/stl/optional.h>

#include "arguments.h"
#include "client.h"
#include "errors.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

// The key and value of one put.
struct Entry {
  Entry(nb::handle key, nb::handle value) : key(key), value(value) {}

  PutItem item(const PutOptions& options) const {
    return {key.text(), value.data.bytes(), options, value.header.bytes()};
  }

  Key key;
  Value value;
};

std::vector<Entry> to_entries(nb::handle items) {
  const nb::tuple pairs = to_tuple(nb::hasattr(items, "items") ? items.attr("items")() : items);
  std::vector<Entry> entries;
  entries.reserve(pairs.size());
  for (const nb::handle item : pairs) {
    if (!nb::isinstance<nb::tuple>(item) || nb::len(item) != 2) {
      raise_type_error("put_many takes a mapping or (key, data) tuples", item);
    }
    entries.emplace_back(PyTuple_GET_ITEM(item.ptr(), 0), PyTuple_GET_ITEM(item.ptr(), 1));
  }
  return entries;
}

std::optional<Version> put(const PyClient& self, nb::handle key, nb::handle data, double wait,
                           bool keep, std::optional<int64_t> reads, std::optional<double> ttl,
                           bool if_absent) {
  const Entry entry(key, data);
  const PutItem item = entry.item(to_put_options(wait, keep, reads, ttl, if_absent));
  return unwrap(self.run([&](const Client& c) { return std::move(c.put_many({&item, 1})[0]); }));
}

nb::object put_many(const PyClient& self, nb::handle items, double wait, bool keep,
                    std::optional<int64_t> reads, std::optional<double> ttl, bool if_absent,
                    bool return_exceptions) {
  const PutOptions options = to_put_options(wait, keep, reads, ttl, if_absent);
  const std::vector<Entry> entries = to_entries(items);
  std::vector<PutItem> batch;
  batch.reserve(entries.size());
  for (const Entry& entry : entries) batch.push_back(entry.item(options));
  return unwrap_batch(self.run([&](const Client& c) { return c.put_many(batch); }),
                      return_exceptions, kCast);
}

bool remove(const PyClient& self, nb::handle key) {
  const Key name(key);
  return unwrap(self.run([&](const Client& c) { return c.remove(name.text()); }));
}

nb::object remove_many(const PyClient& self, nb::handle keys, bool return_exceptions) {
  const KeyList names(keys);
  return unwrap_batch(self.run([&](const Client& c) { return c.remove_many(names.keys()); }),
                      return_exceptions, kCast);
}

uint64_t remove_prefix(const PyClient& self, nb::handle prefix) {
  const Key start(prefix);
  return unwrap(self.run([&](const Client& c) { return c.remove_prefix(start.text()); }));
}

}  // namespace

void bind_writes(ClientClass& client) {
  client
      .def("put", put, "key"_a.none(), "data"_a.none(), nb::kw_only(), "wait"_a = 0.0,
           "keep"_a = false, "reads"_a = nb::none(), "ttl"_a = nb::none(), "if_absent"_a = false,
           "Stores any buffer. Gives the new version, or None if `if_absent` found the key.")
      .def("put_many", put_many, "items"_a, nb::kw_only(), "wait"_a = 0.0, "keep"_a = false,
           "reads"_a = nb::none(), "ttl"_a = nb::none(), "if_absent"_a = false,
           "return_exceptions"_a = false, "put() for each item of a mapping, or each pair.")
      .def("remove", remove, "key"_a.none(),
           "Hides the key at once, frees it at the last release, and says whether it existed.")
      .def("remove_many", remove_many, "keys"_a, nb::kw_only(), "return_exceptions"_a = false,
           "remove() for each key.")
      .def("remove_prefix", remove_prefix, "prefix"_a.none(),
           "Removes every key that starts with `prefix`, and gives their number.");
}

}  // namespace leasehold::python
