#include "client/writes/remove_window.h"

#include "wire/queue_messages.h"

namespace leasehold::client {

bool RemoveWindow::emit(size_t i, uint32_t id, Stream& stream) {
  Floors& floors = writes_[i].floors;
  floors.begin_attempt(stream.incarnation, ticks_on(stream));
  wire::append_request(
      stream.out.text(), id,
      wire::Remove{floors.term(), writes_[i].id, floors.floor(), floors.first_floor(), keys_[i],
                   deadline_on(stream), floors.first_term(), call_.core().closing_job,
                   items_[i].marked_prefix, items_[i].up_to});
  return true;
}

bool FinishWindow::emit(size_t i, uint32_t id, Stream& stream) {
  Floors& floors = writes_[i].floors;
  floors.begin_attempt(stream.incarnation, ticks_on(stream));
  wire::append_request(
      stream.out.text(), id,
      wire::Finish{floors.term(), writes_[i].id, floors.floor(), floors.first_floor(), keys_[i],
                   items_[i].seal, items_[i].claim});
  return true;
}

void FinishWindow::on_setback(size_t i, const Reply& reply, const wire::Outcome& outcome) {
  if (reply.status == wire::Status::kTooOld) return settle(i, reply.error());
  if (reply.status != wire::Status::kFull && reply.status != wire::Status::kCopyFull)
    return WriteWindow::on_setback(i, reply, outcome);
  // A receipt needs one of the few slots that overwrites share, and those soon come back.
  writes_[i].floors.none_happened();
  on_failure(i, {Errc::kUnavailable, reply.error().message}, false);
}

}  // namespace leasehold::client
