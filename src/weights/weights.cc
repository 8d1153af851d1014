#include "leasehold/weights.h"

#include "base/error.h"
#include "base/host.h"
#include "client/internals.h"
#include "client/reads/lookup.h"
#include "weights/delta/delta_writer.h"
#include "weights/delta/finisher.h"
#include "weights/holder.h"
#include "weights/publication.h"
#include "weights/stream_writer.h"

namespace leasehold::weights {
namespace {

auto as_own_steps(const auto& work) {
  const rpc::OwnSteps own_steps;
  return work();
}

// `work` carries on after calls that are kUnavailable, so it cannot tell of a new cluster itself.
template <typename Work>
auto in_one_cluster(const Client& client, Work work) -> decltype(work()) {
  client::Call call(*client::Internals::core(client));
  LH_TRY(call.core().router.check_cluster(call));
  auto result = as_own_steps(work);
  if (!failed_with(result, Errc::kInterrupted)) LH_TRY(call.core().router.check_cluster(call));
  return result;
}

Result<bool> remove_all_of(const Client& client, std::string_view name) {
  Records records(client);
  Catalog catalog(records, std::string(name));
  Maybe<Manifest> last = catalog.last_manifest();  // It refuses a key that holds something else.
  LH_TRY(last);
  const Maybe<Manifest> current = catalog.current(*std::move(last));
  if (!failed_with(current, Errc::kUnavailable)) LH_TRY(current);
  const Result<bool> removed = catalog.remove_name();
  LH_TRY(removed);
  LH_TRY(free_leftovers(records, std::string(name)));
  return *removed && (!current.ok() || *current);
}

}  // namespace

Result<Version> publish(const Client& client, std::string_view name, std::span<const Bytes> parts,
                        const PublishOptions& options) {
  Stream stream{.host = this_host()};
  for (const Bytes part : parts) stream.size += part.size();
  Result<Draft> draft = Draft::begin(client, name, {&stream, 1}, options);
  LH_TRY(draft);
  Result<Writer> writer =
      Writer::open(client, name, draft->ticket(), 0, options.wait, options.baseline);
  LH_TRY(writer);
  LH_TRY(writer->write(parts));
  const Result<std::string> receipt = writer->receipt();
  LH_TRY(receipt);
  Result<Version> version = draft->commit({&*receipt, 1});
  LH_TRY(version);
  const Result<> finished = as_own_steps([&] { return writer->finish(); });
  return failed_with(finished, Errc::kInterrupted) ? finished.error() : version;
}

Result<bool> remove(const Client& client, std::string_view name) {
  return in_one_cluster(client, [&] { return remove_all_of(client, name); });
}

Baseline::Baseline()
    : keeper_(std::make_shared<delta::ShadowKeeper>()),
      finisher_(std::make_shared<delta::Finisher>(keeper_)) {}

std::string this_host() { return host_name(); }

Result<Draft> Draft::begin(const Client& client, std::string_view name,
                           std::span<const Stream> streams, const PublishOptions& options) {
  if (options.baseline != nullptr) LH_TRY(options.baseline->finisher_->settle(client));
  auto publication = std::make_unique<Publication>(std::make_shared<Records>(client), name);
  const auto begin = [&] { return publication->begin(streams, options); };
  LH_TRY(in_one_cluster(client, begin));
  return Draft(std::move(publication));
}

Draft::Draft(std::unique_ptr<Publication> publication) : publication_(std::move(publication)) {}
Draft::Draft(Draft&&) noexcept = default;
Draft& Draft::operator=(Draft&&) noexcept = default;
Draft::~Draft() = default;
std::string Draft::ticket() const { return publication_->set().encode(); }
Result<Version> Draft::commit(std::span<const std::string> receipts, Bytes index) {
  return in_one_cluster(publication_->client(),
                        [&] { return publication_->commit(receipts, index); });
}

Result<Writer> Writer::open(const Client& client, std::string_view name, std::string_view ticket,
                            size_t stream, Duration wait, const Baseline* baseline) {
  LH_TRY(client::check_wait(wait));
  std::optional<Set> set = Set::decode(name, ticket);
  if (!set || set->sizes.empty()) return Error{Errc::kInvalidArgument, "that is no draft's ticket"};
  if (stream >= set->sizes.size() - 1)
    return fail(Errc::kInvalidArgument, "the draft has no stream {}", stream);
  if (baseline != nullptr) LH_TRY(baseline->finisher_->settle(client));
  if (baseline != nullptr && set->deltas > 0) {
    return Writer(
        std::make_shared<delta::DeltaWriter>(std::make_shared<Records>(client), *std::move(set),
                                             stream, wait, baseline->keeper_),
        baseline->finisher_);
  }
  if (baseline != nullptr) baseline->keeper_->exchange(nullptr);
  return Writer(std::make_shared<StreamWriter>(client, *std::move(set), stream, wait), {});
}

Writer::Writer(std::shared_ptr<StreamWriter> writer, std::weak_ptr<delta::Finisher> finisher)
    : writer_(std::move(writer)), finisher_(std::move(finisher)) {}
Writer::Writer(Writer&&) noexcept = default;
Writer& Writer::operator=(Writer&&) noexcept = default;
Writer::~Writer() = default;
Result<> Writer::write(std::span<const Bytes> parts) {
  return in_one_cluster(writer_->client(), [&] { return writer_->write(parts); });
}
Result<> Writer::read(uint64_t offset, MutableBytes buffer) const {
  return writer_->read(offset, buffer);
}
Result<std::string> Writer::receipt() {
  return in_one_cluster(writer_->client(), [&] { return writer_->receipt(); });
}
Result<> Writer::finish() {
  const std::shared_ptr<delta::Finisher> finisher = std::exchange(finisher_, {}).lock();
  if (!finisher) return {};
  if (writer_->owes_base()) return finisher->start(writer_);
  return in_one_cluster(writer_->client(), [&] { return writer_->finish(); });
}
Result<> Writer::withdraw() {
  return in_one_cluster(writer_->client(), [&] { return writer_->withdraw(); });
}

Maybe<Snapshot> Snapshot::hold(const Client& client, std::string_view name,
                               const HoldOptions& options) {
  auto holder = std::make_unique<Holder>(std::make_shared<Records>(client), name);
  const auto hold = [&] { return holder->hold(options); };
  // A reader that waits follows a cluster that is rebuilt, and the program's next call tells of it.
  const Result<bool> held = options.wait > 0s ? as_own_steps(hold) : in_one_cluster(client, hold);
  LH_TRY(held);
  return *held ? std::optional(Snapshot(std::move(holder))) : std::nullopt;
}

Snapshot::Snapshot(std::unique_ptr<Holder> holder) : holder_(std::move(holder)) {}
Snapshot::Snapshot(Snapshot&&) noexcept = default;
Snapshot& Snapshot::operator=(Snapshot&&) noexcept = default;
Snapshot::~Snapshot() = default;
Version Snapshot::version() const { return holder_->version(); }
bool Snapshot::patches() const { return holder_->patches(); }
const Contents& Snapshot::contents() const { return holder_->contents(); }
Result<bool> Snapshot::hold_every_copy() { return holder_->hold_every_copy(); }
Result<> Snapshot::read(std::span<const MutableBytes> buffers, size_t first) const {
  return holder_->read(buffers, first);
}

}  // namespace leasehold::weights
