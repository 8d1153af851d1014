// The commands on a work queue.
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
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

}  // namespace

void queue_put(const Session& session, const QueueArgs& args) {
  if (!args.part.empty() && args.parts == 0 && args.options.readers.empty())
    quit(Exit::kInvalid, "--part requires --parts or --readers");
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
  Output output(args.output);
  TakeOptions options = args.take;
  options.keeps_max_deliveries = true;
  options.stale = args.stale == "wait" ? Stale::kWait : Stale::kDrop;
  Batch batch = must(open(session, args).take(1, options));
  if (batch.items().empty()) quit(Exit::kMiss, "'{}' has no item ready", printable(args.name));
  try {
    write(batch.items()[0], output);
    output.commit();
  } catch (const Failure& failure) {
    // Only a reader that has left its pipe may have failed on the item.
    if (failure.exit != Exit::kBrokenPipe) batch.hand_back_unread();
    throw;
  }
  if (args.peek) return batch.hand_back_unread();
  if (!must(batch.done()[0]))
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
