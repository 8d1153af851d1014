// The commands on a work queue.
#include <deque>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/input.h"
#include "cli/output.h"

namespace leasehold::cli {
namespace {

Queue open(const Session& session, const QueueArgs& args) {
  return must(session.client.queue(args.name, args.options));
}

// Parts follow each other, after a line of JSON that lists them.
void write(const TakenItem& item, Output& output) {
  if (const TakenItem* whole = item.whole()) return output.write(whole->value());
  nlohmann::ordered_json index{{"item", printable(item.name)}};
  for (const TakenItem& part : item.parts)
    index["parts"].push_back({{"name", printable(part.name)}, {"size", part.size}});
  output.write(as_bytes(index.dump() + "\n"));
  for (const TakenItem& part : item.parts) output.write(part.value());
}

std::pair<std::string_view, std::string> name_and_path(std::string_view added) {
  const size_t equals = added.find('=');
  if (equals == std::string_view::npos)
    quit(Exit::kInvalid, "--add takes NAME=FILE, not '{}'", printable(added));
  return {added.substr(0, equals), std::string(added.substr(equals + 1))};
}

// The files are read only now, since they may be made from the item.
bool end_turn(Batch& batch, const QueueArgs& args) {
  std::deque<Input> contents;
  std::deque<QueueItem> values;
  std::vector<AddedPart> parts;
  parts.reserve(args.add.size());
  for (const std::string& added : args.add) {
    const auto [name, path] = name_and_path(added);
    const Bytes bytes = contents.emplace_back(path, [](uint64_t /*size*/) {}).bytes();
    parts.push_back({name, {&values.emplace_back(QueueItem{bytes}), 1}});
  }
  const std::array<size_t, 1> only{0};
  const Additions add{parts, args.take.wait};
  return must((args.goes_on ? batch.hand_back(only, add) : batch.done(only, add))[0]);
}

}  // namespace

void queue_put(const Session& session, const QueueArgs& args) {
  if (!args.part.empty() && args.parts == 0 && args.options.readers.empty())
    quit(Exit::kInvalid, "--part requires --parts or --readers");
  if (!args.part.empty() && args.item.empty()) quit(Exit::kInvalid, "--part requires --item");
  const Queue queue = open(session, args);
  store_value(session, args.source, args.put.wait, [&](Bytes value) {
    const QueueItem item{value, args.step};
    if (args.parts == 0 && args.item.empty()) return void(must(queue.put(item, args.put)));
    const bool is_whole = args.parts == 0 && args.part.empty();
    const std::string_view part = is_whole ? kOnlyPart : args.part;
    const QueueParts parts{args.item, is_whole ? 1 : args.parts, {&part, 1}, {&item, 1}};
    print(must(queue.put_parts(parts, args.put)[0]) ? "stored\n" : "repeated\n");
  });
}

// The item is done only once it has been written, so a failure to write hands it back.
void queue_take(const Session& session, const QueueArgs& args) {
  std::ranges::for_each(args.add, name_and_path);
  if (!args.add.empty() && args.take.reader.empty())
    quit(Exit::kInvalid, "--add requires --reader");
  Output output(args.output);
  TakeOptions options = args.take;
  options.keeps_max_deliveries = true;
  options.stale = args.stale == "wait" ? Stale::kWait : Stale::kDrop;
  Batch batch = must(open(session, args).take(1, options));
  if (batch.items().empty()) quit(Exit::kMiss, "'{}' has no item ready", printable(args.name));
  try {
    write(batch.items()[0], output);
    output.commit();
    output.close();
  } catch (const Failure& failure) {
    // Only a reader that has left its pipe may have failed on the item.
    if (failure.exit != Exit::kBrokenPipe) batch.hand_back_unread();
    throw;
  }
  if (args.peek) return batch.hand_back_unread();
  if (!end_turn(batch, args))
    quit(Exit::kChanged, "the item was written, but another taker had finished it, or it had gone");
}

void queue_stat(const Session& session, const QueueArgs& args) {
  const QueueStats stats = must(open(session, args).stats(args.take.reader));
  nlohmann::ordered_json figures;
  for (const auto& [name, field] : QueueStats::counts()) figures[name] = stats.*field;
  figures["oldest_seconds"] = std::chrono::duration<double>(stats.oldest).count();
  print(figures.dump(2) + "\n");
}

void queue_clear(const Session& session, const QueueArgs& args) {
  must(open(session, args).clear());
}

}  // namespace leasehold::cli
