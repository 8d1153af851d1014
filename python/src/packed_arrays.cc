#include "packed_arrays.h"

#include <nanobind/stl/vector.h>

#include <vector>

#include "arguments.h"
#include "base/error.h"
#include "errors.h"
#include "gil.h"
#include "pack/packed_array.h"

namespace leasehold::python {
namespace {

// Taking the GIL back from a busy thread costs far more than work on fewer bytes.
constexpr size_t kWorthUnlocking = 1 << 20;

template <typename Work>
auto work_on(size_t bytes, Work work) {
  return bytes < kWorthUnlocking ? work() : Unlocked::run(work);
}

std::vector<Buffer> to_sources(const nb::list& buffers) {
  std::vector<Buffer> sources;
  sources.reserve(buffers.size());
  for (const nb::handle buffer : to_tuple(buffers)) sources.push_back(Buffer::to_read(buffer));
  return sources;
}

size_t size_of_all(const std::vector<Buffer>& buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.bytes().size();
  return size;
}

struct Candidate {
  size_t number;
  Buffer array;
  pack::Method method;
};

// The packed forms end to end, or None if there are none, and the size of each array's, or 0.
nb::tuple pack_arrays(nb::handle given, const std::vector<size_t>& widths, bool lz4,
                      nb::handle allocate) {
  const nb::tuple arrays = to_tuple(given, widths.size(), "arrays");
  std::vector<Candidate> candidates;
  size_t room = 0;
  for (size_t i = 0; i < widths.size(); ++i) {
    if ((widths[i] == 0 && !lz4) || nb::len(nb::handle(arrays[i])) < pack::kSmallest) continue;
    candidates.push_back({i, Buffer::to_read(arrays[i]), {widths[i], lz4}});
    room += pack::room_to_pack(candidates.back().array.bytes().size());
  }
  std::vector<size_t> sizes(widths.size());
  if (candidates.empty()) return nb::make_tuple(nb::none(), sizes);
  Destination forms;
  const MutableBytes to(forms.allocate(room, allocate), room);
  const size_t filled = work_on(room, [&] {
    size_t at = 0;
    for (const auto& [number, array, method] : candidates)
      at += sizes[number] = pack::pack(array.bytes(), method, to.subspan(at)).value_or(0);
    return at;
  });
  if (filled == 0) return nb::make_tuple(nb::none(), sizes);
  return nb::make_tuple(nb::object(forms.object[nb::slice(filled)]), sizes);
}

void unpack_arrays(const nb::list& packed, const nb::list& arrays) {
  const std::vector<Buffer> sources = to_sources(packed);
  const std::vector<Buffer> targets = to_targets(arrays, sources.size());
  unwrap(work_on(size_of_all(targets), [&]() -> Result<> {
    for (size_t i = 0; i < sources.size(); ++i)
      LH_TRY(pack::unpack(sources[i].bytes(), targets[i].bytes()));
    return {};
  }));
}

}  // namespace

void bind_packed_arrays(nb::module_& module) {
  module.attr("_MOST_GROWTH") = pack::kMostGrowth;
  module.def("_pack_arrays", pack_arrays);
  module.def("_unpack_arrays", unpack_arrays);
}

}  // namespace leasehold::python
