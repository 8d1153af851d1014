// What `leasehold.weights` is built on. It adds only the arrays, and the meeting of ranks.
#include "leasehold/weights.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "arguments.h"
#include "client.h"
#include "errors.h"
#include "hand_over.h"
#include "weights/device/ring.h"
#include "weights/heartbeat.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;
using weights::Draft;
using weights::Heartbeat;
using weights::Writer;

struct Snapshot : weights::Snapshot {
  Client client;
};

// A context manager for a value whose destructor may wait for nodes. A call that is under way when
// it ends keeps the value until it returns.
template <typename T>
class Scoped {
 public:
  explicit Scoped(T value) : value_(std::make_shared<T>(std::move(value))) {}

  static nb::class_<Scoped> bind(nb::module_& module, const char* name) {
    return nb::class_<Scoped>(module, name)
        .def("__enter__", [](nb::object self) { return self; })
        .def("__exit__", [](Scoped& self, const nb::args& /*raised*/) {
          std::shared_ptr<T> last = std::move(self.value_);
          Unlocked::run([&] { return std::exchange(last, nullptr) != nullptr; });
        });
  }

  T& open() {
    if (!value_) raise({Errc::kInvalidArgument, "it is closed"});
    return *value_;
  }
  template <typename Call>
  auto run(Call call) {
    open();
    std::shared_ptr<T> kept = value_;
    return unwrap(Unlocked::run([&] { return call(*std::exchange(kept, nullptr)); }));
  }

 private:
  std::shared_ptr<T> value_;
};

template <typename Span>
struct Buffers {
  Buffers(nb::handle objects, Buffer (*open)(nb::handle)) {
    for (const nb::handle each : objects) spans.push_back(owners.emplace_back(open(each)).bytes());
  }
  std::vector<Buffer> owners;
  std::vector<Span> spans;
};

Scoped<Draft> begin(
    const PyClient& client, nb::handle name,
    const std::vector<std::pair<std::optional<uint64_t>, std::string>>& sizes_and_hosts,
    const nb::bytes& index, std::optional<double> ttl, double wait, uint64_t shard_bytes,
    uint64_t deltas, const weights::Baseline* baseline) {
  std::vector<weights::Stream> streams;
  streams.reserve(sizes_and_hosts.size());
  for (const auto& [size, host] : sizes_and_hosts)
    streams.push_back({size.value_or(weights::kOpenSize), host});
  const weights::PublishOptions options{contents(index),
                                        ttl ? to_positive_duration(*ttl, "ttl") : Duration(),
                                        to_duration(wait, "wait"),
                                        shard_bytes,
                                        deltas,
                                        baseline};
  const Key key(name);
  return Scoped(unwrap(
      client.run([&](const Client& c) { return Draft::begin(c, key.text(), streams, options); })));
}

Scoped<Writer> open_writer(const PyClient& client, nb::handle name, const std::string& ticket,
                           size_t stream, double wait, const weights::Baseline* baseline) {
  const Key key(name);
  const Duration waits = to_duration(wait, "wait");
  return Scoped(unwrap(client.run([&](const Client& c) {
    return Writer::open(c, key.text(), ticket, stream, waits, baseline);
  })));
}

// `choose` gives the ranges, or else a str that says why the set is of no use.
Result<std::vector<weights::Range>> call_choose(nb::handle choose, const weights::Contents& set) {
  using Chosen = std::vector<std::tuple<size_t, int64_t, uint64_t, uint64_t, uint64_t>>;
  Result<std::vector<weights::Range>> ranges;
  const bool called = Unlocked::call_python([&] {
    const nb::object chosen =
        call_back(choose, set.sizes, nb::bytes(set.index.data(), set.index.size()));
    if (nb::isinstance<nb::str>(chosen)) {
      ranges = Error{Errc::kInvalidArgument, std::string(Key(chosen).text())};
      return;
    }
    for (const auto& [stream, offset, length, stride, count] : nb::cast<Chosen>(chosen))
      ranges->push_back({stream, {offset, length, stride, count}});
  });
  if (!called) return Error{Errc::kInterrupted, "interrupted"};
  return ranges;
}

std::optional<Scoped<Snapshot>> hold(const PyClient& client, nb::handle name, Version newer_than,
                                     double wait, nb::handle choose, bool slow_choice,
                                     std::optional<Version> in_buffers) {
  const weights::HoldOptions options{
      newer_than, to_duration(wait, "wait"),
      [choose](const weights::Contents& set) { return call_choose(choose, set); }, slow_choice,
      in_buffers};
  const Key key(name);
  std::optional<weights::Snapshot> held =
      unwrap(client.run([&](const Client& c) { return Snapshot::hold(c, key.text(), options); }));
  return held ? std::optional(Scoped(Snapshot{std::move(*held), client.open()})) : std::nullopt;
}

using GpuPlaces = std::vector<std::pair<uint64_t, uint64_t>>;

std::vector<weights::DeviceBytes> device_bytes(const GpuPlaces& places) {
  std::vector<weights::DeviceBytes> all;
  all.reserve(places.size());
  for (const auto& [address, size] : places) all.push_back({address, size});
  return all;
}

void write_from_gpu(Scoped<Writer>& self, int ordinal, uint64_t stream, const GpuPlaces& parts) {
  const weights::Device device = unwrap(weights::Device::open(ordinal, stream));
  self.run([&](Writer& writer) { return write_from_device(writer, device, device_bytes(parts)); });
}

void read_to_gpu(Scoped<Snapshot>& self, int ordinal, uint64_t stream, const GpuPlaces& buffers,
                 size_t first) {
  const weights::Device device = unwrap(weights::Device::open(ordinal, stream));
  self.run([&](const Snapshot& held) {
    return read_to_device(held.client, held, device, device_bytes(buffers), first);
  });
}

Scoped<std::unique_ptr<Heartbeat>> start_heartbeat(const PyClient& client, nb::handle name,
                                                   double ttl, double wait) {
  const std::string key(Key(name).text());
  const Duration lasts = to_positive_duration(ttl, "ttl");
  const Duration waits = to_duration(wait, "wait");
  return Scoped(unwrap(client.run([&](const Client& c) {
    weights::Records records(c);
    return Heartbeat::start(records, key, "", lasts, waits);
  })));
}

void remove(const PyClient& client, nb::handle name) {
  const Key key(name);
  unwrap(client.run([&](const Client& c) { return weights::remove(c, key.text()); }));
}

}  // namespace

void bind_weights(nb::module_& module) {
  nb::class_<weights::Baseline>(module, "Baseline").def(nb::init<>());
  Scoped<Draft>::bind(module, "Draft")
      .def_static("begin", begin, "client"_a, "name"_a, "streams"_a, "index"_a, "ttl"_a.none(),
                  "wait"_a, "shard_bytes"_a, "deltas"_a = 0, "baseline"_a = nb::none())
      .def("ticket", [](Scoped<Draft>& self) { return self.open().ticket(); })
      .def("commit", [](Scoped<Draft>& self, const std::vector<std::string>& receipts,
                        const nb::bytes& index) {
        const Cancellable cancellable;
        begin_call();
        const Bytes bytes = contents(index);
        return self.run([&](Draft& draft) { return draft.commit(receipts, bytes); });
      });
  Scoped<Writer>::bind(module, "Writer")
      .def_static("open", open_writer, "client"_a, "name"_a, "ticket"_a, "stream"_a, "wait"_a,
                  "baseline"_a = nb::none())
      .def("write_from_gpu", write_from_gpu)
      .def("write",
           [](Scoped<Writer>& self, nb::handle parts) {
             const Buffers<Bytes> buffers(parts, Buffer::to_read);
             self.run([&](Writer& writer) { return writer.write(buffers.spans); });
           })
      .def("read",
           [](Scoped<Writer>& self, uint64_t offset, nb::handle target) {
             const Buffer buffer = Buffer::to_write(target);
             self.run([&](const Writer& writer) { return writer.read(offset, buffer.bytes()); });
           })
      .def("receipt", [](Scoped<Writer>& self) { return self.run(std::mem_fn(&Writer::receipt)); })
      .def("finish", [](Scoped<Writer>& self) { self.run(std::mem_fn(&Writer::finish)); })
      .def("withdraw", [](Scoped<Writer>& self) { self.run(std::mem_fn(&Writer::withdraw)); });
  Scoped<Snapshot>::bind(module, "Snapshot")
      .def_static("hold", hold, "client"_a, "name"_a, "newer_than"_a, "wait"_a, "choose"_a,
                  "slow_choice"_a, "in_buffers"_a = nb::none())
      .def("patches", [](Scoped<Snapshot>& self) { return self.open().patches(); })
      .def("hold_every_copy",
           [](Scoped<Snapshot>& self) {
             return self.run([](Snapshot& held) { return held.hold_every_copy(); });
           })
      .def("read_to_gpu", read_to_gpu)
      .def("version", [](Scoped<Snapshot>& self) { return self.open().version(); })
      .def("read", [](Scoped<Snapshot>& self, nb::handle targets, size_t first) {
        const Buffers<MutableBytes> buffers(targets, Buffer::to_write);
        self.run([&](const Snapshot& held) { return held.read(buffers.spans, first); });
      });
  Scoped<std::unique_ptr<Heartbeat>>::bind(module, "Heartbeat")
      .def_static("start", start_heartbeat);
  module.attr("MOST_GPU_RANGE") = weights::kMostDeviceRange;
  module.def("remove_weights", remove).def("this_host", weights::this_host);
}

}  // namespace leasehold::python
