// Sizes and times as people write them.
#pragma once

#include <string>
#include <string_view>

#include "leasehold/result.h"
#include "leasehold/types.h"

namespace leasehold {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

constexpr uint64_t divide_up(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit; }
constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return divide_up(value, unit) * unit; }

// "4096", "4GB", "1.5 GiB". A bare "4G" could mean either, so it is an error.
Result<uint64_t> parse_size(std::string_view text);
// "250ms", "30s", "1m30s". A number other than 0 needs a unit.
Result<Duration> parse_duration(std::string_view text);

std::string format_size(uint64_t bytes);
std::string format_duration(Duration duration);

// Keys and client names are arbitrary bytes. This makes them safe for logs and terminals.
std::string printable(std::string_view bytes);

}  // namespace leasehold
