// leasehold._native._OverwriteRoom, for the overwrites of TransferQueue. See save/overwrite_room.h.
#include "save/overwrite_room.h"

#include <nanobind/stl/optional.h>

#include "arguments.h"
#include "client.h"
#include "client/internals.h"
#include "errors.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

class PyOverwriteRoom {
 public:
  PyOverwriteRoom(const PyClient& client, nb::handle name, std::optional<double> ttl)
      : client_(client),
        ttl_(ttl),
        held_(std::make_shared<Held>(client.open(), std::string(Key(name).text()))) {}

  // Each step has two lists of keys with their sizes.
  size_t claim(nb::handle steps) const {
    std::vector<save::OverwriteRoom::Step> all;
    for (const nb::handle step : to_tuple(steps))
      all.push_back({to_sized_entries(step[0]), to_sized_entries(step[1])});
    return unwrap(run([&](save::OverwriteRoom& room) { return room.claim(all); }));
  }

  nb::object put_many(nb::handle rows, double wait) const {
    const PutOptions options = options_for(wait);
    std::vector<std::pair<Key, Value>> pinned;
    for (const nb::handle row : to_tuple(rows)) pinned.emplace_back(Key(row[0]), Value(row[1]));
    std::vector<PutItem> items;
    items.reserve(pinned.size());
    for (const auto& [key, value] : pinned) items.push_back(value.item(key.text(), options));
    return unwrap_batch(run([&](save::OverwriteRoom& room) { return room.put_many(items); }), false,
                        kCast);
  }

  void close() {
    Unlocked::run([held = std::move(held_)]() mutable { return held = nullptr; });
  }

 private:
  struct Held {
    Held(Client own, std::string name)
        : client(std::move(own)), room(*client::Internals::core(client), std::move(name)) {}

    Client client;  // It keeps the core alive.
    save::OverwriteRoom room;
  };

  // A call that was cancelled may still be running when close() comes.
  template <typename Use>
  std::invoke_result_t<Use, save::OverwriteRoom&> run(Use use) const {
    std::shared_ptr<Held> held = held_;
    if (!held) raise({Errc::kInvalidArgument, "the room has been given up"});
    return client_.run([&](const Client& /*same*/) { return use(std::exchange(held, {})->room); });
  }

  PutOptions options_for(double wait) const { return to_put_options(wait, true, {}, ttl_, false); }

  save::Entries to_sized_entries(nb::handle pairs) const {
    const Retention retention = options_for(0).retention;
    save::Entries entries;
    for (const nb::handle pair : to_tuple(pairs)) {
      entries.push_back({.key = std::string(Key(pair[0]).text()),
                         .size = nb::cast<uint64_t>(pair[1]),
                         .retention = retention});
    }
    return entries;
  }

  const PyClient& client_;
  std::optional<double> ttl_;
  std::shared_ptr<Held> held_;
};

}  // namespace

void bind_overwrite_room(nb::module_& module) {
  nb::class_<PyOverwriteRoom>(module, "_OverwriteRoom")
      .def(nb::init<const PyClient&, nb::handle, std::optional<double>>(), "client"_a, "name"_a,
           "ttl"_a.none(), nb::keep_alive<1, 2>())
      .def("claim", &PyOverwriteRoom::claim, "steps"_a)
      .def("put_many", &PyOverwriteRoom::put_many, "rows"_a, "wait"_a)
      .def("close", &PyOverwriteRoom::close);
}

}  // namespace leasehold::python
