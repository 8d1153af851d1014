// Any bytes unpack or are refused, at any size. And as an array, they come back by every method.
#include <cstring>
#include <vector>

#include "base/check.h"
#include "pack/narrowing.h"
#include "pack/packed_array.h"

namespace leasehold::pack {
namespace {

using Array = std::vector<std::byte>;

void round_trip(const Array& array, Method method) {
  Array packed(room_to_pack(array.size()));
  const std::optional<size_t> size = pack(array, method, packed);
  if (!size) return;
  LH_CHECK(array.size() <= *size * kMostGrowth);
  Array back(array.size());
  LH_CHECK(unpack(Array(packed.begin(), packed.begin() + *size), back).ok() && back == array);
}

void fuzz(Bytes input) {
  if (input.size() < 3) return;
  const auto choice = static_cast<size_t>(input[0]);
  const size_t count = static_cast<size_t>(input[1]) + 256 * static_cast<size_t>(input[2]);
  const Method method{choice % 9, choice >= 128};
  input = input.subspan(3);
  Array array(count * (is_width(method.width) ? method.width : 1));
  const uint64_t size = array.size();
  Array packed(sizeof size);
  std::memcpy(packed.data(), &size, sizeof size);
  packed.insert(packed.end(), input.begin(), input.end());
  LH_CHECK(!unpack(input, array).ok() || std::memcmp(input.data(), &size, sizeof size) == 0);
  if (unpack(Array(packed), array).ok()) round_trip(array, method);
  if (is_width(method.width)) {
    for (const Narrowing& each : narrowings()) each.widen(input, method.width, array);
  }
  round_trip(Array(input.begin(), input.end()), method);
}

}  // namespace
}  // namespace leasehold::pack

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  leasehold::pack::fuzz({data, size});
  return 0;
}
