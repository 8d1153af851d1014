// The commands on jobs.
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/status.h"

namespace leasehold::cli {

void job_create(const Session& session, const std::string& prefix, const JobOptions& options) {
  print(must(session.client.create_job(prefix, options)) + "\n");
}

void job_list(const Session& session, bool as_json) {
  const std::vector<JobInfo> jobs = must(session.client.jobs());
  if (!as_json) return print(describe_jobs(jobs));
  nlohmann::ordered_json all = nlohmann::ordered_json::object();
  for (const JobInfo& job : jobs) {
    nlohmann::ordered_json& figures = all[printable(job.prefix)];
    job.list([&](const char* name, auto value) { figures[name] = value; });
    figures["idle_ttl"] = nullptr;
    if (job.options.idle_ttl > 0s)
      figures["idle_ttl"] = std::chrono::duration<double>(job.options.idle_ttl).count();
  }
  print(all.dump(2) + "\n");
}

void job_remove(const Session& session, const std::string& prefix) {
  const Progress progress(session.quiet, "removing the job's objects");
  if (!must(session.client.remove_job(prefix)))
    quit(Exit::kMiss, "there is no job '{}'", printable(prefix));
}

}  // namespace leasehold::cli
