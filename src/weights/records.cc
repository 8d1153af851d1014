#include "weights/records.h"

#include "base/error.h"

namespace leasehold::weights {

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

Result<bool> Records::remove_many(std::span<const std::string> keys) {
  bool any = false;
  for (const Result<bool>& removed : client_.remove_many(views_of(keys))) {
    LH_TRY(removed);
    any |= *removed;
  }
  return any;
}

Result<std::vector<std::string>> Records::list(const std::string& prefix) {
  std::vector<std::string> keys;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    Result<ListPage> page = client_.list(prefix, *cursor);
    LH_TRY(page);
    for (ObjectInfo& object : page->objects) keys.push_back(std::move(object.key));
    cursor = page->next;
  }
  return keys;
}

}  // namespace leasehold::weights
