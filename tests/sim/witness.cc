#include "witness.h"

#include "base/probe.h"
#include "wire/prefix_mark.h"

namespace leasehold::sim {

using wire::Status;
using wire::Type;

namespace {

// Empty unless it can decide the answer to a put or a get.
std::string key_of(const Request& request) {
  const Type type = request.header.type;
  if (type == Type::kPut) return std::string(request.as<wire::Put>().key);
  if (type == Type::kLookup) return std::string(request.as<wire::Lookup>().key);
  if (type == Type::kContains) return std::string(request.as<wire::Contains>().key);
  if (type == Type::kRecall) return std::string(request.as<wire::Recall>().key);
  if (type == Type::kConcede) return std::string(request.as<wire::Concede>().key);
  return {};
}

// No history has these keys.
bool writes_a_marker(const Request& request) {
  const bool is_remove = request.header.type == Type::kRemove;
  return is_marker_key(is_remove ? request.as<wire::Remove>().key : key_of(request));
}

}  // namespace

void Witness::begin(const std::string& key, Call& call) {
  (call.kind == Call::Kind::kPut ? putting_[call.value] : removing_[key]) = {&call};
}

bool Witness::end(const std::string& key, const Call& call) {
  const Write write = call.kind == Call::Kind::kPut ? putting_.extract(call.value).mapped()
                                                    : removing_.extract(key).mapped();
  if (call.kind == Call::Kind::kRemove)
    std::erase_if(awaited_removes_, [&](const auto& each) { return each.second == key; });
  return write.doubt.remains();
}

Time Witness::answered_at(const std::string& key, const Call& call) const {
  const auto heard = last_heard_.find(key);
  if (call.kind == Call::Kind::kRemove || heard == last_heard_.end() || heard->second < call.began)
    return fleet_.world.now();
  return heard->second;
}

// Null for what is no write, or is a mark. Each remove of a prefix's removal is a call of its own.
Witness::Write* Witness::write_of(const Request& request) {
  const auto find = [](auto& writes, const auto& name) {
    const auto found = writes.find(name);
    return found != writes.end() ? &found->second : nullptr;
  };
  if (request.header.type == Type::kPut) return find(putting_, value_of(request.value));
  if (request.header.type != Type::kRemove) return nullptr;
  const auto remove = request.as<wire::Remove>();
  if (wire::PrefixMark::in(remove.key)) return nullptr;
  if (!removal_) return find(removing_, remove.key);
  if (!remove.key.starts_with(removal_->prefix))
    fleet_.world.violate("remove_prefix: {} does not have the prefix", remove.key);
  Write& write = removal_->removes[remove.id];
  if (write.call == nullptr) write.call = &fleet_.begin_call(remove.key, Call::Kind::kRemove);
  return &write;
}

void Witness::sent(const Request& request) {
  if (writes_a_marker(request)) return;
  const Type type = request.header.type;
  if (type == Type::kRemove)
    awaited_removes_[request.as<wire::Remove>().id] = request.as<wire::Remove>().key;
  if (type == Type::kCount && request.as<wire::Count>().verified) {
    const auto count = request.as<wire::Count>();
    reads_.try_emplace(count.id, Read{std::string(count.key), count.version, fleet_.world.now()});
  }
  if (Write* write = write_of(request)) {
    write->doubt.sent();
    check_floors(*write, request);
  } else if (type == Type::kRemove && removal_) {
    remove_unseen(Key(request.as<wire::Remove>().key).partition());
  } else if (type == Type::kRemove || type == Type::kPut) {
    fleet_.world.violate("a client sent a write after its call had ended");
  }
}

// A node's fence and its log rest on these two rules. A breach takes several more faults to show
// as a write that took effect twice.
void Witness::check_floors(Write& write, const Request& request) {
  const auto attempt_of = [&](const auto& sent) {
    write.id = sent.id;
    return Attempt{request.incarnation, sent.floor, sent.first_floor};
  };
  const Attempt attempt = request.header.type == Type::kPut
                              ? attempt_of(request.as<wire::Put>())
                              : attempt_of(request.as<wire::Remove>());
  for (const Attempt& earlier : write.unanswered) {
    if (attempt.incarnation == earlier.incarnation && attempt.floor < earlier.floor)
      fleet_.world.violate("once: a retry's floor does not fence an earlier attempt");
    if (attempt.first_floor == 0 || attempt.first_floor > earlier.floor)
      fleet_.world.violate("once: a retry's first floor does not cover an earlier attempt");
  }
  write.unanswered.push_back(attempt);
}

// A mark above a layer removes keys that no listing could show, and gets no answer for them.
void Witness::remove_unseen(PartitionId partition) {
  if (removal_->partial.erase(partition) == 0) return;
  LH_PROBE("sim.prefix_marked_above_a_layer");
  for (auto& [key, history] : fleet_.history.keys) {
    if (key.starts_with(removal_->prefix) && Key(key).partition() == partition)
      fleet_.begin_call(key, Call::Kind::kRemove).began = removal_->began;
  }
}

// The history then shows whether the copy was right.
void Witness::recalled(uint64_t id, Status status) {
  const auto note = [&](auto& writes) {
    for (auto& [name, write] : writes) {
      if (write.id == id && status == Status::kAbsent) write = {write.call, id};
    }
  };
  note(putting_);
  note(removing_);
  if (!removal_) return;
  note(removal_->removes);
  if (status != Status::kOk || !removal_->removes.contains(id)) return;
  removal_->removes[id].call->answer = Call::Answer::kYes;
  removal_->removes[id].call->ended = fleet_.world.now();
}

void Witness::counted(const Request& request, Status status) {
  const auto count = request.as<wire::Count>();
  if (!count.verified) return;
  Read& read = reads_.at(count.id);
  fleet_.world.trace("count {:x} of {}, version {:x}: status {}", count.id, count.key,
                     count.version, static_cast<int>(status));
  const bool is_taken = status == Status::kOk || status == Status::kAbsent;
  if (!is_taken && status != Status::kTooLate && status != Status::kTooOld) return;
  if (status == Status::kTooOld && !fleet_.has_turned_a_log_over(Key(count.key).partition()))
    fleet_.world.violate("reads: a head could not tell of a count, though no log is full");
  // An unanswered attempt may have used a read on a node whose data has since been lost.
  KeyHistory& key = fleet_.history.keys[read.key];
  const bool met_a_loss = std::ranges::lower_bound(key.losses, read.first_sent) != key.losses.end();
  if (!std::exchange(read.was_judged, true) && status == Status::kTooLate && met_a_loss &&
      count.first_floor != 0)
    key.unconfirmed_reads.emplace(read.version, read.first_sent);
  // A read that any answer has taken is one of the k, whatever its reader heard.
  if (!count.keeps_lease) fleet_.grants.note_judged(count.token, request.incarnation);
  if (is_taken) {
    key.acknowledged_reads.try_emplace(count.id,
                                       AcknowledgedRead{count.version, fleet_.world.now()});
  }
}

void Witness::heard(const Request& request, const wire::Frame& reply) {
  const Type type = request.header.type;
  const Status status = reply.header.status;
  if (status == Status::kInvalid) fleet_.world.violate("a sound request was called invalid");
  if (writes_a_marker(request)) return;
  if (type == Type::kRemove && !awaited_removes_.contains(request.as<wire::Remove>().id)) return;
  last_heard_[key_of(request)] = fleet_.world.now();
  if (removal_) removal_->clearing.heard(request, reply);
  if (Write* write = write_of(request)) {
    Call& call = *write->call;
    call.found_full |= status == Status::kFull || status == Status::kCopyFull;
    write->doubt.heard(status);
    if (!write->doubt.remains()) write->unanswered.clear();
    if (status != Status::kUnsure && !write->unanswered.empty()) write->unanswered.pop_back();
    if (removal_ && type == Type::kRemove && (status == Status::kOk || status == Status::kAbsent)) {
      call.answer = status == Status::kOk ? Call::Answer::kYes : Call::Answer::kNo;
      call.ended = fleet_.world.now();
    }
  } else if (type == Type::kRecall) {
    // One with no floor only fences the write off, and its kOk says nothing of what became of it.
    if (const auto asked = request.as<wire::Recall>(); asked.first_floor != 0)
      recalled(asked.id, status);
  } else if (type == Type::kRemove && status == Status::kAbsent) {
    LH_PROBE("sim.prefix_marked");
  }
  if (type == Type::kCount) counted(request, status);
  if (status != Status::kOk) return;
  if (wire::Survey survey; type == Type::kList && removal_ && wire::decode(reply.body, survey)) {
    if (survey.partial) removal_->partial.insert(request.as<wire::List>().partition);
  } else if (wire::Grant grant; type == Type::kLookup && wire::decode(reply.body, grant)) {
    if (!grant.released) leases.insert(grant.token);
  } else if (type == Type::kRenew && wire::decode(reply.body, grant.token)) {
    leases.insert(grant.token);
  }
}

}  // namespace leasehold::sim
