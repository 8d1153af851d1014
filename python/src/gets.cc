// The client's gets. Values go straight from the node to the objects returned.
#include <nanobind/stl/optional.h>

#include <algorithm>
#include <array>

#include "arguments.h"
#include "errors.h"
#include "get_outcomes.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

constexpr size_t kSmallValue = 8192;

// Makes an operation of a get, which has kName, run(), take(), and `outcomes`.
template <typename Get>
class Counting {
 public:
  template <typename... Args>
  explicit Counting(Args... arguments) : get_(std::in_place, arguments...) {}

  // A function under aio.call may return the values, and only then do they prove to be late.
  template <typename... Args>
  void note_call(const PyClient& client, Args... arguments) {
    if (const CallScope* scope = current_scope(); scope == nullptr || !scope->holds_reads()) return;
    const nb::object origin = nb::module_::import_("leasehold._late_gets").attr("Get");
    get_->outcomes.note_origin(call_back(origin, nb::find(client), Get::kName, arguments...));
  }

  void run(const Client& client, WithGil with_gil) {
    is_awaited_ = rpc::Task::current() != nullptr;
    get_->run(client, with_gil);
  }

  nb::object finish() {
    Outcomes& outcomes = get_->outcomes;
    std::optional<HeldSignals> signals;
    get_->take();
    outcomes.count(signals, is_awaited_);
    while (outcomes.has_late_keys()) {
      if (!outcomes.has_used_reads()) return {};
      get_late_keys(signals);
    }
    nb::object result = outcomes.result();
    get_.reset();  // It may run finalizers, in which the signals must still be held.
    return result;
  }

 private:
  // The other keys' reads have counted, so nothing may end the call before it returns their values.
  void get_late_keys(std::optional<HeldSignals>& signals) try {
    const Uncancellable to_the_end;
    Unlocked::run([&] {
      get_->run(get_->outcomes.client(), Unlocked::call_python);
      return true;
    });
    get_->take();
    get_->outcomes.count(signals, /*is_awaited=*/false);
  } catch (const nb::python_error& error) {
    get_->outcomes.give_up_late_keys(error.value());
  }

  std::optional<Get> get_;
  bool is_awaited_ = false;
};

// A small value is read into the operation, since a second copy of it costs less than taking the
// GIL to allocate, which can mean waiting for another thread.
struct Get {
  static constexpr const char* kName = "get";

  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): `small` is written before it is read.
  Get(nb::handle given, double wait)
      : key(given), outcomes(key.alone(), wait, Outcomes::Form::kOneKey) {}

  void run(const Client& client, WithGil with_gil) {
    outcomes.get(client, [&](std::span<BufferRequest> requests) {
      BufferRequest& request = requests[0];
      if (request.size <= small.size()) {
        request.data = small.data();
      } else {
        with_gil([&] { request.data = contents(value = new_bytes(request.size)).data(); });
      }
    });
  }

  void take() {
    outcomes.take([&](size_t /*index*/, uint64_t size) -> nb::object {
      return size <= small.size() ? nb::bytes(small.data(), size) : std::move(value);
    });
  }

  Key key;
  nb::object value;
  Outcomes outcomes;
  std::array<std::byte, kSmallValue> small;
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

struct GetMany {
  static constexpr const char* kName = "get_many";

  GetMany(nb::handle given, double wait, nb::handle allocator, nb::handle decoder,
          bool return_exceptions)
      : keys(given),
        allocate(nb::borrow(allocator)),
        decode(nb::borrow(decoder)),
        values(keys.size()),
        outcomes(keys.keys(), wait, Outcomes::of_batch(return_exceptions)) {}

  void run(const Client& client, WithGil with_gil) {
    outcomes.get(client, [&](std::span<BufferRequest> requests) {
      with_gil([&] {
        for (BufferRequest& request : requests) {
          request.data = values[request.index].allocate(request.size, allocate);
        }
      });
    });
  }

  void take() {
    if (!allocate.is_none() && values.size() > 1) check_apart(values);
    outcomes.take([&](size_t i, uint64_t /*size*/) {
      values[i].memory = {};
      return decoded(std::move(values[i].object));
    });
  }

  // A leasehold.Error fails one item. Any other exception ends the call.
  nb::object decoded(nb::object value) const {
    try {
      return decode.is_none() ? std::move(value) : call_back(decode, value);
    } catch (const nb::python_error& error) {
      if (!is_error(error.value())) throw;
      return nb::borrow(error.value());
    }
  }

  KeyList keys;
  nb::object allocate;
  nb::object decode;
  std::vector<Destination> values;
  Outcomes outcomes;
};

struct GetInto {
  static constexpr const char* kName = "get_into";

  GetInto(nb::handle given, nb::handle buffer, int64_t start, double wait)
      : key(given),
        target(Buffer::to_write(buffer)),
        offset(to_unsigned(start, "offset")),
        outcomes(key.alone(), wait, Outcomes::Form::kOneKey) {}

  void run(const Client& client, WithGil /*with_gil*/) {
    outcomes.get(client, [&](std::span<BufferRequest> requests) {
      requests[0] = {0, target.bytes().size(), target.bytes().data(), offset};
    });
  }

  void take() {
    outcomes.take([&](size_t /*index*/, uint64_t size) {
      return nb::cast(std::min<uint64_t>(target.bytes().size(), size - std::min(size, offset)));
    });
  }

  Key key;
  Buffer target;
  uint64_t offset;
  Outcomes outcomes;
};

struct GetManyInto {
  static constexpr const char* kName = "get_many_into";

  GetManyInto(nb::handle given, nb::handle buffers, double wait, bool return_exceptions)
      : keys(to_ordered_tuple(given, "keys")),
        targets(to_targets(buffers, keys.size())),
        outcomes(keys.keys(), wait, Outcomes::of_batch(return_exceptions)) {}

  void run(const Client& client, WithGil /*with_gil*/) {
    outcomes.get(client, [&](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) {
        const MutableBytes target = targets[request.index].bytes();
        request = {request.index, target.size(), target.data()};
      }
    });
  }

  void take() {
    outcomes.take([&](size_t i, uint64_t size) {
      return nb::cast(std::min<uint64_t>(targets[i].bytes().size(), size));
    });
  }

  KeyList keys;
  std::vector<Buffer> targets;
  Outcomes outcomes;
};

}  // namespace

void bind_gets(ClientClass& client) {
  using nb::handle;
  define<Counting<Get>, handle, double>(
      client, Get::kName, "key"_a.none(), nb::kw_only(), "wait"_a = 0.0,
      "The verified bytes, or None on a miss. Waits up to `wait` seconds for the key.");
  define<Counting<GetMany>, handle, double, handle, handle, bool>(
      client, GetMany::kName, "keys"_a, nb::kw_only(), "wait"_a = 0.0, "allocate"_a = nb::none(),
      "decode"_a = nb::none(), "return_exceptions"_a = false,
      "get() for each key. Values go into bytes, or into what allocate(size) gives, and then "
      "through decode(value). A read whose decode raises does not count.");
  define<Counting<GetInto>, handle, handle, int64_t, double>(
      client, GetInto::kName, "key"_a.none(), "buffer"_a.none(), "offset"_a = 0, nb::kw_only(),
      "wait"_a = 0.0,
      "Fills `buffer` from `offset` in the object. Gives the bytes read, or None on a miss.");
  define<Counting<GetManyInto>, handle, handle, double, bool>(
      client, GetManyInto::kName, "keys"_a, "buffers"_a, nb::kw_only(), "wait"_a = 0.0,
      "return_exceptions"_a = false, "get_into() for each key.");
}

}  // namespace leasehold::python
