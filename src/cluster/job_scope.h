// What a connection that has proved a job's secret may do.
//
// Invariant: it makes only the requests that job_scope.cc lists, about the job's own keys, and is
// sent only the bytes of the job's own objects. A new kind of request is refused until it is
// listed.
#pragma once

#include <functional>

#include "store/store.h"
#include "wire/frame_reader.h"

namespace leasehold::cluster {

// What a client's request is about.
struct Subject {
  // None if it names no key, prefix or queue, or is malformed.
  static std::optional<Subject> of(const wire::Frame& request);

  std::string name;    // All the keys that it concerns begin with this.
  bool lasts = false;  // It waits, or begins or renews something that its client then holds.
};

struct JobScope {
  enum class Ruling : uint8_t {
    kAllowed,
    kOutside,  // The request is whole and understood, so the connection can go on.
    kLater,    // Its job is expiring, and opens again for it unless it is too late.
    kNever,    // It is malformed, or of a kind that no job may make.
  };

  Ruling judge(store::Guard& guard, const wire::Frame& request) const;
  // The stamp and the extents of the object in a used slot of that shard, if it is the job's.
  std::optional<wire::Grant> object_at(store::Store& store, uint32_t number, uint32_t id) const;

  bool has_key(std::string_view key) const { return key.starts_with(prefix); }
  bool has_queue(std::string_view name) const;
  bool has_object(store::Object object) const;

  uint64_t nonce = 0;
  std::string prefix;
  std::function<bool()> lasts;  // False once the job has been removed. Any thread may ask.
  std::function<void(uint16_t)> note_port;  // See wire::ListJobs.
};

}  // namespace leasehold::cluster
