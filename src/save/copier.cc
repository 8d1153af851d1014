#include "save/copier.h"

#include "base/checksum.h"
#include "client/reads/damaged_copies.h"
#include "client/reads/lookup.h"

namespace leasehold::save {
namespace {

// A lease of the same version, from a copy whose bytes have not failed their checksum.
void turn_to_another_copy(client::Call& call, Sighting& sighting) {
  const std::string_view key = sighting.object.key;
  call.core().part<client::DamagedCopies>().note(hash_key(key), sighting.holding->grant.version,
                                                 sighting.holding->endpoint.id());
  client::Found found;
  client::look_up(call, {&key, 1}, {&found, 1}, client::Want::kLease);
  if (found.holding && found.holding->grant.version == sighting.holding->grant.version)
    sighting.holding = std::move(found.holding);
}

}  // namespace

Result<> Copier::copy(std::span<Sighting> sightings, Entries& entries) {
  Entries added;
  uint64_t total = 0;
  for (const auto& [object, partition, head, age, holding] : sightings) {
    const wire::Grant& grant = holding->grant;
    added.push_back({object.key, std::exchange(total, total + grant.size), grant.size,
                     digest_of(grant.checksums), object.retention, object.deliveries, age, head});
  }
  const uint64_t start = offset_ = file_.reserve(total);
  for (size_t i = 0; i < added.size(); ++i) {
    for (uint64_t done = 0, size = 0; done < added[i].size; done += size) {
      size = std::min(added[i].size - done, kBufferSize - filled_);
      ranges_.push_back({&sightings[i], done, {&buffer_[filled_], size}});
      filled_ += size;
      if (filled_ == kBufferSize) LH_TRY(flush());
    }
  }
  LH_TRY(flush());
  for (size_t i = 0; i < added.size(); ++i) {
    added[i].offset += start;
    if (sightings[i].holding) entries.push_back(std::move(added[i]));
  }
  return {};
}

Result<> Copier::flush() {
  client::Call call(core_);
  if (call.interrupted(call.started())) return Error{Errc::kInterrupted, "interrupted"};
  std::vector<client::RangeRead> reads;
  std::vector<const Range*> wanted;
  for (const Range& range : ranges_) {
    if (!range.of->holding) continue;
    reads.push_back({range.of->holding.get(), range.buffer, range.offset});
    wanted.push_back(&range);
  }
  client::read_all(call, reads);
  for (size_t i = 0; i < reads.size(); ++i) {
    if (!reads[i].result.ok()) LH_TRY(read_again(*wanted[i], reads[i]));
  }
  for (const Range& range : std::exchange(ranges_, {})) {
    if (!range.of->holding) std::ranges::fill(range.buffer, std::byte{0});  // It may be another's.
  }
  LH_TRY(file_.write(offset_, {buffer_.get(), filled_}));
  copied_ += filled_;
  offset_ += std::exchange(filled_, 0);
  return {};
}

Result<> Copier::read_again(const Range& range, client::RangeRead failed) {
  Sighting& sighting = *range.of;
  for (client::Call call(core_); !failed.result.ok(); client::read_all(call, {&failed, 1})) {
    const Error error = failed.result.error();
    if (error.code != Errc::kLeaseInvalid) return error;
    const Result<bool> evicted = snapshot_.was_evicted(sighting);
    LH_TRY(evicted);
    if (*evicted) {
      sighting.holding.reset();
      break;
    }
    if (failed.damaged) turn_to_another_copy(call, sighting);
    call.note(restate(error, "'{}': {}", printable(sighting.object.key), error.message));
    LH_TRY(call.pause());
    failed = {sighting.holding.get(), range.buffer, range.offset};
  }
  return {};
}

}  // namespace leasehold::save
