#include "replication/overwrites.h"

#include "replication/admission.h"

namespace leasehold::replication {
namespace {

constexpr size_t kLongLine = 64;

// An earlier attempt may have been seen.
bool is_first_plain_put(const Locked& at, const Upload& upload) {
  const Operation& op = upload.op;
  return op.kind == Kind::kPut && op.origin == Origin::kClient && !op.if_absent &&
         op.first_floor == 0 && upload.room && !upload.must_reserve &&
         kind_of(op.key) == KeyKind::kValue && !admit(at, upload);
}

}  // namespace

std::vector<Overwritten> skip_overwritten(const Locked& at, std::list<Upload>& line) {
  std::vector<Overwritten> skipped;
  if (line.size() < kLongLine || !is_first_plain_put(at, line.front())) return skipped;
  for (; line.size() > 1 && is_first_plain_put(at, *std::next(line.begin())); line.pop_front())
    skipped.push_back({std::move(line.front().waiter), at.replica.next_version(at)});
  return skipped;
}

void answer_overwritten(std::span<const Overwritten> puts, bool last_was_stored) {
  for (const Overwritten& put : puts) {
    if (last_was_stored) {
      put.waiter.reply(Status::kOk, put.version);
    } else {
      put.waiter.reply(Status::kBusy, 0, "many writes of the key are waiting");
    }
  }
}

}  // namespace leasehold::replication
