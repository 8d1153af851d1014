#include "cluster/mirror_handler.h"

#include "replication/messages.h"
#include "wire/runs.h"

namespace leasehold::cluster {
namespace {

// The bytes of a value from `from` up to `to`.
std::string copy_range(const wire::Grant& grant, const std::byte* base, uint64_t from,
                       uint64_t to) {
  std::string bytes;
  bytes.reserve(to - from);
  for (const Bytes part : replication::slice_of(grant.extents, base, from, to))
    bytes.append(as_text(part));
  return bytes;
}

bool within_one_window(const wire::Gather& request, uint64_t size) {
  return request.from < request.to && request.to <= size && request.from % kChunkSize == 0 &&
         (request.to % kChunkSize == 0 || request.to == size) &&
         request.to - request.from <= wire::kPieceWindow &&
         request.runs.size() <= wire::kMaxGatheredRuns &&
         std::ranges::all_of(request.runs,
                             [](const Runs& runs) { return wire::well_formed(runs); });
}

// Empty if the runs come to more than the range, as they can if they overlap each other.
std::optional<std::string> pick_out(const wire::Gather& request, std::string_view range) {
  std::string picked;
  picked.reserve(range.size());
  for (const Runs& runs : request.runs) {
    wire::for_each_run(runs, request.from, request.to, [&](uint64_t at, uint64_t, uint64_t length) {
      picked.append(range.substr(at - request.from, length));
    });
    if (picked.size() > range.size()) return std::nullopt;
  }
  return picked;
}

}  // namespace

template <typename Request>
bool MirrorHandler::handle(Context& context, const wire::Frame& frame) {
  Request request;
  if (frame.header.type != Request::kType || !wire::decode(frame.body, request)) return false;
  if constexpr (requires { request.piece; }) request.piece.job = job_;
  on(context, frame.header.id, request);
  context.guard.unlock();
  return true;
}

bool MirrorHandler::serve(Context& context, const wire::Frame& frame) {
  return handle<wire::FindMirror>(context, frame) || handle<wire::AwaitMirror>(context, frame) ||
         handle<wire::FillMirror>(context, frame) || handle<wire::AskFeeder>(context, frame) ||
         handle<wire::EndFeed>(context, frame) || handle<wire::Gather>(context, frame);
}

// A mirror cannot be evicted while it is being filled or is leased.
bool MirrorHandler::would_take_other_jobs_room(uint64_t size) const {
  constexpr uint64_t kFreeShare = 16;  // Of the memory. Jobs' limits leave more than that.
  const store::Store& store = engine_.replica.store();
  if (job_ == 0) return false;
  if (const store::Usage usage = store.usage();
      usage.leased + usage.writing + size <= store.capacity() / kFreeShare)
    return false;
  const std::shared_ptr<const JobTable> jobs = engine_.jobs.current();
  uint64_t theirs = 0;
  for (const JobRecord& job : jobs->records) {
    const store::Account& account = jobs->account_of(job);
    if (job.nonce != job_ && !account.overcommitted) theirs += account.open();
  }
  return theirs + size > store.vacancy();
}

void MirrorHandler::on(Context& context, uint32_t id, const wire::FindMirror& request) {
  store::Object object;
  const Status status = engine_.mirrors.find(context, request, replies_.outlet(), object);
  if (status != Status::kOk) return replies_.send(id, status);
  if (store::is_queue(object.place()) && would_take_other_jobs_room(object.size()))
    return replies_.send(id, Status::kFull);
  wire::Grant grant;
  const Key key = Mirrors::key_of(request.piece);
  if (!engine_.reads.grant_lease(engine_.replica.lock(context, key), object, grant))
    return replies_.send(id, Status::kBusy);
  context.guard.unlock();
  engine_.reads.sign(grant.token, account_, grant.size);
  replies_.send_body(id, grant);
}

void MirrorHandler::on(Context& context, uint32_t id, const wire::AwaitMirror& request) {
  if (auto waiter = replies_.defer(id))
    engine_.mirrors.await(context, request.piece, std::move(*waiter));
}

void MirrorHandler::on(Context& context, uint32_t id, const wire::FillMirror& request) {
  if (request.offset == 0 && request.size > 0 && would_take_other_jobs_room(request.size)) {
    engine_.mirrors.fill(context, {request.piece}, replies_.outlet());  // That ends its claim.
    return replies_.send(id, Status::kFull);
  }
  replies_.send(id, engine_.mirrors.fill(context, request, replies_.outlet()));
}

void MirrorHandler::on(Context& context, uint32_t id, const wire::AskFeeder& request) {
  context.guard.unlock();
  if (auto waiter = replies_.defer(id))
    engine_.feeders.ask(request, std::move(*waiter), engine_.replica.clock().now());
}

void MirrorHandler::on(Context& context, uint32_t id, const wire::EndFeed& request) {
  context.guard.unlock();
  engine_.feeders.end_feed(request, engine_.replica.clock().now());
  replies_.send(id, Status::kOk);
}

// The node plays the reader here: it copies with no lock, and checks the checksums and the stamp.
void MirrorHandler::on(Context& context, uint32_t id, const wire::Gather& request) {
  const std::optional<lease::Token> token = engine_.reads.open(request.token);
  const auto describe = [&](wire::Grant& grant) {
    store::Shard& shard = context.guard.lock(token->slot % store::kShards);
    const store::Object object = shard.holder_of(token->slot / store::kShards, token->generation);
    if (object) describe_for_reader(shard, object, grant);
    context.guard.unlock();
    return static_cast<bool>(object);
  };
  const char* const gone = "the lease has ended and its memory was freed, or its node restarted";
  wire::Grant grant;
  if (!token || !describe(grant)) return replies_.send(id, Status::kLeaseInvalid, 0, gone);
  if (!within_one_window(request, grant.size))
    return replies_.send(id, Status::kInvalid, 0, "a gather takes whole chunks of one window");
  const std::string range =
      copy_range(grant, engine_.replica.store().base(), request.from, request.to);
  if (wire::Grant after; !describe(after)) return replies_.send(id, Status::kLeaseInvalid, 0, gone);
  Chunker chunker;
  chunker.add(as_bytes(range));
  if (!std::equal(chunker.checksums().begin(), chunker.checksums().end(),
                  grant.checksums.begin() + request.from / kChunkSize))
    return replies_.send(id, Status::kLeaseInvalid, 0, "the bytes do not match their checksum");
  const std::optional<std::string> picked = pick_out(request, range);
  if (!picked) return replies_.send(id, Status::kInvalid, 0, "the runs overlap");
  engine_.gathered_bytes += picked->size();
  replies_.send_body(id, wire::Gathered{*picked, crc32c(as_bytes(*picked))});
}

}  // namespace leasehold::cluster
