// What the node's table of jobs gives to a connection with a job's secret.
#pragma once

#include "cluster/job_scope.h"
#include "cluster/jobs.h"
#include "fetch/confined_reply.h"
#include "wire/gate.h"

namespace leasehold::node {

wire::JobAccess access_of(const cluster::JobTable& table, const wire::JobTicket& ticket);

// For one connection, which lasts while the job has the `needed` access, and counts as its client.
// Null if the job takes no clients now.
std::shared_ptr<const cluster::JobScope> enter_job(cluster::Jobs& jobs,
                                                   const wire::JobTicket& ticket,
                                                   wire::JobAccess needed);

fetch::Confinement confine_to(std::shared_ptr<const cluster::JobScope> job, store::Store& store);

}  // namespace leasehold::node
