#include "control/registration.h"

#include "base/probe.h"

namespace leasehold::control {

void Registration::maintain(Presence presence) {
  if (leasing_.start(context_.now())) lease_ == 0 ? grant() : keep_alive();
  if (lease_ == 0) return;
  presence.cluster = cluster_;
  std::string value = wire::encode(presence);
  if (value != stored_ && writing_.start(context_.now())) write(std::move(value));
}

void Registration::observe(const Entry& stored, Revision revision) {
  if (revision < written_) return;
  // A write that was given up on may have landed, even after a newer one.
  stored_ = stored.lease == lease_ ? stored.value : "";
  if (!stored_.empty() && !since_) since_ = context_.now();
}

Entry Registration::farewell(Presence presence) const {
  presence.stopped = true;
  return {context_.keys.node(context_.self), wire::encode(presence), lease_};
}

std::optional<Duration> Registration::age() const {
  if (!since_ || stored_.empty()) return std::nullopt;
  return context_.now() - *since_;
}

void Registration::grant() {
  context_.etcd.grant(kLeaseTtl, [this](const Result<LeaseId>& lease) {
    leasing_.finish(context_.now() + kRetryPeriod);
    if (!lease.ok()) return failed_(lease.error());
    lease_ = *lease;
    cluster_ = context_.map->cluster;
  });
}

void Registration::keep_alive() {
  context_.etcd.keep_alive(lease_, [this, sent = context_.now()](const Result<bool>& alive) {
    leasing_.finish(sent + (alive.ok() ? kKeepAlivePeriod : kRetryPeriod));
    if (!alive.ok()) return failed_(alive.error());
    if (*alive) return;
    LH_PROBE("control.lease_ended");
    leasing_.hurry();
    lease_ = 0;
    since_.reset();
    stored_.clear();
    written_ = 0;
  });
}

void Registration::write(std::string value) {
  Transaction transaction{.writes = {{context_.keys.node(context_.self), value, lease_}}};
  auto done = [this, value = std::move(value), lease = lease_](const Result<Outcome>& outcome) {
    writing_.finish(context_.now() + (outcome.ok() ? 0s : kRetryPeriod));
    if (!outcome.ok()) {
      leasing_.hurry();
      return failed_(outcome.error());
    }
    if (lease != lease_) return;
    stored_ = value;
    written_ = outcome->revision;
    if (!since_) since_ = context_.now();
  };
  context_.etcd.transact(std::move(transaction), std::move(done));
}

}  // namespace leasehold::control
