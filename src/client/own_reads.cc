#include "client/own_reads.h"

#include "client/lookup.h"

namespace leasehold::client {

std::vector<bool> settle_own_reads(Core& core, Keys keys) {
  const Time now = boot_time();
  std::vector<Found> read;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (core.read_log.counted(hash_key(keys[i]), now)) read.push_back({.index = i});
  }
  std::vector<bool> missing(keys.size());
  if (read.empty()) return missing;
  Call call = Call::following_the_map(core, std::min<Duration>(core.options.timeout / 4, 1s));
  for (size_t first = 0; first < read.size(); first += kWindow)
    look_up(call, keys, std::span(read).subspan(first, std::min(kWindow, read.size() - first)),
            Want::kPresence);
  for (const Found& item : read) missing[item.index] = !item.present && !item.error;
  return missing;
}

}  // namespace leasehold::client
