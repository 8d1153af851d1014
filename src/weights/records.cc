#include "weights/records.h"

#include "base/error.h"
#include "client/core/helpers.h"
#include "client/core/round.h"
#include "client/internals.h"
#include "client/listing/list.h"
#include "client/writes/write.h"

namespace leasehold::weights {
namespace {

constexpr size_t kMostBatches = 16;
constexpr size_t kKeysInAPage = 1000;

std::vector<Result<bool>> remove_each(const Client& client, std::span<const std::string> keys,
                                      std::span<const Version> versions) {
  if (versions.empty()) return client.remove_many(views_of(keys));
  std::vector<client::RemoveItem> items;
  items.reserve(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) items.push_back({keys[i], versions[i]});
  return write_removes(*client::Internals::core(client), items);
}

}  // namespace

Result<RecordList> Records::get_many(std::span<const std::string> keys, Duration wait) {
  RecordList records(keys.size());
  const auto make_room = [&](std::span<BufferRequest> requests) {
    for (BufferRequest& request : requests) {
      std::string& value = records[request.index].emplace().value;
      value.resize(request.size);
      request.data = reinterpret_cast<std::byte*>(value.data());
    }
  };
  const std::vector<Maybe<Lease>> leases =
      client_.get_leased(views_of(keys), make_room, wait, Leases::kCounted);
  for (size_t i = 0; i < keys.size(); ++i) {
    LH_TRY(leases[i]);
    *leases[i] ? void(records[i]->version = (*leases[i])->version()) : records[i].reset();
  }
  return records;
}

Maybe<Record> Records::get(const std::string& key, Duration wait) {
  Result<RecordList> records = get_many({&key, 1}, wait);
  LH_TRY(records);
  return std::move(records->front());
}

Maybe<Version> Records::put(const std::string& key, std::string_view value,
                            const PutOptions& options) {
  return client_.put(key, as_bytes(value), options);
}

// The windows of one batch would each wait in turn for the slowest node, so there are several.
Result<bool> Records::remove_up_to(std::span<const std::string> keys,
                                   std::span<const Version> versions) {
  const size_t each = std::max<size_t>(client::kWindow, divide_up(keys.size(), kMostBatches));
  Result<bool> any = false;
  const auto remove_batch = [&](client::Call& /*own*/) {
    const std::span batch = keys.first(std::min(keys.size(), each));
    keys = keys.subspan(batch.size());
    const std::span bounds = versions.first(std::min(versions.size(), each));
    versions = versions.subspan(bounds.size());
    for (const Result<bool>& removed : remove_each(client_, batch, bounds)) {
      if (any.ok() && (!removed.ok() || *removed)) any = removed;
    }
    return false;
  };
  client::Call call(*client::Internals::core(client_));
  if (keys.size() > each) {
    LH_TRY(client::run_helpers(call, divide_up(keys.size(), each), remove_batch));
  } else {
    remove_batch(call);
  }
  return any;
}

Result<KeyList> Records::list(const std::string& prefix) {
  KeyList listed;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    Result<ListPage> page = client::list_page(*client::Internals::core(client_), prefix, *cursor,
                                              kKeysInAPage, client::Among::kOrdinary);
    LH_TRY(page);
    for (ObjectInfo& object : page->objects) {
      listed.keys.push_back(std::move(object.key));
      listed.versions.push_back(object.version);
    }
    listed.partial |= page->partial;
    cursor = page->next;
  }
  return listed;
}

}  // namespace leasehold::weights
