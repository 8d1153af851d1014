#include "control/membership/registration.h"

#include "base/probe.h"

namespace leasehold::control {

void Registration::maintain(Presence presence, bool calm) {
  if (lease_ == 0 && granting_.start(context_.now())) grant();
  if (lease_ == 0) return;
  renew(calm);
  const uint64_t progress = std::exchange(presence.progress, progress_);
  if (wire::encode(presence) == stored_ || !writing_.start(context_.now())) return;
  presence.progress = progress_ = progress;
  write(wire::encode(presence));
}

void Registration::renew(bool calm) {
  if (lease_ != 0 && keep_alives_ < kMaxKeepAlives &&
      context_.now() >= (calm ? kept_alive_at_ + kCalmKeepAlivePeriod : next_keep_alive_))
    keep_alive();
}

// It goes by time, since etcd's revisions start again when it loses its data.
void Registration::observe(const Entry& stored, Time sent) {
  if (sent <= written_) return;
  // A write that was given up on may have landed, even after a newer one.
  stored_ = stored.lease == lease_ ? stored.value : "";
  if (!stored_.empty() && !since_) since_ = context_.now();
}

Transaction Registration::farewell(Presence presence) const {
  presence.stopped = true;
  const Member* listed = context_.listed();
  return {
      .erases = {{context_.keys.node(context_.self)}},
      .writes = {{context_.keys.farewell(context_.self), wire::encode(presence),
                  listed != nullptr && (listed->up || presence.evidence.departing) ? 0 : lease_}}};
}

std::optional<Duration> Registration::age() const {
  if (!since_ || stored_.empty()) return std::nullopt;
  return context_.now() - *since_;
}

bool Registration::is_in_order() const {
  return age() && !failing_since_ &&
         (keep_alives_ == 0 ||
          (keep_alives_ == 1 && context_.now() - kept_alive_at_ < kRetryPeriod));
}

bool Registration::cannot_renew() const {
  return failing_since_ && context_.now() - *failing_since_ >= kLeaseTtl;
}

void Registration::grant() {
  context_.etcd.grant(kLeaseTtl, [this](const Result<LeaseId>& lease) {
    granting_.finish(context_.now() + kRetryPeriod);
    if (!lease.ok() && !failing_since_) failing_since_ = context_.now();
    if (!lease.ok()) return failed_(lease.error());
    lease_ = *lease;
  });
}

// None waits for the one before, so that the lease lasts however long the network's queues are.
void Registration::keep_alive() {
  const Time sent = kept_alive_at_ = context_.now();
  next_keep_alive_ = sent + kKeepAlivePeriod;
  ++keep_alives_;
  context_.etcd.keep_alive(lease_, [this, sent, lease = lease_](const Result<bool>& alive) {
    --keep_alives_;
    if (alive.ok() && *alive) {
      failing_since_.reset();
    } else if (!failing_since_) {
      failing_since_ = sent;
    }
    if (!alive.ok()) {
      next_keep_alive_ = std::min(next_keep_alive_, sent + kRetryPeriod);
      return failed_(alive.error());
    }
    if (*alive || lease != lease_) return;
    LH_PROBE("control.lease_ended");
    granting_.hurry();
    lease_ = 0;
    since_.reset();
    stored_.clear();
  });
}

void Registration::write(std::string value) {
  // It may arrive after the farewell.
  Transaction transaction{.guards = {{context_.keys.farewell(context_.self)}},
                          .writes = {{context_.keys.node(context_.self), value, lease_}}};
  auto done = [this, value = std::move(value), lease = lease_,
               sent = context_.now()](const Result<Outcome>& outcome) {
    writing_.finish(sent + (outcome.ok() ? 0s : kRetryPeriod));
    if (!outcome.ok()) {
      next_keep_alive_ = Time{0};
      return failed_(outcome.error());
    }
    if (lease != lease_) return;
    stored_ = value;
    written_ = context_.now();
    if (!since_) since_ = context_.now();
  };
  context_.etcd.transact(std::move(transaction), std::move(done));
}

}  // namespace leasehold::control
