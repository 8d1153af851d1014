// The commands that write, find, list and remove objects.
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/input.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cli/status.h"
#include "client/internals.h"
#include "client/placement/fresh_keys.h"
#include "client/writes/placed_put.h"

namespace leasehold::cli {
namespace {

// An input that no node could hold is refused while it is still arriving, or an endless pipe would
// take all of this machine's memory. Smaller inputs than this are not worth the question.
constexpr uint64_t kAskForLimitFrom = 64 * kMiB;

uint64_t most_room(const Client& client, bool sharded) {
  uint64_t room = 0;
  for (const nlohmann::json& node : fetch_stats(client)) {
    const uint64_t memory = node.value("memory_bytes", uint64_t{0});
    room = sharded ? room + memory : std::max(room, memory);
  }
  return room;
}

std::string json_of(const ObjectInfo& object) {
  nlohmann::ordered_json entry{{"key", object.key},
                               {"size", object.size},
                               {"version", object.version},
                               {"keep", object.keep},
                               {"reads_left", object.reads_left},
                               {"leased", object.leased}};
  if (printable(object.key) != object.key) entry["key_hex"] = absl::BytesToHexString(object.key);
  return entry.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
}

std::string retention_of(const ObjectInfo& object) {
  if (object.reads_left > 0) return fmt::format("reads={}", object.reads_left);
  return object.keep ? "keep" : object.leased ? "leased" : "evictable";
}

}  // namespace

void store_value(const Session& session, const Source& source, Duration wait,
                 const std::function<void(Bytes)>& store) {
  Progress progress(session.quiet, "");
  std::optional<uint64_t> limit;
  std::optional<Input> input;
  if (!source.value) {
    input.emplace(source.file, [&](uint64_t size) {
      if (size < kMiB) return;
      progress.set("read " + format_size(size));
      if (size >= kAskForLimitFrom && !limit) limit = most_room(session.client, source.sharded);
      if (limit && size > *limit) {
        quit(Exit::kInvalid, "the input is larger than the {} of {}", format_size(*limit),
             source.sharded ? "all nodes" : "the largest node");
      }
    });
  }
  const Bytes value = input ? input->bytes() : as_bytes(*source.value);
  progress.set(fmt::format("{}storing {}", wait > 0s ? "waiting for room, or " : "",
                           format_size(value.size())));
  store(value);
}

void put(const Session& session, const PutArgs& args) {
  store_value(session, args.source, args.options.wait, [&](Bytes value) {
    if (!must(session.client.put(args.key, value, args.options)))
      quit(Exit::kExists, "'{}' exists already, and is unchanged", printable(args.key));
  });
}

// A value whose key could not be printed would be of use to no one.
void put_under(const Session& session, const PutArgs& args) {
  must(client::FreshKeys::check_prefix(args.key));
  Result<std::string> key;
  store_value(session, args.source, args.options.wait, [&](Bytes value) {
    const PlaceOptions options{args.options.retention, args.options.wait, args.near, args.copies};
    key = must(session.client.put_under(args.key, value, options));
  });
  try {
    print((args.escaped ? printable(*key) : *key) + "\n");
  } catch (const Failure&) {
    client::discard_placed(*client::Internals::core(session.client), {&key, 1});
    throw;
  }
}

void exists(const Session& session, const std::string& key) {
  if (!must(session.client.contains(key))) throw Failure{Exit::kMiss, ""};
}

void remove_keys(const Session& session, const std::vector<std::string>& keys) {
  const std::vector<std::string_view> names(keys.begin(), keys.end());
  const std::vector<Result<bool>> results = session.client.remove_many(names);
  std::string missing;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (must(results[i])) continue;
    missing += fmt::format("{}'{}'", missing.empty() ? "" : ", ", printable(keys[i]));
  }
  if (!missing.empty()) quit(Exit::kMiss, "no such key: {}", missing);
}

void remove_prefix(const Session& session, const std::string& prefix) {
  bool partial = false;
  const uint64_t removed = [&] {
    const Progress progress(session.quiet, "removing");
    return must(prefix.empty() ? session.client.remove_all(&partial)
                               : session.client.remove_prefix(prefix, &partial));
  }();
  print(fmt::format("removed {}{}\n", partial ? "at least " : "", removed));
}

void list(const Session& session, const std::string& prefix, ListFormat format) {
  Progress progress(session.quiet || isatty(STDOUT_FILENO) != 0, "listing");
  uint64_t listed = 0;
  bool partial = false;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    const ListPage page = must(session.client.list(prefix, *cursor));
    partial |= page.partial;
    std::string text;
    for (const ObjectInfo& object : page.objects) {
      if (format == ListFormat::kJson) {
        text += (listed == 0 ? "[\n" : ",\n") + json_of(object);
      } else if (format == ListFormat::kLong) {
        text += fmt::format("{:>12} {:>16} {:<9} {}\n", object.size, object.version,
                            retention_of(object), printable(object.key));
      } else {
        text += printable(object.key) + "\n";
      }
      ++listed;
    }
    print(text);
    progress.set(fmt::format("listed {} keys", listed));
    quit_if_stop_requested();
    cursor = page.next;
  }
  if (format == ListFormat::kJson) print(listed == 0 ? "[]\n" : "\n]\n");
  if (partial) quit(Exit::kUnavailable, "the listing is partial: every copy of some keys is down");
}

}  // namespace leasehold::cli
