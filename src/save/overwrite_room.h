// Room for a writer that replaces values a few at a time, since old and new do not all fit at once.
// The nodes promise it as they do to a load, so no other put gets what the writer frees.
#pragma once

#include "save/promised_room.h"

namespace leasehold::save {

class OverwriteRoom {
 public:
  // The writer stores `added`, and then removes `freed`. All are kept.
  struct Step {
    Entries added;
    Entries freed;
  };

  // It locks `name`, which must be a prefix that has no keys, in the same job as the values.
  OverwriteRoom(client::Core& core, std::string name)
      : core_(core), name_(std::move(name)), lock_(core, name_, client::PrefixLock::Use::kLoad) {}

  // Gives how many of the steps fit, in that order. Only if all do is their room promised, for as
  // long as this object lives. kFull means that others were quicker, or have been promised it.
  Result<size_t> claim(std::span<const Step> steps);
  std::vector<Maybe<Version>> put_many(std::span<const PutItem> items);

 private:
  Result<> take_lock();

  client::Core& core_;
  const std::string name_;
  client::PrefixLock lock_;
  PromisedRoom room_{core_, name_, lock_.id()};
  std::optional<client::Sideline> renewals_;
};

}  // namespace leasehold::save
