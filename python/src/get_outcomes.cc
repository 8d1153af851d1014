#include "get_outcomes.h"

#include <algorithm>

#include "client/internals.h"
#include "returned_reads.h"
#include "used_up.h"

namespace leasehold::python {
namespace {

bool is_to_count(const Maybe<Lease>& lease) {
  return lease.ok() && *lease && (*lease)->will_count();
}

}  // namespace

void Outcomes::get(const Client& client, absl::FunctionRef<void(std::span<BufferRequest>)> place) {
  const auto by_index = [&](std::span<BufferRequest> requests) {
    for (BufferRequest& request : requests) request.index = index_of(request.index);
    place(requests);
  };
  const Duration wait = has_used_reads_ ? Duration(0) : wait_.for_this_run();
  leases_ = client.get_leased(keys_of_run(), std::cref(by_index), wait, Leases::kCounted,
                              HandOver::kLater);
  if (!client_ && std::ranges::any_of(leases_, is_to_count)) client_ = client;
}

void Outcomes::take(Convert convert) {
  hide_used_up(keys_of_run(), leases_, wait_.whole());
  if (!result_ && form_ != Form::kOneKey) result_ = own(PyList_New(std::ssize(keys_)));
  for (size_t i = 0; i < leases_.size(); ++i) {
    Maybe<Lease>& lease = leases_[i];
    if (!lease.ok() || !*lease) {
      set(index_of(i), lease.ok() ? nb::none() : make_exception(lease.error()));
      continue;
    }
    nb::object value = convert(index_of(i), (*lease)->size());
    if (is_error(value)) (*lease)->release_unread();
    set(index_of(i), std::move(value));
  }
  if (!has_used_reads_) result();
}

void Outcomes::set(size_t index, nb::object value) {
  has_failed_ = has_failed_ || is_error(value);
  if (form_ == Form::kOneKey) {
    result_ = std::move(value);
  } else {
    PyList_SetItem(result_.ptr(), static_cast<Py_ssize_t>(index), value.release().ptr());
  }
}

HeldReads Outcomes::held_reads() {
  HeldReads held;
  if (!client_) return held;
  for (size_t i = 0; i < leases_.size(); ++i) {
    if (!is_to_count(leases_[i])) continue;
    held.add(*client_, std::string(keys_of_run()[i]), **std::move(leases_[i]),
             form_ == Form::kOneKey ? kAlone : index_of(i), {origin_, index_of(i)});
  }
  leases_.clear();
  return held;
}

void Outcomes::count(std::optional<HeldSignals>& signals, bool is_awaited) {
  HeldReads reads = held_reads();
  reads.join_twins(read_so_far_);
  late_.clear();
  late_keys_.clear();
  if (reads.empty() || leave_to_function(result_, reads)) return;
  if (!signals) signals.emplace();
  const Counted counted = reads.count(is_awaited);
  has_used_reads_ = has_used_reads_ || counted.has_used_reads;
  counted.take_values_out(result_);
  for (const Uncounted& read : counted.uncounted) {
    has_failed_ = has_failed_ || !read.is_late();
    if (!read.is_late()) continue;
    late_.push_back(read.place == kAlone ? 0 : read.place);
    late_keys_.push_back(keys_[late_.back()]);
  }
  if (!has_used_reads_) read_so_far_.clear();
  if (late_.empty()) return;
  const Time now = boot_time();
  late_since_ = std::min(late_since_, now);
  if (now - late_since_ - wait_.whole() > client::Internals::core(*client_)->options.timeout)
    give_up_late_keys();
}

void Outcomes::give_up_late_keys(nb::handle cause) {
  held_reads();
  for (const size_t index : std::exchange(late_, {})) {
    nb::object error = make_exception(
        {Errc::kUnavailable, "the read came too late to count, and no newer value could be had"});
    error.attr("__cause__") = cause;
    set(index, std::move(error));
  }
}

nb::object Outcomes::result() {
  if (has_failed_ && form_ != Form::kBatchWithErrors) raise_first_failure();
  return result_;
}

void Outcomes::raise_first_failure() const {
  if (form_ == Form::kOneKey) raise_object(result_);
  BatchResults results(keys_.size());
  for (const nb::handle value : result_)
    is_error(value) ? results.add_failure(nb::borrow(value)) : results.add(nb::borrow(value));
  ReturnedReads reads;
  for (size_t i = 0; i < leases_.size(); ++i) {
    if (is_to_count(leases_[i]))
      reads.add(*client_, index_of(i), keys_of_run()[i], (*leases_[i])->version());
  }
  results.raise(nb::cast(std::move(reads)));
}

}  // namespace leasehold::python
