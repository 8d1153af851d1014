#include "client/writes/copies.h"

#include "base/error.h"
#include "client/placement/placement.h"
#include "client/reads/lookup.h"

namespace leasehold::client {
namespace {

constexpr const char* kNotAdmitted =
    "the cluster has yet to record that the prefix has values with one copy, which needs etcd";

}  // namespace

Result<> await_singles(Call& call, absl::FunctionRef<std::string()> next_key) {
  for (;;) {
    const std::string text = next_key();
    const std::string_view key = text;
    Found found;
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    LH_TRY(routes);
    if ((*routes)->map.admits_single(key)) return {};
    look_up(call, std::span(&key, 1), std::span(&found, 1), Want::kPresence);
    if (call.core().router.current()->map.admits_single(key)) return {};
    if (found.error && found.error->reason != Reason::kLost &&
        found.error->reason != Reason::kOnlyCopyDown)
      return fail(found.error->code, "{}: {}", kNotAdmitted, found.error->message);
    call.note({Errc::kUnavailable, kNotAdmitted});
    LH_TRY(call.pause());
  }
}

Result<> prepare_copies(Call& call, std::string_view prefix, uint32_t copies) {
  if (copies == 0) return {};
  const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
  LH_TRY(routes);
  if (const uint32_t most = (*routes)->map.copies; copies > most) {
    return fail(Errc::kInvalidArgument, "copies is {}, but the cluster keeps at most {}", copies,
                most);
  }
  if (copies > 1 || (*routes)->map.admits_single(prefix)) return {};
  FreshKeys& keys = call.core().part<Placement>().fresh_keys;
  return await_singles(call, [&] {
    std::string key;
    keys.make(key, prefix, keys.take_numbers(1), kPartitions + call.random() % kPartitions,
              Hashing::kByGroup);
    return key;
  });
}

Result<std::shared_ptr<const Chains>> chains_for(Call& call, std::string_view prefix,
                                                 uint32_t copies) {
  LH_TRY(prepare_copies(call, prefix, copies));
  const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
  LH_TRY(routes);
  return call.core().part<Placement>().chains(*routes, copies == 1);
}

}  // namespace leasehold::client
