#include "weights/records.h"

#include "base/error.h"
#include "client/helpers.h"
#include "client/internals.h"
#include "client/round.h"

namespace leasehold::weights {
namespace {

constexpr size_t kWindowsAtOnce = 16;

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

// A batch goes a window at a time, and each would wait in turn for the slowest node.
Result<bool> Records::remove_many(std::span<const std::string> keys) {
  Result<bool> any = false;
  const auto remove_window = [&](client::Call& /*own*/) {
    const auto window = keys.first(std::min(keys.size(), client::kWindow));
    keys = keys.subspan(window.size());
    for (const Result<bool>& removed : client_.remove_many(views_of(window))) {
      if (any.ok() && (!removed.ok() || *removed)) any = removed;
    }
    return !keys.empty();
  };
  client::Call call(*client::Internals::core(client_));
  const size_t windows = divide_up(keys.size(), client::kWindow);
  if (windows > 1) {
    LH_TRY(client::run_helpers(call, std::min(windows, kWindowsAtOnce), remove_window));
  } else {
    remove_window(call);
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
