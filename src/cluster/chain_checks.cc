// How a joiner finds which values of its old copy are out of date, and how the head settles one
// that is in doubt. Chain::answer_check() is the head's side of both.
#include "base/probe.h"
#include "cluster/chain.h"

namespace leasehold::cluster {

using store::Object;
using wire::Origin;
using wire::WriteKind;

void Chain::confirm(const Locked& at, const Key& key) {
  const Role& role = at.partition.role;
  if (!role.is_head || !role.enough_copies || at.partition.pending_for(key) != nullptr) return;
  submit(at, {.write = {.kind = WriteKind::kCheck,
                        .origin = Origin::kRestore,
                        .term = role.term,
                        .key = std::string(key.text)},
              .hash = key.hash});
}

// It is no pending operation, since the head may answer by sending its own value down the chain.
void Chain::check(const Locked& at, Object value) {
  HeadRequest& check = at.partition.repair.checks.emplace_back(
      HeadRequest{{.kind = WriteKind::kCheck,
                   .origin = Origin::kRestore,
                   .key = std::string(value.key()),
                   .relayed = {.version = value.version()}}});
  send(at, at.partition.role.head, check.write, check.attempt, {});
}

void Chain::pump_checks(const Locked& at) {
  const Role& role = at.partition.role;
  for (HeadRequest& check : at.partition.repair.checks) {
    if (role.checks() && (check.attempt.id == 0 || check.attempt.link != role.head->link))
      send(at, role.head, check.write, check.attempt, {});
  }
}

// `held` is the head's version, or 0. The value leaves a tombstone, for the sake of older copies.
void Chain::on_check_reply(const Locked& at, const wire::Header& header, Version held) {
  RepairJob& job = at.partition.repair;
  const auto check =
      std::find_if(job.checks.begin(), job.checks.end(),
                   [&](const HeadRequest& each) { return each.attempt.id == header.id; });
  if (check == job.checks.end()) return;
  check->attempt = {};
  if (!took_effect(header.status) && !refused(header.status)) return;
  const wire::Write asked = std::move(check->write);
  job.checks.erase(check);

  const Key key(asked.key);
  const Object entry = at.shard.find(key);
  if (!at.shard.readable(entry) || entry.version() != asked.relayed.version ||
      entry.version() == held)
    return;
  if (header.status == Status::kOk) {
    LH_PROBE("chain.old_value_dropped");
    at.shard.remove(key, entry.version(), 0);
  } else {
    job.check_again = true;
    job.wait_for_room(at.shard.now());
  }
}

}  // namespace leasehold::cluster
