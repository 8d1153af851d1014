#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <array>

#include "base/error.h"

namespace leasehold {
namespace {

struct Unit {
  const char* name;
  double bytes;
};

constexpr std::array<Unit, 5> kBinary{
    {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}}};
constexpr std::array<Unit, 5> kDecimal{
    {{"", 1}, {"kB", 1e3}, {"MB", 1e6}, {"GB", 1e9}, {"TB", 1e12}}};

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string trimmed(absl::StripAsciiWhitespace(std::string(text)));
  const size_t split = std::min(trimmed.find_first_not_of("0123456789."), trimmed.size());
  const std::string name(absl::StripAsciiWhitespace(trimmed.substr(split)));
  double number = 0;
  if (absl::SimpleAtod(trimmed.substr(0, split), &number)) {
    for (const auto& units : {kBinary, kDecimal}) {
      for (const Unit& unit : units) {
        if (absl::EqualsIgnoreCase(name, unit.name) && number * unit.bytes < 0x1p62) {
          return static_cast<uint64_t>(number * unit.bytes);
        }
      }
    }
  }
  return fail(Errc::kInvalidArgument, "'{}' is not a size; write it like 512MiB or 4GB",
              printable(text));
}

Result<Duration> parse_duration(std::string_view text) {
  absl::Duration parsed;
  if (!absl::ParseDuration(absl::StrReplaceAll(std::string(text), {{" ", ""}}), &parsed) ||
      parsed < absl::ZeroDuration() || parsed > absl::Hours(24 * 365 * 100)) {
    return fail(Errc::kInvalidArgument, "'{}' is not a time; write it like 250ms or 30s",
                printable(text));
  }
  return absl::ToChronoNanoseconds(parsed);
}

std::string format_size(uint64_t bytes) {
  const auto size = static_cast<double>(bytes);
  Unit chosen = kBinary[0];
  for (const Unit& unit : kBinary) {
    if (size >= unit.bytes) chosen = unit;
  }
  return fmt::format("{:.4g} {}", size / chosen.bytes, chosen.name);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

std::string printable(std::string_view bytes) { return absl::CHexEscape(std::string(bytes)); }

}  // namespace leasehold
