// The calls by which `leasehold.weights` moves its shards.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <deque>

#include "arguments.h"
#include "client.h"
#include "errors.h"
#include "lease.h"

namespace leasehold::python {
namespace {

using RunsTuple = std::tuple<int64_t, uint64_t, uint64_t, uint64_t>;

Runs to_runs(const RunsTuple& runs) {
  const auto [offset, length, stride, count] = runs;
  return {offset, length, stride, count};
}

using Slices = std::vector<std::tuple<RunsTuple, nb::object>>;

void read_slices(const PyClient& self, const std::vector<std::tuple<nb::object, Slices>>& wanted) {
  std::deque<Buffer> buffers;
  std::vector<SliceItem> items;
  for (const auto& [lease, slices] : wanted) {
    if (!nb::isinstance<PyLease>(lease)) raise_type_error("expected a Lease", lease);
    SliceItem& item = items.emplace_back(SliceItem{&nb::cast<PyLease&>(lease).lease()});
    for (const auto& [runs, buffer] : slices)
      item.slices.push_back(
          {to_runs(runs), buffers.emplace_back(Buffer::to_write(buffer)).bytes()});
  }
  const Result<> result = self.run([&](const Client& c) { return c.read_slices(items); });
  if (!result.ok()) raise(result.error());
}

void prefetch(const PyClient& self,
              const std::vector<std::tuple<nb::object, std::vector<RunsTuple>>>& wanted,
              double limit, nb::handle while_key, const std::vector<std::string>& busy_hosts) {
  std::deque<Key> keys;
  std::vector<PrefetchItem> items;
  for (const auto& [key, all_runs] : wanted) {
    PrefetchItem& item = items.emplace_back(PrefetchItem{keys.emplace_back(key).text()});
    for (const RunsTuple& runs : all_runs) item.runs.push_back(to_runs(runs));
  }
  const PrefetchOptions options{to_duration(limit, "limit"), keys.emplace_back(while_key).text(),
                                busy_hosts};
  const Result<> result = self.run([&](const Client& c) { return c.prefetch(items, options); });
  if (!result.ok()) raise(result.error());
}

void put_in_order(const PyClient& self,
                  const std::vector<std::tuple<nb::object, nb::object>>& shards, double wait,
                  std::optional<double> ttl) {
  const PutOptions options = to_put_options(wait, true, std::nullopt, ttl, false);
  std::deque<Key> keys;
  std::deque<Value> values;
  std::vector<PutItem> items;
  for (const auto& [key, shard] : shards) {
    const Value& value = values.emplace_back(shard);
    items.push_back(
        {keys.emplace_back(key).text(), value.data.bytes(), options, value.header.bytes()});
  }
  const Result<> result = self.run([&](const Client& c) { return c.put_in_order(items); });
  if (!result.ok()) raise(result.error());
}

}  // namespace

void bind_slices(ClientClass& client) {
  client.def("_read_slices", read_slices)
      .def("_prefetch", prefetch)
      .def("_put_in_order", put_in_order, nb::arg(), nb::arg(), nb::arg().none());
}

}  // namespace leasehold::python
