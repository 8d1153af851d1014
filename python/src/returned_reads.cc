#include "returned_reads.h"

#include <absl/cleanup/cleanup.h>
#include <nanobind/stl/vector.h>

#include "errors.h"
#include "gil.h"
#include "hand_over.h"
#include "used_up.h"

namespace leasehold::python {
namespace {

// Its reads are given back unless they are taken.
struct ReadAgain {
  ReadAgain(const ReadAgain&) = delete;
  ReadAgain& operator=(const ReadAgain&) = delete;
  ReadAgain() = default;
  ~ReadAgain() {
    for (Maybe<Lease>& lease : leases) {
      if (lease.ok() && *lease) (*lease)->forget_read();
    }
  }

  bool get(const Client& client, Keys keys) {
    std::vector<std::vector<std::byte>> copies(keys.size());
    leases = client.get_leased(
        keys,
        [&](std::span<BufferRequest> requests) {
          for (BufferRequest& request : requests) {
            copies[request.index].resize(request.size);
            request.data = copies[request.index].data();
          }
        },
        {}, Leases::kCounted, HandOver::kLater);
    return true;
  }

  std::vector<Maybe<Lease>> leases;
};

}  // namespace

void ReturnedReads::add(const Client& client, size_t place, std::string_view key, Version version) {
  client_ = client;
  reads_.push_back({place, std::string(key), version});
}

void ReturnedReads::count(const nb::list& results) {
  if (reads_.empty()) return;
  std::vector<Read> reads = std::exchange(reads_, {});  // Another thread may come meanwhile.
  absl::Cleanup keep_for_next_time = [&] { reads_ = std::move(reads); };
  std::vector<std::string_view> keys;
  keys.reserve(reads.size());
  for (const Read& read : reads) keys.push_back(read.key);
  begin_call();
  const Cancellable as_the_function;
  ReadAgain again;
  Unlocked::run([&] { return again.get(*client_, keys); });
  hide_used_up(keys, again.leases);
  HeldReads held;
  for (size_t i = 0; i < reads.size(); ++i) {
    Maybe<Lease>& lease = again.leases[i];
    if (lease.ok() && *lease && (*lease)->version() == reads[i].version) {
      held.add(*client_, reads[i].key, **std::move(lease), reads[i].place);
    } else {
      results[reads[i].place] = lease.ok() ? nb::none() : make_exception(lease.error());
    }
  }
  std::vector<std::shared_ptr<client::Holding>> earlier;
  held.join_twins(earlier);
  count_or_hold(results, std::move(held));
  std::move(keep_for_next_time).Cancel();
  client_.reset();
}

std::vector<size_t> ReturnedReads::places() const {
  std::vector<size_t> places;
  places.reserve(reads_.size());
  for (const Read& read : reads_) places.push_back(read.place);
  return places;
}

void bind_returned_reads(nb::module_& module) {
  nb::class_<ReturnedReads>(module, "_ReturnedReads")
      .def("count", &ReturnedReads::count)
      .def("places", &ReturnedReads::places);
}

}  // namespace leasehold::python
