// A set of weights from its first put until it is published. catalog.h has the rules.
#pragma once

#include "base/clock.h"
#include "leasehold/weights.h"
#include "weights/catalog.h"
#include "weights/heartbeat.h"

namespace leasehold::weights {

// A publisher that is silent for this long is taken for dead by the next.
inline constexpr Duration kSilence = 2500ms;

// Frees what earlier publishers have left. It waits up to kSilence to tell the dead from the slow.
Result<> free_leftovers(Records& records, const std::string& name);

class Publication {
 public:
  Publication(std::shared_ptr<Records> records, std::string_view name);
  Publication(const Publication&) = delete;
  Publication& operator=(const Publication&) = delete;
  // Frees the set, unless it is or may yet become current, and frees those that it has replaced.
  ~Publication();

  // Lists the set, stores its index, and tells waiting readers that it is coming.
  Result<> begin(std::span<const Stream> streams, const PublishOptions& options);
  const Client& client() const { return records_->client(); }
  const Set& set() const { return set_; }
  Result<Version> commit(std::span<const std::string> receipts, Bytes index = {});

 private:
  enum class State : uint8_t { kUnlisted, kWriting, kRefused, kInDoubt, kInterrupted, kPublished };

  Maybe<Manifest> make_way();
  Result<> list_set(const std::optional<Manifest>& last);
  Result<> put_histories(std::span<const std::string> receipts);
  Result<> put_index(Bytes index);
  Result<> keep_alive(const std::string& key, const std::string& value);
  Result<> put_own(const std::string& key, std::string_view value, const PutOptions& options);
  Maybe<Version> put_manifest(const std::string& value);
  Result<bool> win_verdict(const Manifest& manifest);
  Result<> tidy();

  std::shared_ptr<Records> records_;
  std::shared_ptr<client::Core> core_;
  Catalog catalog_;
  Set set_;
  Moves moves_;  // Of the index.
  Duration wait_{0};
  Time began_{0};
  Version previous_ = 0;  // Of the manifest that was there as it began.
  State state_ = State::kUnlisted;
  std::optional<Manifest> published_;
  std::vector<std::unique_ptr<Heartbeat>> heartbeats_;
};

}  // namespace leasehold::weights
