// Opening a client, and its puts and removes.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/error.h"
#include "client/core.h"
#include "client/groups.h"
#include "client/own_reads.h"
#include "client/write.h"
#include "wire/secret.h"
#include "wire/socket.h"

namespace leasehold {

Result<Client> Client::open(std::string_view addresses, ClientOptions options) {
  std::vector<std::string> seeds = absl::StrSplit(std::string(addresses), ',');
  for (std::string& seed : seeds) {
    absl::StripAsciiWhitespace(&seed);
    LH_TRY(wire::HostPort::parse(seed));
  }
  if (options.timeout <= 0s || options.timeout > wire::kMaxDuration) {
    return Error{Errc::kInvalidArgument, "timeout must be above 0, and at most 50 years"};
  }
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
  std::vector<std::string_view> conditional;
  for (const PutItem& item : items) {
    if (item.options.if_absent) conditional.push_back(item.key);
  }
  if (!conditional.empty()) client::settle_own_reads(*cores_->core(), conditional);
  return client::put_groups(*cores_->core(), items);
}

Maybe<Version> Client::put(std::string_view key, Bytes data, const PutOptions& options) const {
  const PutItem item{key, data, options};
  return std::move(put_many({&item, 1})[0]);
}

std::vector<Result<bool>> Client::remove_many(Keys keys) const {
  client::settle_own_reads(*cores_->core(), keys);
  std::vector<PutItem> items;
  for (const std::string_view key : keys) items.push_back({key});
  std::vector<Result<bool>> results;
  for (const Maybe<Version>& removed :
       client::write_all(*cores_->core(), client::WriteKind::kRemove, items)) {
    results.push_back(removed.ok() ? Result(removed->has_value()) : Result<bool>(removed.error()));
  }
  return results;
}

Result<bool> Client::remove(std::string_view key) const { return remove_many({&key, 1})[0]; }

}  // namespace leasehold
