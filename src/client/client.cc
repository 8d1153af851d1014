// Opening a client, and its puts and removes.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/error.h"
#include "client/core/core.h"
#include "client/process.h"
#include "client/reads/counts.h"
#include "client/reads/own_reads.h"
#include "client/writes/groups.h"
#include "client/writes/placed_put.h"
#include "client/writes/write.h"
#include "wire/secret.h"
#include "wire/socket.h"

namespace leasehold {
namespace {

bool depends_on_reads(const PutItem& item) { return item.options.if_absent; }
bool depends_on_reads(const client::RemoveItem& /*item*/) { return true; }

// The outcome of a remove, or of an if-absent put, depends on the client's own reads of its key. It
// fails if those cannot be counted first.
template <typename Item, typename Write>
auto after_own_reads(client::Core& core, std::span<const Item> items, Write write)
    -> decltype(write(items)) {
  using Results = decltype(write(items));
  if (core.part<client::Counts>().empty()) return write(items);
  std::vector<uint64_t> hashes;
  for (const Item& item : items) {
    if (depends_on_reads(item)) hashes.push_back(hash_key(item.key));
  }
  client::Call call(core);
  const Result<> settled = client::settle_own_reads(call, hashes);
  if (settled.ok()) return write(items);
  if (const Result<> same = core.router.check_cluster(call); !same.ok())
    return Results(items.size(), same.error());
  Results results(items.size(), settled.error());
  std::vector<Item> others;
  std::vector<size_t> places;
  for (size_t i = 0; i < items.size() && settled.error().code != Errc::kInterrupted; ++i) {
    if (core.part<client::Counts>().has_any_for(hash_key(items[i].key))) continue;
    others.push_back(items[i]);
    places.push_back(i);
  }
  auto written = write(others);
  for (size_t i = 0; i < places.size(); ++i) results[places[i]] = std::move(written[i]);
  return results;
}

Result<> settle_log_slow(Duration& log_slow) {
  if (log_slow < 0s) return Error{Errc::kInvalidArgument, "log_slow cannot be negative"};
  const char* text = getenv("LEASEHOLD_LOG_SLOW");  // NOLINT(concurrency-mt-unsafe)
  if (log_slow > 0s || text == nullptr || *text == '\0') return {};
  const Result<Duration> parsed = parse_duration(text);
  if (!parsed.ok())
    return fail(Errc::kInvalidArgument, "LEASEHOLD_LOG_SLOW: {}", parsed.error().message);
  log_slow = *parsed;
  return {};
}

}  // namespace

Result<Client> Client::open(std::string_view addresses, ClientOptions options) {
  std::vector<std::string> seeds = absl::StrSplit(std::string(addresses), ',');
  for (std::string& seed : seeds) {
    absl::StripAsciiWhitespace(&seed);
    LH_TRY(wire::HostPort::parse(seed));
  }
  if (options.timeout <= 0s || options.timeout > wire::kMaxDuration) {
    return Error{Errc::kInvalidArgument, "timeout must be above 0, and at most 50 years"};
  }
  LH_TRY(settle_log_slow(options.log_slow));
  const char* from_environment = getenv("LEASEHOLD_SECRET_FILE");  // NOLINT(concurrency-mt-unsafe)
  if (options.secret_file.empty() && from_environment != nullptr)
    options.secret_file = from_environment;
  if (options.secret.empty() && !options.secret_file.empty()) {
    Result<std::string> secret = wire::read_secret_file(options.secret_file);
    LH_TRY(secret);
    options.secret = std::move(*secret);
  } else if (!options.secret.empty()) {
    absl::StripAsciiWhitespace(&options.secret);
    if (options.secret.empty())
      return Error{Errc::kInvalidArgument, "the secret is only white space"};
  }
  LH_TRY(wire::check_secret(options.secret));
  return Client(std::make_shared<client::PerProcess>(std::move(seeds), std::move(options)));
}

std::vector<Maybe<Version>> Client::put_many(std::span<const PutItem> items) const {
  client::Core& core = *cores_->core();
  return after_own_reads(
      core, items, [&](std::span<const PutItem> some) { return client::put_groups(core, some); });
}

Maybe<Version> Client::put(std::string_view key, Bytes data, const PutOptions& options) const {
  const PutItem item{key, data, options};
  return std::move(put_many({&item, 1})[0]);
}

std::vector<Result<std::string>> Client::put_many_under(std::string_view prefix,
                                                        std::span<const PutValue> values,
                                                        const PlaceOptions& options) const {
  return client::put_placed(*cores_->core(), prefix, values, options);
}

Result<std::string> Client::put_under(std::string_view prefix, Bytes data,
                                      const PlaceOptions& options) const {
  const PutValue value{data};
  return std::move(put_many_under(prefix, {&value, 1}, options)[0]);
}

std::vector<Result<bool>> client::remove_keys(Core& core, Keys keys, const Writer& writer) {
  std::vector<RemoveItem> items;
  items.reserve(keys.size());
  for (const std::string_view key : keys) items.push_back({key});
  return after_own_reads<RemoveItem>(core, items, [&](std::span<const RemoveItem> some) {
    return write_removes(core, some, writer);
  });
}

std::vector<Result<bool>> Client::remove_many(Keys keys) const {
  return client::remove_keys(*cores_->core(), keys);
}

Result<bool> Client::remove(std::string_view key) const { return remove_many({&key, 1})[0]; }

}  // namespace leasehold
