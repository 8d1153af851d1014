// The client's gets and leases. Values go straight from the node to the objects returned.
#include <nanobind/stl/optional.h>

#include <array>

#include "arguments.h"
#include "client.h"
#include "errors.h"
#include "lease.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

constexpr size_t kSmallValue = 8192;

// The object that a get returns for one key, made once the value's size is known.
class Destination {
 public:
  std::byte* allocate(uint64_t size, nb::handle allocator) {
    if (allocator.is_none()) {
      object_ = new_bytes(size);
      return contents(object_).data();
    }
    object_ = allocator(size);
    memory_ = Buffer::to_write(object_);
    if (memory_.bytes().size() != size) {
      raise({Errc::kInvalidArgument, "allocate(size) must give a buffer of exactly `size` bytes"});
    }
    return memory_.bytes().data();
  }

  nb::object take(std::optional<uint64_t> bytes_read) {
    return bytes_read ? std::move(object_) : nb::none();
  }

 private:
  nb::object object_;
  Buffer memory_;
};

// A small value is read to the stack, since a second copy of it costs less than taking the GIL to
// allocate, which can mean waiting for another thread.
nb::object get(const PyClient& self, nb::handle key, double wait) {
  const Key name(key);
  const std::string_view text = name.text();
  const Duration patience = to_duration(wait, "wait");
  std::array<std::byte, kSmallValue> small;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  Destination large;
  const auto place = [&](std::span<BufferRequest> requests) {
    BufferRequest& request = requests[0];
    if (request.size <= small.size()) {
      request.data = small.data();
    } else {
      Unlocked::call_python([&] { request.data = large.allocate(request.size, nb::none()); });
    }
  };
  const std::optional<uint64_t> size = unwrap(self.run([&](const Client& c) {
    return std::move(c.get_many_with({&text, 1}, std::cref(place), patience)[0]);
  }));
  if (size && *size <= small.size()) return nb::bytes(small.data(), *size);
  return large.take(size);
}

nb::object get_many(const PyClient& self, nb::handle keys, double wait, nb::handle allocate,
                    bool return_exceptions) {
  const KeyList names(keys);
  std::vector<Destination> values(names.size());
  const Duration patience = to_duration(wait, "wait");
  const auto place = [&](std::span<BufferRequest> requests) {
    Unlocked::call_python([&] {
      for (BufferRequest& request : requests) {
        request.data = values[request.index].allocate(request.size, allocate);
      }
    });
  };
  auto results = self.run(
      [&](const Client& c) { return c.get_many_with(names.keys(), std::cref(place), patience); });
  return unwrap_batch(std::move(results), return_exceptions,
                      [&](size_t i, std::optional<uint64_t> size) { return values[i].take(size); });
}

std::optional<uint64_t> get_into(const PyClient& self, nb::handle key, nb::handle buffer,
                                 int64_t offset, double wait) {
  const Key name(key);
  const Buffer target = Buffer::to_write(buffer);
  const uint64_t start = to_unsigned(offset, "offset");
  const Duration patience = to_duration(wait, "wait");
  return unwrap(self.run(
      [&](const Client& c) { return c.get_into(name.text(), target.bytes(), start, patience); }));
}

// The caller's buffers, one for each item of a batch.
struct Targets {
  Targets(nb::handle buffers, size_t count) {
    owners.reserve(count);
    bytes.reserve(count);
    for (const nb::handle buffer : to_tuple(buffers, count, "buffers")) {
      bytes.push_back(owners.emplace_back(Buffer::to_write(buffer)).bytes());
    }
  }

  std::vector<Buffer> owners;
  std::vector<MutableBytes> bytes;
};

nb::object get_many_into(const PyClient& self, nb::handle keys, nb::handle buffers, double wait,
                         bool return_exceptions) {
  const KeyList names(keys);
  const Targets targets(buffers, names.size());
  const Duration patience = to_duration(wait, "wait");
  auto results = self.run(
      [&](const Client& c) { return c.get_many_into(names.keys(), targets.bytes, patience); });
  return unwrap_batch(std::move(results), return_exceptions, kCast);
}

bool contains(const PyClient& self, nb::handle key) {
  const Key name(key);
  return unwrap(self.run([&](const Client& c) { return c.contains(name.text()); }));
}

nb::object contains_many(const PyClient& self, nb::handle keys, bool return_exceptions) {
  const KeyList names(keys);
  return unwrap_batch(self.run([&](const Client& c) { return c.contains_many(names.keys()); }),
                      return_exceptions, kCast);
}

nb::object wrap_lease(size_t /*index*/, std::optional<Lease> lease) {
  return lease ? nb::cast(PyLease(*std::move(lease))) : nb::none();
}

Lease& to_lease(nb::handle lease) {
  if (!nb::isinstance<PyLease>(lease)) raise_type_error("expected a Lease", lease);
  return nb::cast<PyLease&>(lease).lease();
}

nb::object lease(const PyClient& self, nb::handle key, double wait) {
  const Key name(key);
  const Duration patience = to_duration(wait, "wait");
  return wrap_lease(
      0, unwrap(self.run([&](const Client& c) { return c.lease(name.text(), patience); })));
}

nb::object lease_many(const PyClient& self, nb::handle keys, double wait, bool return_exceptions) {
  const KeyList names(keys);
  const Duration patience = to_duration(wait, "wait");
  auto results = self.run([&](const Client& c) { return c.lease_many(names.keys(), patience); });
  return unwrap_batch(std::move(results), return_exceptions, wrap_lease);
}

nb::object read_many(const PyClient& self, nb::handle leases, nb::handle buffers,
                     nb::handle offsets, bool return_exceptions) {
  const nb::tuple held = to_tuple(leases);
  const Targets targets(buffers, held.size());
  std::vector<ReadItem> items(held.size());
  for (size_t i = 0; i < items.size(); ++i) items[i] = {&to_lease(held[i]), targets.bytes[i]};
  if (!offsets.is_none()) {
    const nb::tuple starts = to_tuple(offsets, items.size(), "offsets");
    for (size_t i = 0; i < items.size(); ++i) {
      int64_t offset = 0;
      if (!nb::try_cast(starts[i], offset)) raise_type_error("an offset must be int", starts[i]);
      items[i].offset = to_unsigned(offset, "offset");
    }
  }
  return unwrap_batch(self.run([&](const Client& c) { return c.read_many(items); }),
                      return_exceptions, kCast);
}

// Skips the misses and failures of a lease_many() result.
void release_many(const PyClient& self, nb::handle leases) {
  const nb::tuple items = to_tuple(leases);
  std::vector<Lease*> held;
  for (const nb::handle item : items) {
    if (!item.is_none() && !PyExceptionInstance_Check(item.ptr())) held.push_back(&to_lease(item));
  }
  self.run([&](const Client& c) {
    c.release_many(std::span<Lease* const>(held));
    return true;
  });
}

void release(const PyClient& self, nb::handle token) {
  const Buffer bytes = Buffer::to_read(token);
  self.run([&](const Client& c) {
    c.release(as_text(bytes.bytes()));
    return true;
  });
}

}  // namespace

void bind_reads(ClientClass& client) {
  client
      .def("get", get, "key"_a.none(), nb::kw_only(), "wait"_a = 0.0,
           "The verified bytes, or None on a miss. Waits up to `wait` seconds for the key.")
      .def("get_many", get_many, "keys"_a, nb::kw_only(), "wait"_a = 0.0, "allocate"_a = nb::none(),
           "return_exceptions"_a = false,
           "get() for each key. Values go into bytes, or into what allocate(size) gives.")
      .def("get_into", get_into, "key"_a.none(), "buffer"_a.none(), "offset"_a = 0, nb::kw_only(),
           "wait"_a = 0.0,
           "Fills `buffer` from `offset` in the object. Gives the bytes read, or None on a miss.")
      .def("get_many_into", get_many_into, "keys"_a, "buffers"_a, nb::kw_only(), "wait"_a = 0.0,
           "return_exceptions"_a = false, "get_into() for each key.")
      .def("contains", contains, "key"_a.none(), "Whether the key exists. Takes no lease.")
      .def("contains_many", contains_many, "keys"_a, nb::kw_only(), "return_exceptions"_a = false,
           "contains() for each key.")
      .def("lease", lease, "key"_a.none(), nb::kw_only(), "wait"_a = 0.0,
           "A Lease, or None on a miss.")
      .def("lease_many", lease_many, "keys"_a, nb::kw_only(), "wait"_a = 0.0,
           "return_exceptions"_a = false, "lease() for each key.")
      .def("read_many", read_many, "leases"_a, "buffers"_a, "offsets"_a = nb::none(), nb::kw_only(),
           "return_exceptions"_a = false, "Lease.read_into() for each lease.")
      .def("release_many", release_many, "leases"_a, "Lease.release() for each lease.")
      .def("release", release, "token"_a, "Sends any token, from any client, any number of times.");
}

}  // namespace leasehold::python
