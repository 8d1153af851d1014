#include "save/workers.h"

#include "base/error.h"

namespace leasehold::save {
namespace {

Result<> unless_out_of_memory(absl::FunctionRef<Result<>()> work) try {
  return work();
} catch (const std::bad_alloc&) {
  return Error{Errc::kUnavailable, "the client is out of memory"};
}

}  // namespace

Result<> Workers::run(absl::FunctionRef<Result<>()> work) {
  Result<> first;
  const auto step = [&](client::Call& /*own*/) {
    if (Result<> own = unless_out_of_memory(work); !own.ok() && !failed_.exchange(true))
      first = std::move(own);
    return false;
  };
  client::Call call(core_);
  const auto report = [&] {
    if (report_) report_();
    return true;
  };
  report();
  LH_TRY(client::run_helpers(call, client::kCopiers, step, client::kCopiers, report));
  if (core_.options.interrupted && core_.options.interrupted())  // However short the work was.
    return Error{Errc::kInterrupted, "interrupted"};
  LH_TRY(core_.router.check_cluster(call));  // Helpers follow a new one without a word.
  return first;
}

bool Workers::going() const { return !failed_ && !rpc::Task::current()->interrupted(); }

Result<> through_failovers(client::Core& core, absl::FunctionRef<Result<>(client::Call&)> step,
                           Duration patience) {
  for (client::Call call(core, patience);;) {
    Result<> result = step(call);
    if (result.ok() || result.error().code != Errc::kUnavailable) return result;
    call.note(result.error());
    LH_TRY(call.pause());
  }
}

}  // namespace leasehold::save
