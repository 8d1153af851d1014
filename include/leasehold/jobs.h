// A job is a prefix of keys with a limit and a secret. docs/guides/jobs.md explains the fields.
#pragma once

#include <string>

#include "leasehold/types.h"

namespace leasehold {

struct JobOptions {
  uint64_t limit = 0;    // It must be set. Each object's bytes count once.
  Duration idle_ttl{0};  // The job is removed once it has had no client for so long. 0 is never.
  bool shared_memory =
      false;  // Its clients may map a node's memory, and so read other jobs' bytes.
};

struct JobInfo {
  std::string prefix;
  JobOptions options;
  uint64_t used_bytes = 0;
  uint64_t evictable_bytes = 0;
  uint64_t leased_bytes = 0;
  uint64_t kept_bytes = 0;
  uint64_t objects = 0;
  uint64_t connections = 0;
  uint64_t puts_refused = 0;
  uint64_t waiting_puts = 0;
  bool overcommitted = false;
  bool removing = false;

  // Calls show(name, value) for each figure but `idle_ttl`.
  template <typename Show>
  void list(Show show) const {
    show("limit", options.limit);
    show("used_bytes", used_bytes);
    show("evictable_bytes", evictable_bytes);
    show("leased_bytes", leased_bytes);
    show("kept_bytes", kept_bytes);
    show("objects", objects);
    show("connections", connections);
    show("puts_refused", puts_refused);
    show("waiting_puts", waiting_puts);
    show("shared_memory", options.shared_memory);
    show("overcommitted", overcommitted);
    show("removing", removing);
  }
};

}  // namespace leasehold
