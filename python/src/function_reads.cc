#include "function_reads.h"

#include <absl/container/flat_hash_set.h>

#include <map>

#include "client/reads/lookup.h"
#include "errors.h"
#include "gil.h"
#include "hand_over.h"

namespace leasehold::python {
namespace {

using KeySet = absl::flat_hash_set<std::string>;
using Leases = std::vector<const client::Holding*>;

// Adds the keys that no longer have the version that was read.
void find_gone(client::Core& core, std::span<const client::Holding* const> read, KeySet& gone) {
  std::vector<std::string_view> keys;
  client::FoundList found(read.size());
  for (size_t i = 0; i < read.size(); ++i) {
    keys.push_back(read[i]->key);
    found[i].index = i;
  }
  client::Call call(core);
  client::look_up(call, keys, found, client::Want::kLease);
  std::vector<client::Holding*> spare;
  for (const client::Found& now : found) {
    if (now.holding) spare.push_back(now.holding.get());
    const bool stands = now.holding && now.holding->grant.version == read[now.index]->grant.version;
    if (!stands && !now.error) gone.emplace(keys[now.index]);
  }
  client::release_all(core, spare);
}

KeySet find_gone(const Leases& leases) {
  std::map<client::Core*, Leases> by_client;
  for (const client::Holding* lease : leases) by_client[&lease->core].push_back(lease);
  KeySet gone;
  for (const auto& [core, read] : by_client) {
    for (size_t at = 0; at < read.size(); at += client::kWindow) {
      const size_t size = std::min(client::kWindow, read.size() - at);
      find_gone(*core, std::span(read).subspan(at, size), gone);
    }
  }
  return gone;
}

// If some reads have counted, the error carries the result, which would otherwise be lost.
[[noreturn]] void raise_for(const Uncounted& read, nb::handle result, bool has_used_reads) {
  const nb::object error = read.exception(result);
  if (has_used_reads) error.attr("results") = nb::list(nb::make_tuple(result));
  raise_object(error);
}

// No count covers several keys at once, so those go first that may well be late: the objects that
// have gone, and then the lowest key, which decides between functions that have read the same.
// Says whether it has used a read of an object that was still there.
bool count_the_likely_late(nb::handle result, HeldReads& reads) {
  const Leases due = reads.leases_due();
  if (due.size() < 2) return false;
  const KeySet gone = Unlocked::run([&] { return find_gone(due); });
  std::string lowest;
  for (const client::Holding* lease : due) {
    if (!gone.contains(lease->key) && (lowest.empty() || lease->key < lowest)) lowest = lease->key;
  }
  HeldReads of_gone;
  HeldReads of_lowest;
  reads.deal_out([&](const std::string& key, const Lease&) -> HeldReads& {
    if (gone.contains(key)) return of_gone;
    return key == lowest ? of_lowest : reads;
  });
  if (const Counted counted = of_gone.count(); !counted.uncounted.empty())
    raise_for(counted.uncounted[0], result, counted.has_used_reads);
  const Counted counted = of_lowest.count();
  if (!counted.uncounted.empty()) raise_for(counted.uncounted[0], result, counted.has_used_reads);
  return counted.has_used_reads;
}

nb::object late_gets_of(nb::handle result, std::span<const Uncounted> reads) {
  nb::list late;
  for (const Uncounted& read : reads) {
    late.append(nb::make_tuple(read.origin.get, nb::bytes(read.key.data(), read.key.size()),
                               read.origin.index,
                               read.place == kAlone ? nb::none() : nb::cast(read.place)));
  }
  return call_back(nb::module_::import_("leasehold._late_gets").attr("LateGets"), result, late);
}

}  // namespace

nb::object count_for(nb::object result, HeldReads reads) {
  const bool has_used_reads = !reads.all_have_places() && count_the_likely_late(result, reads);
  const Counted counted = reads.count(reads.all_can_be_got_again());
  const bool is_list = !counted.uncounted.empty() && PyList_CheckExact(result.ptr());
  const nb::object made = is_list ? result.attr("copy")() : result;
  counted.take_values_out(result);
  for (const Uncounted& read : counted.uncounted) {
    if (read.is_late() && read.place != kNowhere && read.origin.get) continue;
    raise_for(read, read.may_have_counted() ? made : result,
              has_used_reads || counted.has_used_reads);
  }
  if (counted.uncounted.empty()) return result;
  const nb::object late = late_gets_of(result, counted.uncounted);
  if (!has_used_reads && !counted.has_used_reads) raise_object(late);
  const Uncancellable to_the_end;
  return call_back(late.attr("result_at_once"));
}

}  // namespace leasehold::python
