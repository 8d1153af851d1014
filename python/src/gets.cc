// The client's gets. Values go straight from the node to the objects returned.
#include <nanobind/stl/optional.h>

#include <algorithm>
#include <array>

#include "arguments.h"
#include "errors.h"
#include "operation.h"
#include "returned_reads.h"
#include "used_up.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

constexpr size_t kSmallValue = 8192;

// What became of each key of a get. The reads that would count are given back unless it is taken.
class Outcomes {
 public:
  Outcomes() = default;
  Outcomes(const Outcomes&) = delete;
  Outcomes& operator=(const Outcomes&) = delete;
  ~Outcomes() { held_reads(); }

  template <typename Place>
  void get(const Client& client, Keys keys, Place place, Wait& wait) {
    keys_ = keys;
    wait_ = wait.whole();
    leases_ = client.get_leased(keys, std::cref(place), wait.for_this_run(), Leases::kCounted,
                                HandOver::kLater);
    if (std::ranges::any_of(leases_, is_counted)) client_ = client;
  }

  // The value of the only key is convert(the object's size).
  template <typename Convert>
  nb::object take_one(Convert convert) {
    hide_used_up(keys_, leases_, wait_);
    if (!leases_[0].ok()) raise(leases_[0].error());
    const std::optional<Lease>& lease = *leases_[0];
    return lease ? convert(lease->size()) : nb::none();
  }

  // The value of each key is convert(its index, the object's size), which may give an error.
  template <typename Convert>
  nb::object take_all(bool return_exceptions, Convert convert) {
    hide_used_up(keys_, leases_, wait_);
    BatchResults results(leases_.size());
    for (size_t i = 0; i < leases_.size(); ++i) {
      if (!leases_[i].ok()) {
        results.add_failure(make_exception(leases_[i].error()));
      } else if (std::optional<Lease>& lease = *leases_[i]; !lease) {
        results.add(nb::none());
      } else if (nb::object value = convert(i, lease->size()); is_error(value)) {
        lease->release_unread();
        results.add_failure(std::move(value));
      } else {
        results.add(std::move(value));
      }
    }
    if (results.failed() && !return_exceptions) results.raise(nb::cast(returned_reads()));
    return results.list();
  }

  HeldReads held_reads() {
    HeldReads held;
    if (const std::optional<Client> client = std::exchange(client_, std::nullopt)) {
      for (size_t i = 0; i < leases_.size(); ++i) {
        if (is_counted(leases_[i]))
          held.add(*client, std::string(keys_[i]), **std::move(leases_[i]));
      }
    }
    return held;
  }

 private:
  static bool is_counted(const Maybe<Lease>& lease) {
    return lease.ok() && *lease && (*lease)->will_count();
  }

  ReturnedReads returned_reads() const {
    ReturnedReads reads;
    for (size_t i = 0; i < leases_.size(); ++i) {
      if (is_counted(leases_[i])) reads.add(*client_, i, keys_[i], (*leases_[i])->version());
    }
    return reads;
  }

  std::optional<Client> client_;  // Set while there are reads that would count.
  Keys keys_;
  Duration wait_{0};
  std::vector<Maybe<Lease>> leases_;
};

// A small value is read into the operation, since a second copy of it costs less than taking the
// GIL to allocate, which can mean waiting for another thread.
class Get {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): small_ is written before it is read.
  Get(nb::handle key, double wait) : key_(key), wait_(wait) {}

  void run(const Client& client, WithGil with_gil) {
    const auto place = [&](std::span<BufferRequest> requests) {
      BufferRequest& request = requests[0];
      if (request.size <= small_.size()) {
        request.data = small_.data();
      } else {
        with_gil([&] { request.data = contents(value_ = new_bytes(request.size)).data(); });
      }
    };
    outcomes_.get(client, key_.alone(), place, wait_);
  }

  nb::object finish() {
    return outcomes_.take_one([&](uint64_t size) -> nb::object {
      return size <= small_.size() ? nb::bytes(small_.data(), size) : std::move(value_);
    });
  }

  HeldReads held_reads() { return outcomes_.held_reads(); }
  Keys keys() const { return key_.alone(); }
  void give_back() { outcomes_.held_reads(); }

 private:
  Key key_;
  Wait wait_;
  nb::object value_;
  Outcomes outcomes_;
  std::array<std::byte, kSmallValue> small_;
};

// A batch is read whole before any of it is decoded, so one key would be given another's value.
void check_apart(const std::vector<Destination>& values) {
  std::vector<Bytes> buffers;
  for (const Destination& value : values) {
    if (!value.memory.bytes().empty()) buffers.emplace_back(value.memory.bytes());
  }
  std::ranges::sort(buffers, {}, [](Bytes buffer) { return buffer.data(); });
  const auto overlap = [](Bytes low, Bytes high) { return high.data() < low.data() + low.size(); };
  if (std::ranges::adjacent_find(buffers, overlap) != buffers.end())
    raise({Errc::kInvalidArgument, "allocate(size) gave the same memory for two keys"});
}

class GetMany {
 public:
  GetMany(nb::handle keys, double wait, nb::handle allocate, nb::handle decode,
          bool return_exceptions)
      : keys_(keys),
        wait_(wait),
        allocate_(nb::borrow(allocate)),
        decode_(nb::borrow(decode)),
        return_exceptions_(return_exceptions),
        values_(keys_.size()) {}

  void run(const Client& client, WithGil with_gil) {
    const auto place = [&](std::span<BufferRequest> requests) {
      with_gil([&] {
        for (BufferRequest& request : requests) {
          request.data = values_[request.index].allocate(request.size, allocate_);
        }
      });
    };
    outcomes_.get(client, keys_.keys(), place, wait_);
  }

  nb::object finish() {
    if (!allocate_.is_none() && values_.size() > 1) check_apart(values_);
    return outcomes_.take_all(return_exceptions_, [&](size_t i, uint64_t /*size*/) {
      values_[i].memory = {};
      return decoded(std::move(values_[i].object));
    });
  }

  HeldReads held_reads() { return outcomes_.held_reads(); }
  Keys keys() const { return keys_.keys(); }
  void give_back() { outcomes_.held_reads(); }

 private:
  // A leasehold.Error fails one item. Any other exception ends the call.
  nb::object decoded(nb::object value) const {
    try {
      return decode_.is_none() ? std::move(value) : call_back(decode_, value);
    } catch (const nb::python_error& error) {
      if (!is_error(error.value())) throw;
      return nb::borrow(error.value());
    }
  }

  KeyList keys_;
  Wait wait_;
  nb::object allocate_;
  nb::object decode_;
  bool return_exceptions_;
  std::vector<Destination> values_;
  Outcomes outcomes_;
};

class GetInto {
 public:
  GetInto(nb::handle key, nb::handle buffer, int64_t offset, double wait)
      : key_(key),
        target_(Buffer::to_write(buffer)),
        offset_(to_unsigned(offset, "offset")),
        wait_(wait) {}

  void run(const Client& client, WithGil /*with_gil*/) {
    const auto place = [&](std::span<BufferRequest> requests) {
      requests[0] = {0, target_.bytes().size(), target_.bytes().data(), offset_};
    };
    outcomes_.get(client, key_.alone(), place, wait_);
  }

  nb::object finish() {
    return outcomes_.take_one([&](uint64_t size) {
      return nb::cast(std::min<uint64_t>(target_.bytes().size(), size - std::min(size, offset_)));
    });
  }

  HeldReads held_reads() { return outcomes_.held_reads(); }
  Keys keys() const { return key_.alone(); }
  void give_back() { outcomes_.held_reads(); }

 private:
  Key key_;
  Buffer target_;
  uint64_t offset_;
  Wait wait_;
  Outcomes outcomes_;
};

class GetManyInto {
 public:
  GetManyInto(nb::handle keys, nb::handle buffers, double wait, bool return_exceptions)
      : keys_(to_ordered_tuple(keys, "keys")),
        targets_(to_targets(buffers, keys_.size())),
        wait_(wait),
        return_exceptions_(return_exceptions) {}

  void run(const Client& client, WithGil /*with_gil*/) {
    const auto place = [&](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) {
        const MutableBytes target = targets_[request.index].bytes();
        request = {request.index, target.size(), target.data()};
      }
    };
    outcomes_.get(client, keys_.keys(), place, wait_);
  }

  nb::object finish() {
    return outcomes_.take_all(return_exceptions_, [&](size_t i, uint64_t size) {
      return nb::cast(std::min<uint64_t>(targets_[i].bytes().size(), size));
    });
  }

  HeldReads held_reads() { return outcomes_.held_reads(); }
  Keys keys() const { return keys_.keys(); }
  void give_back() { outcomes_.held_reads(); }

 private:
  KeyList keys_;
  std::vector<Buffer> targets_;
  Wait wait_;
  bool return_exceptions_;
  Outcomes outcomes_;
};

}  // namespace

void bind_gets(ClientClass& client) {
  using nb::handle;
  define<Get, handle, double>(
      client, "get", "key"_a.none(), nb::kw_only(), "wait"_a = 0.0,
      "The verified bytes, or None on a miss. Waits up to `wait` seconds for the key.");
  define<GetMany, handle, double, handle, handle, bool>(
      client, "get_many", "keys"_a, nb::kw_only(), "wait"_a = 0.0, "allocate"_a = nb::none(),
      "decode"_a = nb::none(), "return_exceptions"_a = false,
      "get() for each key. Values go into bytes, or into what allocate(size) gives, and then "
      "through decode(value). A read whose decode raises does not count.");
  define<GetInto, handle, handle, int64_t, double>(
      client, "get_into", "key"_a.none(), "buffer"_a.none(), "offset"_a = 0, nb::kw_only(),
      "wait"_a = 0.0,
      "Fills `buffer` from `offset` in the object. Gives the bytes read, or None on a miss.");
  define<GetManyInto, handle, handle, double, bool>(
      client, "get_many_into", "keys"_a, "buffers"_a, nb::kw_only(), "wait"_a = 0.0,
      "return_exceptions"_a = false, "get_into() for each key.");
}

}  // namespace leasehold::python
