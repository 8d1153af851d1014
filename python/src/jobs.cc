// The client's calls on jobs.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>

#include "arguments.h"
#include "client.h"
#include "errors.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

std::string create_job(const PyClient& self, nb::handle prefix, Strict<int64_t> limit,
                       StrictIfNumber<std::optional<double>> idle_ttl, bool shared_memory) {
  const Key name(prefix);
  const std::optional<double> seconds = idle_ttl;
  const JobOptions options{to_unsigned(limit, "limit"),
                           seconds ? to_positive_duration(*seconds, "idle_ttl") : Duration(0),
                           shared_memory};
  return unwrap(self.run([&](const Client& c) { return c.create_job(name.text(), options); }));
}

nb::dict list_jobs(const PyClient& self) {
  nb::dict jobs;
  for (const JobInfo& job : unwrap(self.run([](const Client& c) { return c.jobs(); }))) {
    nb::dict figures;
    job.list([&](const char* name, auto value) { figures[name] = value; });
    figures["idle_ttl"] = nb::none();
    if (job.options.idle_ttl > Duration(0))
      figures["idle_ttl"] = std::chrono::duration<double>(job.options.idle_ttl).count();
    jobs[key_text(job.prefix)] = figures;
  }
  return jobs;
}

bool remove_job(const PyClient& self, nb::handle prefix) {
  const Key name(prefix);
  return unwrap(self.run([&](const Client& c) { return c.remove_job(name.text()); }));
}

}  // namespace

void bind_jobs(ClientClass& client) {
  client
      .def("create_job", create_job, "prefix"_a.none(), "limit"_a, nb::kw_only(),
           "idle_ttl"_a = nb::none(), "shared_memory"_a = false,
           "Limits the bytes under `prefix`, or changes that job's settings. Gives its secret.")
      .def("jobs", list_jobs, "The settings and usage of each job, by its prefix.")
      .def("remove_job", remove_job, "prefix"_a.none(),
           "Removes a job with all of its objects, and says whether it existed.");
}

}  // namespace leasehold::python
