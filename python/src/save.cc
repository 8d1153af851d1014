// The client's save and load.
#include <nanobind/stl/filesystem.h>

#include "arguments.h"
#include "client.h"
#include "errors.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

ProgressReport to_report(nb::handle progress) {
  if (progress.is_none()) return {};
  if (PyCallable_Check(progress.ptr()) == 0)
    raise_type_error("progress must be a function", progress);
  return [progress](double fraction, uint64_t bytes) {
    Unlocked::call_python([&] { call_back(progress, fraction, bytes); });
  };
}

nb::dict to_dict(const SaveSummary& summary) {
  nb::dict result;
  result["prefix"] = key_text(summary.prefix);
  result["objects"] = summary.objects;
  result["bytes"] = summary.bytes;
  return result;
}

nb::dict save_prefix(const PyClient& self, nb::handle prefix, const std::filesystem::path& folder,
                     nb::handle progress) {
  const Key start(prefix);
  const ProgressReport report = to_report(progress);
  return to_dict(
      unwrap(self.run([&](const Client& c) { return c.save(start.text(), folder, report); })));
}

nb::dict load_folder(const PyClient& self, const std::filesystem::path& folder, bool replace,
                     nb::handle progress) {
  const ProgressReport report = to_report(progress);
  return to_dict(unwrap(self.run([&](const Client& c) {
    return c.load(folder, {replace, report});
  })));
}

}  // namespace

void bind_save(ClientClass& client) {
  client.def("save", save_prefix, "prefix"_a.none(), "folder"_a, nb::kw_only(),
             "progress"_a = nb::none(),
             "Writes all that is under `prefix` to `folder`, as it was at one instant.");
  client.def("load", load_folder, "folder"_a, nb::kw_only(), "replace"_a = false,
             "progress"_a = nb::none(),
             "Stores a save under its prefix, which must be empty unless `replace` is true.");
}

}  // namespace leasehold::python
