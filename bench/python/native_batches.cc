// The C++ twin of the loops in batches.py. It prints objects a second.
#include <fmt/core.h>

#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "leasehold/client.h"

namespace leasehold {
namespace {

struct Batch {
  Batch(size_t first, size_t count, size_t size) : values(count, std::string(size, 'x')) {
    for (size_t i = 0; i < count; ++i) names.push_back(fmt::format("key/{}", first + i));
    keys.assign(names.begin(), names.end());
    for (size_t i = 0; i < count; ++i) items.push_back({keys[i], as_bytes(values[i])});
  }

  std::vector<std::string> names;
  std::vector<std::string> values;
  std::vector<std::string_view> keys;
  std::vector<PutItem> items;
};

template <typename T>
void check_found(const std::vector<Maybe<T>>& results) {
  for (const Maybe<T>& result : results) LH_CHECK(result.ok() && result->has_value());
}

double measure(const Client& client, const std::string& call, size_t size, size_t count,
               size_t batch_count, std::chrono::duration<double> length) {
  std::vector<Batch> batches;
  batches.reserve(batch_count);
  for (size_t i = 0; i < batch_count; ++i) batches.emplace_back(i * count, count, size);
  std::vector<std::vector<std::byte>> memory(count, std::vector<std::byte>(size));
  const std::vector<MutableBytes> buffers(memory.begin(), memory.end());
  const std::map<std::string, std::function<void(const Batch&)>> calls{
      {"put_many", [&](const Batch& b) { check_found(client.put_many(b.items)); }},
      {"get_many", [&](const Batch& b) { check_found(client.get_many(b.keys)); }},
      {"get_many_into",
       [&](const Batch& b) { check_found(client.get_many_into(b.keys, buffers)); }},
  };
  const auto& run = calls.at(call);
  for (const Batch& batch : batches) run(batch);

  const auto start = std::chrono::steady_clock::now();
  std::chrono::duration<double> elapsed{0};
  size_t objects = 0;
  for (; elapsed < length; elapsed = std::chrono::steady_clock::now() - start) {
    for (const Batch& batch : batches) run(batch);
    objects += batch_count * count;
  }
  return static_cast<double>(objects) / elapsed.count();
}

}  // namespace
}  // namespace leasehold

// NOLINTNEXTLINE(bugprone-exception-escape): only batches.py calls it.
int main(int argc, char** argv) {
  using namespace leasehold;
  const std::vector<std::string> args(argv + 1, argv + argc);
  if (args.size() != 7) {
    fmt::print(stderr, "arguments: ADDRESS shm|tcp CALL SIZE BATCH BATCHES SECONDS\n");
    return 2;
  }
  const Transport transport = args[1] == "tcp" ? Transport::kTcp : Transport::kShm;
  const Client client = *Client::open(args[0], {.transport = transport});
  fmt::print("{}\n",
             measure(client, args[2], std::stoul(args[3]), std::stoul(args[4]), std::stoul(args[5]),
                     std::chrono::duration<double>(std::stod(args[6]))));
}
