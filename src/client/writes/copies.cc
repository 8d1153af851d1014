#include "client/writes/copies.h"

#include "base/error.h"
#include "client/placement/placement.h"
#include "client/reads/lookup.h"

namespace leasehold::client {

Result<> await_singles(Call& call, std::string_view key) {
  for (;;) {
    Found found;
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    LH_TRY(routes);
    if ((*routes)->has_singles()) return {};
    look_up(call, std::span(&key, 1), std::span(&found, 1), Want::kPresence);
    if (call.core().router.current()->has_singles()) return {};
    if (found.error) {
      return fail(found.error->code, "the cluster has yet to add its partitions for one copy: {}",
                  found.error->message);
    }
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
  if (copies > 1 || (*routes)->has_singles()) return {};
  FreshKeys& keys = call.core().part<Placement>().fresh_keys;
  std::string key;
  keys.make(key, prefix, keys.take_numbers(1), kPartitions + call.random() % kPartitions,
            Hashing::kByGroup);
  return await_singles(call, key);
}

Result<std::shared_ptr<const Chains>> chains_for(Call& call, std::string_view prefix,
                                                 uint32_t copies) {
  LH_TRY(prepare_copies(call, prefix, copies));
  const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
  LH_TRY(routes);
  return call.core().part<Placement>().chains(*routes, copies == 1);
}

}  // namespace leasehold::client
