#include "making_way.h"

#include <absl/algorithm/container.h>

#include "gil.h"
#include "pending_call.h"
#include "readers.h"

namespace leasehold::python {
namespace {

// It lends one more only once the others' reads have been taken.
void lend_leases(client::Core& core, client::Reader caller,
                 std::span<const client::Withheld> wanted, bool is_blocking) {
  std::optional<absl::flat_hash_set<client::Reader>> held_up;
  const auto is_held_up = [&](const ListedLease* lease) {
    return lease->holding().reader() != caller && !lease->may_have_been_read() &&
           held_up->contains(lease->holding().reader());
  };
  const auto is_on_offer = [&](const ListedLease* lease) {
    return lease->is_lent() && !core.loans.is_taken(lease->holding());
  };
  for (const client::Withheld& object : wanted) {
    if (!ListedLease::may_be_on(object.hash)) continue;
    if (!held_up) {  // This runs Python, which may drop leases.
      const std::vector<client::Reader> readers = readers_held_up(is_blocking);
      held_up.emplace(readers.begin(), readers.end());
    }
    const std::vector<ListedLease*> leases = ListedLease::on(core, object);
    if (absl::c_any_of(leases, is_on_offer)) continue;
    if (const auto held = absl::c_find_if(leases, is_held_up); held != leases.end())
      (*held)->lend();
  }
}

}  // namespace

void make_way(client::Core& core, client::Reader caller, std::span<const client::Withheld> wanted) {
  const bool may_be_leased = absl::c_any_of(
      wanted, [](const client::Withheld& object) { return ListedLease::may_be_on(object.hash); });
  if (rpc::Task::current() != nullptr) {
    if (may_be_leased) PendingCall::on_its_loop([&] { lend_leases(core, caller, wanted, false); });
  } else if (Unlocked::inside() && (may_be_leased || PendingCall::thread_has_awaited_lookups())) {
    const rpc::CallersCode callers;
    Unlocked::call_python([&] {
      PendingCall::suspend_lookups(caller, wanted);
      lend_leases(core, caller, wanted, true);
    });
  }
}

}  // namespace leasehold::python
