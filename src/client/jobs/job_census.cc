#include "client/jobs/job_census.h"

#include "base/error.h"
#include "client/core/admin_request.h"
#include "client/core/questions.h"

namespace leasehold::client {
namespace {

constexpr Duration kCensusTimeout = 2s;

Result<std::vector<Endpoint*>> nodes_up(Call& call) {
  call.core().router.refresh(call);
  const auto routes = call.core().router.routes(call);
  LH_TRY(routes);
  std::vector<Endpoint*> nodes;
  for (size_t i = 0; i < (*routes)->endpoints.size(); ++i) {
    if ((*routes)->map.members[i].up) nodes.push_back((*routes)->endpoints[i]);
  }
  if (nodes.empty()) return Error{Errc::kUnavailable, "no member is up"};
  return nodes;
}

}  // namespace

Result<JobCensus> JobCensus::take(Call& call) {
  const Result<std::vector<Endpoint*>> nodes = nodes_up(call);
  LH_TRY(nodes);
  Questions<wire::ListJobs> questions(call);
  for (Endpoint* node : *nodes)
    questions.add(*node, wire::ListJobs{}, nodes->size() > 1 ? kCensusTimeout : kNever);
  JobCensus census;
  Error failure{Errc::kUnavailable, "no node is up"};
  for (const auto& answer : questions.ask()) {
    if (answer.ok()) census.reports_.push_back(*answer);
    if (!answer.ok()) failure = answer.error();
    if (failure.code != Errc::kUnavailable) return failure;
  }
  if (census.reports_.empty()) return failure;
  std::ranges::stable_sort(census.reports_, std::greater(), &wire::JobReport::epoch);
  return census;
}

const JobRecord* JobCensus::find(std::string_view prefix) const {
  for (const wire::ReportedJob& job : newest().jobs) {
    if (job.record.prefix == prefix) return &job.record;
  }
  return nullptr;
}

bool JobCensus::is_complete() const {
  return std::ranges::count(reports_, newest().membership, &wire::JobReport::membership) ==
         newest().members_up;
}

bool JobCensus::agrees_on(const JobRecord& job) const {
  return is_complete() && std::ranges::count(parts_of(job.nonce), job,
                                             &wire::ReportedJob::record) == std::ssize(reports_);
}

std::vector<const wire::ReportedJob*> JobCensus::parts_of(uint64_t nonce) const {
  std::vector<const wire::ReportedJob*> parts;
  for (const wire::JobReport& report : reports_) {
    for (const wire::ReportedJob& job : report.jobs) {
      if (job.record.nonce == nonce) parts.push_back(&job);
    }
  }
  return parts;
}

double JobCensus::copies() const {
  uint64_t partitions = 0;
  for (const wire::JobReport& report : reports_) partitions += report.partitions;
  return std::max(static_cast<double>(partitions) / kPartitions, 1.0);
}

Result<> order_job(Call& call, const JobRecord& order) {
  const Result<std::vector<Endpoint*>> nodes = nodes_up(call);
  LH_TRY(nodes);
  AdminRequest request(fmt::format(R"({{"op":"job","order":"{}"}})", job_order_text(order)));
  LH_TRY(request.send(call, *(*nodes)[call.random() % nodes->size()],
                      nodes->size() > 1 ? kCensusTimeout : kNever));
  return {};
}

}  // namespace leasehold::client
