// The client's calls that look keys up without reading them, and its calls on many leases.
#include <nanobind/stl/optional.h>

#include "arguments.h"
#include "client/internals.h"
#include "errors.h"
#include "lease.h"
#include "operation.h"
#include "used_up.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

nb::object wrap_lease(std::optional<Lease> lease, std::string_view key) {
  return lease ? nb::cast(PyLease(*std::move(lease), key)) : nb::none();
}

// Lease::hand_over() for each, in one message to each node.
void hand_over_leases(std::span<const Maybe<Lease>> leases) {
  std::vector<client::Holding*> counted;
  for (const Maybe<Lease>& lease : leases) {
    if (lease.ok() && *lease && (*lease)->counted())
      counted.push_back(&client::Internals::holding(**lease));
  }
  if (!counted.empty()) client::hand_over_all(counted[0]->core, counted);
}

Lease& to_lease(nb::handle lease) {
  if (!nb::isinstance<PyLease>(lease)) raise_type_error("expected a Lease", lease);
  return nb::cast<PyLease&>(lease).lease();
}

class Presence {
 public:
  void look_up(const Client& client, Keys keys) {
    client_ = client;
    found_ = client.contains_many(keys);
  }
  std::vector<Result<bool>> take(Keys keys) {
    hide_used_up(*client_, keys, found_);
    return std::move(found_);
  }

 private:
  std::optional<Client> client_;
  std::vector<Result<bool>> found_;
};

class Contains {
 public:
  explicit Contains(nb::handle key) : key_(key) {}
  void run(const Client& client, WithGil /*with_gil*/) { presence_.look_up(client, key_.alone()); }
  nb::object finish() { return nb::cast(unwrap(presence_.take(key_.alone())[0])); }

 private:
  Key key_;
  Presence presence_;
};

class ContainsMany {
 public:
  ContainsMany(nb::handle keys, bool return_exceptions)
      : keys_(keys), return_exceptions_(return_exceptions) {}
  void run(const Client& client, WithGil /*with_gil*/) { presence_.look_up(client, keys_.keys()); }
  nb::object finish() {
    return unwrap_batch(presence_.take(keys_.keys()), return_exceptions_, kCast);
  }

 private:
  KeyList keys_;
  bool return_exceptions_;
  Presence presence_;
};

class TakeLease {
 public:
  TakeLease(nb::handle key, double wait) : key_(key), wait_(wait) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    lease_ = std::move(client.lease_many(key_.alone(), wait_.for_this_run(), HandOver::kLater)[0]);
  }
  nb::object finish() {
    hide_used_up(key_.alone(), {&lease_, 1}, wait_.whole());
    hand_over_leases({&lease_, 1});
    return wrap_lease(unwrap(std::move(lease_)), key_.text());
  }

 private:
  Key key_;
  Wait wait_;
  Maybe<Lease> lease_;
};

class LeaseMany {
 public:
  LeaseMany(nb::handle keys, double wait, bool return_exceptions)
      : keys_(keys), wait_(wait), return_exceptions_(return_exceptions) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    leases_ = client.lease_many(keys_.keys(), wait_.for_this_run(), HandOver::kLater);
  }
  nb::object finish() {
    hide_used_up(keys_.keys(), leases_, wait_.whole());
    hand_over_leases(leases_);
    std::vector<Result<nb::object>> wrapped;
    wrapped.reserve(leases_.size());
    for (Maybe<Lease>& lease : std::exchange(leases_, {})) {
      const std::string_view key = keys_.keys()[wrapped.size()];
      wrapped.push_back(lease.ok() ? Result(wrap_lease(*std::move(lease), key)) : lease.error());
    }
    return unwrap_batch(std::move(wrapped), return_exceptions_, kCast);
  }

 private:
  KeyList keys_;
  Wait wait_;
  bool return_exceptions_;
  std::vector<Maybe<Lease>> leases_;
};

class ReadMany {
 public:
  ReadMany(nb::handle leases, nb::handle buffers, nb::handle offsets, bool return_exceptions)
      : leases_(to_ordered_tuple(leases, "leases")),
        targets_(to_targets(buffers, leases_.size())),
        return_exceptions_(return_exceptions) {
    items_.reserve(leases_.size());
    for (const Buffer& target : targets_) {
      items_.push_back({&to_lease(leases_[items_.size()]), target.bytes()});
    }
    if (!offsets.is_none()) set_offsets(to_tuple(offsets, items_.size(), "offsets"));
    for (size_t i = 0; i < items_.size(); ++i) reads_.add_under(leases_[i], items_[i].offset, i);
  }

  void run(const Client& client, WithGil /*with_gil*/) { sizes_ = client.read_many(items_); }

  nb::object finish() {
    reads_.note_sizes(sizes_);
    return unwrap_batch(std::move(sizes_), return_exceptions_, kCast);
  }
  HeldReads held_reads() { return std::move(reads_); }

 private:
  void set_offsets(const nb::tuple& starts) {
    for (size_t i = 0; i < items_.size(); ++i) {
      Strict<int64_t> offset;
      if (!nb::try_cast(starts[i], offset)) raise_type_error("an offset must be int", starts[i]);
      items_[i].offset = to_unsigned(offset, "offset");
    }
  }

  nb::tuple leases_;
  std::vector<Buffer> targets_;
  bool return_exceptions_;
  std::vector<ReadItem> items_;
  std::vector<Result<uint64_t>> sizes_;
  HeldReads reads_;
};

// Skips the misses and failures of a lease_many() result.
bool release_many(const PyClient& self, nb::handle leases) {
  const nb::tuple items = to_tuple(leases);
  std::vector<Lease*> held;
  bool views_were_good = true;
  for (const nb::handle item : items) {
    if (item.is_none() || PyExceptionInstance_Check(item.ptr())) continue;
    held.push_back(&to_lease(item));
    try {
      nb::cast<PyLease&>(item).prepare_release();
    } catch (const nb::python_error& error) {
      if (!is_error(error.value())) throw;
      views_were_good = false;
    }
  }
  return self.run([&](const Client& c) { return c.release_many(std::span<Lease* const>(held)); }) &&
         views_were_good;
}

bool release(const PyClient& self, nb::handle token) {
  const Buffer bytes = Buffer::to_read(token);
  return self.run([&](const Client& c) { return c.release(as_text(bytes.bytes())); });
}

}  // namespace

void bind_reads(ClientClass& client) {
  using nb::handle;
  define<Contains, handle>(client, "contains", "key"_a.none(),
                           "Whether the key exists. Takes no lease.");
  define<ContainsMany, handle, bool>(client, "contains_many", "keys"_a, nb::kw_only(),
                                     "return_exceptions"_a = false, "contains() for each key.");
  define<TakeLease, handle, double>(client, "lease", "key"_a.none(), nb::kw_only(), "wait"_a = 0.0,
                                    "A Lease, or None on a miss.");
  define<LeaseMany, handle, double, bool>(client, "lease_many", "keys"_a, nb::kw_only(),
                                          "wait"_a = 0.0, "return_exceptions"_a = false,
                                          "lease() for each key.");
  define<ReadMany, handle, handle, handle, bool>(
      client, "read_many", "leases"_a, "buffers"_a, "offsets"_a = nb::none(), nb::kw_only(),
      "return_exceptions"_a = false, "Lease.read_into() for each lease.");
  client.def("release_many", release_many, "leases"_a, "Lease.release() for each lease.")
      .def("release", release, "token"_a, "Sends any token, from any client, any number of times.");
}

}  // namespace leasehold::python
