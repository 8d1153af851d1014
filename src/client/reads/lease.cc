// Leases and views as the program holds them.
#include <cstdlib>

#include "base/error.h"
#include "client/core/janitor.h"
#include "client/core/stopwatch.h"
#include "client/process.h"
#include "client/reads/read.h"
#include "client/reads/shown_tokens.h"
#include "client/reads/value_buffer.h"
#include "rpc/shared_segments.h"

namespace leasehold {

struct client::ViewState {
  explicit ViewState(std::shared_ptr<Holding> held) : holding(std::move(held)), pin(*holding) {}

  std::shared_ptr<Holding> holding;
  Pin pin;
  rpc::Segment segment;  // It stays mapped, in forked children too.
  segment::Joined joined;
  std::unique_ptr<void, decltype(&std::free)> copy{nullptr, std::free};  // Unless it is mapped.
  MutableBytes bytes;
  bool zero_copy = false;
};

namespace {

using client::Holding;

// It ends the token of a lease on a `reads` object, so that any client knows that a count is due.
constexpr char kCountedMark = 'r';

bool is_in_time(ReadOutcome outcome) {
  return outcome == ReadOutcome::kNone || outcome == ReadOutcome::kCounted;
}

// A forked child counts none of its parent's reads.
bool owes_no_count(const Holding* holding) {
  return !holding->grant.counted ||
         (!holding->core.inherited() && is_in_time(holding->final_outcome()));
}

// A token begins with the incarnation that made it, which is how it finds its node.
void send_to_its_node(client::Core& core, const wire::Release& release) {
  uint64_t incarnation = 0;
  wire::Decoder{as_text(std::as_bytes(std::span(release.token)))}(incarnation);
  client::Call call(core);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Result<std::shared_ptr<const client::Routes>> routes =
        core.router.routes_of_any_cluster(call);
    if (!routes.ok()) return;
    const PartitionMap& map = (*routes)->map;
    for (size_t i = 0; i < map.members.size(); ++i) {
      if (map.cluster == 0 || map.members[i].incarnation == incarnation)
        return core.release(*(*routes)->endpoints[i], {&release, 1});
    }
    core.router.refresh(call);
  }
}

Result<uint64_t> read_one(client::RangeRead read) {
  LH_TRY(read.holding->check(Time(0)));
  client::Call call(read.holding->core);
  client::Stopwatch watch(call, "read", "", 1);
  client::read_for_caller(call, {&read, 1});
  LH_TRY(read.result);
  return read.buffer.size();
}

void map_in_place(client::ViewState& view) {
  const Holding& holding = *view.holding;
  const auto& extents = holding.grant.extents;
  const rpc::Segment segment = holding.segment.if_alive(holding.incarnation);
  if (!segment || extents.empty()) return;
  const std::byte* start = segment->base() + extents[0].offset;
  if (extents.size() > 1) {
    view.joined = segment->join(extents);
    if (!view.joined) return;
    start = view.joined.get() + extents[0].offset % kPageSize;
  }
  view.bytes = {const_cast<std::byte*>(start), holding.grant.size};
  view.zero_copy = view.holding->was_mapped = true;
  view.segment = rpc::keep_across_forks(segment);
}

// From the heap, so that many small copies take few of the process's mappings.
Result<> allocate_copy(client::ViewState& view, uint64_t size) {
  constexpr size_t kForAnyTensor = 64;
  const bool huge = size >= segment::kHugePage;
  void* memory = nullptr;
  if (posix_memalign(&memory, huge ? segment::kHugePage : kForAnyTensor, size) != 0)
    return client::no_memory_for(size);
  view.copy.reset(memory);
  if (huge) madvise(memory, size, MADV_HUGEPAGE);
  view.bytes = {static_cast<std::byte*>(memory), size};
  return {};
}

}  // namespace

Bytes View::bytes() const { return state_->bytes; }

bool View::zero_copy() const { return state_->zero_copy; }

void View::forget_read() const { state_->holding->forget_read(); }

Result<> View::check() const { return client::check_views(*state_->holding); }

Lease& Lease::operator=(Lease&& other) noexcept {
  if (this != &other && holding_) holding_->drop();
  holding_ = std::move(other.holding_);
  return *this;
}

Lease::~Lease() {
  if (holding_) holding_->drop();
}

std::string Lease::token() const {
  const wire::TokenBytes token = holding_->show_token();
  std::string shown(token.begin(), token.end());
  if (counted()) shown += kCountedMark;
  return shown;
}

std::string Lease::node() const { return holding_->endpoint.address(); }
std::span<const Extent> Lease::address() const { return holding_->grant.extents; }
uint64_t Lease::size() const { return holding_->grant.size; }
Version Lease::version() const { return holding_->grant.version; }
bool Lease::counted() const { return holding_->grant.counted; }
Duration Lease::remaining() const { return holding_->remaining(); }

Result<uint64_t> Lease::read_into(MutableBytes buffer, uint64_t offset) const {
  return read_one({holding_.get(), buffer, offset});
}

Result<std::string> Lease::read() const {
  Result<std::string> value = client::value_buffer(size());
  LH_TRY(value);
  LH_TRY(read_into(std::as_writable_bytes(std::span(*value))));
  return value;
}

Result<View> Lease::view() const {
  LH_TRY(holding_->check(boot_time()));
  if (!holding_->core.part<client::Janitor>().running())
    return Error{Errc::kUnavailable, "the thread that would renew a view cannot be started"};
  holding_->begin_view();
  auto view = std::make_shared<client::ViewState>(holding_);
  map_in_place(*view);
  if (!view->zero_copy && size() > 0) LH_TRY(allocate_copy(*view, size()));
  LH_TRY(read_one({.holding = holding_.get(), .buffer = view->bytes, .in_place = view->zero_copy}));
  return View(std::move(view));
}

Result<> Lease::renew() {
  LH_TRY(holding_->check(boot_time()));
  client::Call call(holding_->core);
  for (;;) {
    Result<> renewed = holding_->renew(call);
    if (renewed.ok() || renewed.error().code != Errc::kUnavailable) return renewed;
    if (holding_->endpoint.replaced() ||
        (holding_->segment && !holding_->segment.if_alive(holding_->incarnation))) {
      return Error{Errc::kLeaseInvalid, "the lease's node has stopped or restarted"};
    }
    LH_TRY(call.pause());
  }
}

bool Lease::release() {
  if (!holding_) return true;
  holding_->release();
  return owes_no_count(holding_.get());
}

ReadOutcome Lease::outcome() const { return holding_ ? holding_->outcome() : ReadOutcome::kNone; }

bool Lease::will_count() const { return holding_->grant.counted && holding_->whole_read(); }

void Lease::forget_read() {
  if (holding_) holding_->forget_read();
}

void Lease::hand_over() {
  if (holding_ && holding_->grant.counted)
    client::hand_over_all(holding_->core, {{holding_.get()}});
}

void Lease::release_unread() {
  forget_read();
  release();
}

void Lease::abandon() { holding_->abandon(); }

std::vector<Result<uint64_t>> Client::read_many(std::span<const ReadItem> items) const {
  std::vector<client::RangeRead> reads;
  reads.reserve(items.size());
  for (const ReadItem& item : items) {
    Holding* holding = item.lease != nullptr ? item.lease->holding_.get() : nullptr;
    reads.push_back({holding, item.buffer, item.offset});
    if (holding == nullptr)
      reads.back().result = Error{Errc::kInvalidArgument, "there is no lease to read"};
  }
  client::Call call(*cores_->core());
  client::Stopwatch watch(call, "read", "", reads.size());
  client::read_for_caller(call, reads);
  std::vector<Result<uint64_t>> results;
  results.reserve(reads.size());
  for (const client::RangeRead& read : reads) {
    results.push_back(read.result.ok() ? Result(read.buffer.size())
                                       : Result<uint64_t>(read.result.error()));
  }
  return results;
}

bool Client::release_many(std::span<Lease> leases) const {
  std::vector<Lease*> pointers;
  pointers.reserve(leases.size());
  for (Lease& lease : leases) pointers.push_back(&lease);
  return release_many(pointers);
}

bool Client::release_many(std::span<Lease* const> leases) const {
  std::vector<Holding*> holdings;
  holdings.reserve(leases.size());
  for (const Lease* lease : leases) {
    if (lease != nullptr && lease->holding_) holdings.push_back(lease->holding_.get());
  }
  client::release_all(*cores_->core(), holdings);
  return std::ranges::all_of(holdings, owes_no_count);
}

// Only the lease's own client can count its read, or tell whether that has counted.
bool Client::release(std::string_view token) const {
  client::Core& core = *cores_->core();
  wire::Release release;
  const bool is_counted = token.size() > sizeof release.token && token.back() == kCountedMark;
  if (!wire::decode(token.substr(0, token.size() - (is_counted ? 1 : 0)), release.token))
    return true;
  const auto [outcome, is_done] = core.part<client::ShownTokens>().release(release.token);
  if (!is_done) send_to_its_node(core, release);
  return outcome ? is_in_time(*outcome) : !is_counted;
}

}  // namespace leasehold
