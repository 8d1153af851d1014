// The commands, apart from how they are spelled on the command line. Each throws Failure to fail.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/settings.h"
#include "leasehold/weights.h"

namespace leasehold::cli {

// What every command that talks to nodes is given.
struct Session {
  Client client;
  bool quiet = false;  // No progress.
};

void serve(const Settings& settings);
// `timeout` is 0 for none.
void init(const Settings& settings, Duration timeout, bool wait);

struct UpArgs {
  unsigned nodes = 3;
  unsigned port = 0;  // Of the first node. The others follow it. 0 picks free ports.
  std::optional<unsigned> metrics_port;
  Flags flags;  // For every node.
};
void up(UpArgs args);

// What is to be stored: a file, standard input, or else `value`.
struct Source {
  std::string file = "-";
  std::optional<std::string> value;
  bool sharded = false;  // It need not fit one node.
};
// Reads it, and shows progress while `store` runs.
void store_value(const Session& session, const Source& source, Duration wait,
                 const std::function<void(Bytes)>& store);

struct PutArgs {
  std::string key;  // Or its prefix.
  Source source;
  PutOptions options;
  std::string near;
  uint32_t copies = 0;
  bool escaped = false;  // The key was given so, and one that is printed is too.
};
void put(const Session& session, const PutArgs& args);
void put_under(const Session& session, const PutArgs& args);

struct GetArgs {
  std::string key;
  std::string file = "-";
  uint64_t offset = 0;
  uint64_t length = UINT64_MAX;
  Duration wait{0};
};
void get(const Session& session, const GetArgs& args);

void exists(const Session& session, const std::string& key);
void remove_keys(const Session& session, const std::vector<std::string>& keys);
void remove_prefix(const Session& session, const std::string& prefix);

enum class ListFormat : uint8_t { kKeys, kLong, kJson };
void list(const Session& session, const std::string& prefix, ListFormat format);

struct QueueArgs {
  std::string name;
  QueueOptions options;
  Source source;
  std::optional<uint64_t> step;
  std::string item;
  std::string part;
  uint32_t parts = 0;
  QueuePutOptions put;
  TakeOptions take;
  std::string stale = "drop";
  std::string output = "-";
  bool peek = false;
  std::vector<std::string> add;  // Each is NAME=FILE.
  bool goes_on = false;
};
void queue_put(const Session& session, const QueueArgs& args);
void queue_take(const Session& session, const QueueArgs& args);
void queue_stat(const Session& session, const QueueArgs& args);
void queue_clear(const Session& session, const QueueArgs& args);

struct WeightsArgs {
  std::string name;
  std::string file = "-";
  weights::PublishOptions publish;
  Version newer_than = 0;
  Duration wait{0};
};
void weights_publish(const Session& session, const WeightsArgs& args);
void weights_fetch(const Session& session, const WeightsArgs& args);
void weights_remove(const Session& session, const WeightsArgs& args);

void job_create(const Session& session, const std::string& prefix, const JobOptions& options);
void job_list(const Session& session, bool as_json);
void job_remove(const Session& session, const std::string& prefix);

void save(const Session& session, const std::string& prefix, const std::string& folder);
void load(const Session& session, const std::string& folder, bool replace);

void show_stats(const Session& session, bool json);
void show_transports(const Session& session);
// `frames` is 0 for no end.
void top(const Session& session, Duration interval, unsigned frames);

// `op` is drain, undrain or forget.
void change_member(const Session& session, const std::string& op, const std::string& node);
void wait_until_drained(const Session& session, const std::string& node);
// With `force`, even if kept objects end with their nodes.
void stop_cluster(const Session& session, bool force);

// Opens the partitions that have only older copies: on those, or `empty`.
void recover(const Session& session, bool empty);

}  // namespace leasehold::cli
