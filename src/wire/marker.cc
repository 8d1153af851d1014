#include "wire/marker.h"

#include <algorithm>

#include "base/key.h"
#include "wire/codec.h"

namespace leasehold::wire {
namespace {

constexpr size_t kSizeOfMarkersFields = 25;
constexpr size_t kLongestMarkedStart = kMaxKeySize - kMarkerTag.size() - kSizeOfMarkersFields;

}  // namespace

Marker Marker::of(Kind kind, std::string_view prefix, uint64_t work) {
  return {prefix.substr(0, kLongestMarkedStart), static_cast<uint32_t>(prefix.size()),
          strong_hash(prefix, 0), work, kind};
}

// The kind comes last, so that the key does not end as an item's or a part's does.
std::string Marker::key(uint32_t salt) const {
  std::string text = std::string(kMarkerTag).append(start);
  Encoder{text}(size, hash, work, salt, kind);
  return text;
}

std::optional<Marker> Marker::in(std::string_view key) {
  if (!is_marker_key(key) || key.size() < kMarkerTag.size() + kSizeOfMarkersFields)
    return std::nullopt;
  key.remove_prefix(kMarkerTag.size());
  Marker marker{key.substr(0, key.size() - kSizeOfMarkersFields)};
  uint32_t salt = 0;
  Decoder(key.substr(marker.start.size()))(marker.size, marker.hash, marker.work, salt,
                                           marker.kind);
  const bool is_sound = marker.kind <= Kind::kWhole &&
                        marker.start.size() == std::min<size_t>(marker.size, kLongestMarkedStart);
  return is_sound ? std::optional(marker) : std::nullopt;
}

bool Marker::covers(std::string_view prefix) const {
  return prefix.starts_with(start) && prefix.size() >= size &&
         (size == start.size() || strong_hash(prefix.substr(0, size), 0) == hash);
}

bool Marker::is_within(std::string_view prefix) const {
  return start.starts_with(prefix) || (size == prefix.size() && covers(prefix));
}

bool Marker::may_overlap(std::string_view prefix) const {
  return covers(prefix) || start.starts_with(prefix) ||
         (size > prefix.size() && prefix.starts_with(start));
}

// A job removes parts of its prefix in its ordinary work.
bool Marker::tears(std::string_view saved) const {
  return kind == Kind::kLoad ? may_overlap(saved) : kind == Kind::kRemoval && covers(saved);
}

// A load around the prefix may go on storing there, so nothing excuses one.
bool Marker::excuses(const Marker& removal, std::string_view prefix) const {
  return kind == Kind::kWhole && removal.kind == Kind::kRemoval && work == removal.work &&
         covers(prefix);
}

std::vector<Marker> markers_in(std::span<const std::string> keys) {
  std::vector<Marker> markers;
  for (const std::string& key : keys) {
    if (const std::optional<Marker> marker = Marker::in(key)) markers.push_back(*marker);
  }
  return markers;
}

std::vector<Marker> unfinished_work(std::span<const Marker> markers, std::string_view prefix) {
  std::vector<Marker> unfinished;
  for (const Marker& work : markers) {
    const auto excuses_it = [&](const Marker& each) { return each.excuses(work, prefix); };
    if (work.tears(prefix) && std::ranges::none_of(markers, excuses_it)) unfinished.push_back(work);
  }
  return unfinished;
}

std::string_view subject_of(std::string_view key) {
  const std::optional<Marker> marker = Marker::in(key);
  return marker ? marker->start : key;
}

}  // namespace leasehold::wire
