// How the commands are spelled. This is the only file here that knows the option parser.
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/units.h"
#include "bench/command.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/log.h"
#include "cli/signals.h"

namespace leasehold::cli {
namespace {

constexpr const char* kExitCodes =
    "Exit codes: 0 done, 1 no such key, 2 invalid, 3 full, 4 unavailable, 5 unauthorized,\n"
    "6 exists, 7 changed during the read, 8 local failure, 130 interrupted.";

template <typename T, typename Parse>
CLI::Option* add_parsed(CLI::App& command, const char* name, T& to, Parse parse, const char* help) {
  const auto set = [name, &to, parse](const std::string& text) {
    const auto parsed = parse(text);
    if (!parsed.ok()) quit(Exit::kInvalid, "{}: {}", name, parsed.error().message);
    to = *parsed;
  };
  return command.add_option_function<std::string>(name, set, help);
}

CLI::Option* add_time(CLI::App& command, const char* name, Duration& to, const char* help) {
  return add_parsed(command, name, to, parse_duration, help)
      ->type_name("TIME")
      ->default_str(to > 0s ? format_duration(to) : "");
}

CLI::Option* add_size(CLI::App& command, const char* name, uint64_t& to, const char* help) {
  return add_parsed(command, name, to, parse_size, help)->type_name("SIZE");
}

template <typename T>
CLI::Option* add_count(CLI::App& command, const char* name, T& to, uint32_t least, uint32_t most,
                       const char* help) {
  const auto parse = [least, most](const std::string& text) -> Result<uint32_t> {
    uint32_t value = 0;
    if (absl::SimpleAtoi(text, &value) && value >= least && value <= most) return value;
    return fail(Errc::kInvalidArgument, "'{}' is not a whole number from {} to {}", printable(text),
                least, most);
  };
  return add_parsed(command, name, to, parse, help)->type_name("N");
}

CLI::Option* add_switch(CLI::App& command, const char* name, const char* help) {
  return command.add_flag(name)->description(help)->disable_flag_override();
}

// A command that talks to nodes. It has the options that say how to reach them.
class ClientCommand {
 public:
  ClientCommand(CLI::App& app, const char* name, const char* help)
      : command(*app.add_subcommand(name, help)) {
    constexpr const char* kGroup = "Connection";
    command.add_option("-a,--address", address_, "Any node of the cluster")
        ->envname("LEASEHOLD_ADDRESS")
        ->type_name("HOST:PORT[,...]")
        ->capture_default_str()
        ->group(kGroup);
    command.add_option("--secret-file", options_.secret_file, "Holds the cluster's secret")
        ->envname("LEASEHOLD_SECRET_FILE")
        ->type_name("PATH")
        ->group(kGroup);
    add_time(command, "--timeout", options_.timeout, "How long to retry")->group(kGroup);
    add_time(command, "--log-slow", options_.log_slow,
             "Say where a call that takes this long spent it")
        ->group(kGroup);
    command.add_option("--transport", transport_, "How bytes travel")
        ->check(CLI::IsMember({"auto", "shm", "tcp"}))
        ->capture_default_str()
        ->group(kGroup);
    command.add_flag("-q,--quiet", quiet_, "Show no progress");
    command.footer(kExitCodes);
  }

  void takes_keys() {
    command.add_flag("-e,--escaped", escaped_, "Keys are written as `ls` prints them, like \\x00");
  }

  bool escaped() const { return escaped_; }
  std::string key(const std::string& text) const {
    std::string bytes = text;
    if (escaped_ && !absl::CUnescape(text, &bytes)) {
      quit(Exit::kInvalid, "'{}' has a broken escape", printable(text));
    }
    return bytes;
  }

  void on_run(std::function<void(const Session&)> run) {
    command.callback([this, run = std::move(run)] {
      if (transport_ != "auto") {
        options_.transport = transport_ == "shm" ? Transport::kShm : Transport::kTcp;
      }
      options_.interrupted = stop_requested;
      catch_stop_signals();
      run({must(Client::open(address_, options_)), quiet_});
    });
  }

  CLI::App& command;

 private:
  std::string address_ = node::NodeOptions().listen;
  std::string transport_ = "auto";
  ClientOptions options_;
  bool quiet_ = false;
  bool escaped_ = false;
};

// The parser writes into these during the run, so they last as long as the program.
template <typename T, typename... Args>
T& lasting(Args&&... args) {
  static std::vector<std::shared_ptr<void>> all;
  return *static_cast<T*>(all.emplace_back(std::make_shared<T>(std::forward<Args>(args)...)).get());
}

void add_settings(CLI::App& command, Flags& flags, bool (*wanted)(const Setting&)) {
  Settings defaults;
  for (const Setting& setting : describe(defaults)) {
    if (!wanted(setting)) continue;
    const std::string flag = "--" + setting.name;
    const auto set = [&flags, name = setting.name](const std::string& text) { flags[name] = text; };
    if (setting.field.kind.empty()) {
      command.add_flag(flag)->description(setting.help)->each(set);
    } else {
      command.add_option_function<std::string>(flag, set, setting.help)
          ->type_name(setting.field.kind)
          ->default_str(setting.field.initial);
    }
  }
}

const std::string& add_config(CLI::App& command) {
  auto& config = lasting<std::string>();
  command.add_option("-c,--config", config, "A TOML file of settings")
      ->envname("LEASEHOLD_CONFIG")
      ->type_name("PATH");
  return config;
}

void add_init(CLI::App& app) {
  auto& flags = lasting<Flags>();
  auto& timeout = lasting<Duration>(0s);
  CLI::App& command =
      *app.add_subcommand("init", "Found a cluster, before or after its nodes start");
  const std::string& config = add_config(command);
  add_settings(command, flags, [](const Setting& each) {
    return each.name == "name" || each.name.starts_with("etcd");
  });
  add_time(command, "--timeout", timeout, "How long the command may take. Default: for ever");
  auto& wait = lasting<bool>(false);
  command.add_flag("--wait", wait, "Wait for the nodes, and leave no process to do that");
  command.footer(
      "It reads a node's variables and file too. Run it once, and never from what starts a node:\n"
      "if etcd has lost its data while the members are down, it founds a second cluster.");
  command.callback([&] { init(read_settings(flags, config), timeout, wait); });
}

void add_serve(CLI::App& app) {
  auto& flags = lasting<Flags>();
  CLI::App& command = *app.add_subcommand("serve", "Run a node");
  const std::string& config = add_config(command);
  add_settings(command, flags, [](const Setting&) { return true; });
  command.footer(
      "Each setting can also be a variable (LEASEHOLD_LEASE_TTL=30s) or a line of the file\n"
      "(lease-ttl = \"30s\"). A flag overrides a variable, which overrides the file.");
  command.callback([&] { serve(load_settings(flags, config)); });
}

void add_up(CLI::App& app) {
  constexpr uint32_t kMaxNodes = 1000;
  constexpr uint32_t kMaxPort = UINT16_MAX;
  auto& args = lasting<UpArgs>();
  CLI::App& command = *app.add_subcommand("up", "Run a cluster on this machine, etcd included");
  add_count(command, "--nodes", args.nodes, 1, kMaxNodes, "How many nodes")
      ->default_str(std::to_string(args.nodes));
  add_count(command, "--port", args.port, 0, kMaxPort, "The first node's port. Default: free ones");
  add_count(command, "--metrics-port", args.metrics_port, 0, kMaxPort,
            "The first node's port for metrics. 0 picks free ones");
  add_settings(command, args.flags,
               [](const Setting& each) { return each.scope == Scope::kShared; });
  command.callback([&] { up(args); });
}

void add_source(CLI::App& command, Source& source) {
  CLI::Option* file = command.add_option("file", source.file, "Default: standard input");
  command
      .add_option_function<std::string>(
          "--value", [&](const std::string& text) { source.value = text; }, "Store this text")
      ->excludes(file);
}

void add_copies(CLI::App& command, uint32_t& copies) {
  command.add_option("--copies", copies, "1 keeps one copy, of a value that can be made again")
      ->check(CLI::Range(1, UINT8_MAX))
      ->type_name("N");
}

void add_put(CLI::App& app) {
  const auto add = [&](const char* name, const char* key, const char* help, auto run) {
    auto& args = lasting<PutArgs>();
    auto& client = lasting<ClientCommand>(app, name, help);
    CLI::App& command = client.command;
    command.add_option(key, args.key)->required();
    add_source(command, args.source);
    Retention& retention = args.options.retention;
    command.add_flag("--keep", retention.keep, "Never evict it");
    add_count(command, "--reads", retention.reads, 1, UINT32_MAX,
              "Keep it for this many whole reads, then free it");
    CLI::Option* ttl = add_time(command, "--ttl", retention.ttl, "Remove it after this long");
    add_time(command, "--wait", args.options.wait, "Queue this long for room");
    client.takes_keys();
    client.on_run([&args, &client, ttl, run](const Session& session) {
      if (*ttl && args.options.retention.ttl == 0s)
        quit(Exit::kInvalid, "--ttl must be above zero");
      args.key = client.key(args.key);
      args.escaped = client.escaped();
      run(session, args);
    });
    return std::tie(command, args);
  };
  auto [named, named_args] = add("put", "key", "Store a file or standard input under a key", put);
  named.add_flag("--if-absent", named_args.options.if_absent, "Leave an existing key alone");
  auto [placed, placed_args] =
      add("put-under", "prefix", "Store one under a new key, and print that key", put_under);
  placed.add_option("--near", placed_args.near, "Store it on the node with this --host")
      ->type_name("HOST");
  add_copies(placed, placed_args.copies);
}

void add_get(CLI::App& app) {
  auto& args = lasting<GetArgs>();
  auto& client = lasting<ClientCommand>(app, "get", "Write an object to a file or standard output");
  CLI::App& command = client.command;
  command.add_option("key", args.key)->required();
  command.add_option("file,-o,--output", args.file, "Default: standard output");
  add_size(command, "--offset", args.offset, "Start here");
  add_size(command, "--length", args.length, "Read this much at most");
  add_time(command, "--wait", args.wait, "Wait this long for the key to appear");
  client.takes_keys();
  client.on_run([&](const Session& session) {
    args.key = client.key(args.key);
    get(session, args);
  });
}

void add_exists(CLI::App& app) {
  auto& key = lasting<std::string>();
  auto& client = lasting<ClientCommand>(app, "exists", "Exit with 0 if a key exists, 1 if not");
  client.command.add_option("key", key)->required();
  client.takes_keys();
  client.on_run([&](const Session& session) { exists(session, client.key(key)); });
}

void add_rm(CLI::App& app) {
  auto& prefix = lasting<std::string>();
  auto& client = lasting<ClientCommand>(app, "rm", "Remove objects");
  CLI::App& command = client.command;
  // The parser would read "[a,b]" as two keys if it filled a list, so later keys are extras.
  CLI::Option* first = command.allow_extras()->add_option("key")->description("One or more");
  CLI::Option* by_prefix =
      command.add_option("--prefix", prefix, "Every key that starts with this");
  CLI::Option* all = add_switch(command, "--all", "Every key")->excludes(by_prefix);
  client.takes_keys();
  client.on_run([&, first, by_prefix, all](const Session& session) {
    std::vector<std::string> keys;
    if (*first) keys.push_back(client.key(first->results().front()));
    bool options_ended = false;
    for (const std::string& word : command.remaining()) {
      if (!options_ended && word.starts_with('-')) {
        options_ended = word == "--";
        if (!options_ended) quit(Exit::kInvalid, "rm has no option {}", printable(word));
      } else {
        keys.push_back(client.key(word));
      }
    }
    if (keys.empty() != (*by_prefix || *all)) quit(Exit::kInvalid, "give keys, --prefix or --all");
    if (*by_prefix && prefix.empty()) quit(Exit::kInvalid, "the prefix is empty; --all means all");
    keys.empty() ? remove_prefix(session, client.key(prefix)) : remove_keys(session, keys);
  });
}

void add_ls(CLI::App& app) {
  auto& prefix = lasting<std::string>();
  auto& client = lasting<ClientCommand>(app, "ls", "List keys, in no particular order");
  client.command.add_option("prefix,--prefix", prefix, "Only keys that start with this");
  CLI::Option* full = add_switch(client.command, "-l,--long", "With size, version and retention");
  CLI::Option* json = add_switch(client.command, "--json", "The same, as a JSON array");
  client.takes_keys();
  client.on_run([&, full, json](const Session& session) {
    const ListFormat text = *full ? ListFormat::kLong : ListFormat::kKeys;
    list(session, client.key(prefix), *json ? ListFormat::kJson : text);
  });
}

void add_queue(CLI::App& app) {
  auto& args = lasting<QueueArgs>();
  CLI::App& queue = *app.add_subcommand("queue", "Put to, take from or look at a work queue");
  queue.require_subcommand(1);
  const auto add = [&](const char* name, const char* help, auto run) -> CLI::App& {
    auto& client = lasting<ClientCommand>(queue, name, help);
    client.command.add_option("name", args.name, "The queue's")->required();
    client.command.add_option("--readers", args.options.readers, "Each gets every item")
        ->delimiter(',')
        ->allow_extra_args(false);
    client.on_run([&args, run](const Session& session) { run(session, args); });
    return client.command;
  };
  CLI::App& put = add("put", "Add a file or standard input as one item", queue_put);
  add_source(put, args.source);
  add_count(put, "--step", args.step, 0, UINT32_MAX, "The step that made it");
  add_time(put, "--wait", args.put.wait, "Queue this long for room");
  add_time(put, "--ttl", args.put.ttl, "Remove it after this long");
  add_size(put, "--limit", args.options.limit, "There is no room while the queue holds this much");
  add_copies(put, args.options.copies);
  add_count(put, "--max-items", args.options.max_items, 1, UINT32_MAX,
            "Nor while it has this many");
  CLI::Option* parts =
      add_count(put, "--parts", args.parts, 1, 1024, "How many parts the item has");
  CLI::Option* item =
      put.add_option("--item", args.item, "The name of the item, or of which it is a part");
  parts->needs(put.add_option("--part", args.part, "The part's name")->needs(item));
  CLI::App& take = add("take", "Write one item out, and free it. Exits with 1 if none", queue_take);
  take.add_option("file,-o,--output", args.output, "Default: standard output");
  add_time(take, "--wait", args.take.wait, "Wait this long for an item");
  add_count(take, "--min-step", args.take.min_step, 0, UINT32_MAX, "Drop items of earlier steps");
  take.add_option("--stale", args.stale, "Or wait for those that are reserved, and drop none")
      ->check(CLI::IsMember({"drop", "wait"}));
  take.add_flag("--set-aside", args.take.set_aside, "Take an item that has been set aside");
  take.add_flag("--peek", args.peek, "Hand the item back");
  take.add_option("--reader", args.take.reader, "Which of the readers it is for");
  take.add_option("--parts", args.take.parts, "Wait for these parts, and write only them")
      ->delimiter(',')
      ->allow_extra_args(false);
  take.add_option("--after", args.take.after, "Wait for these parts too")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::Option* added = take.add_option("--add", args.add, "Add the part NAME=FILE as it is done")
                           ->allow_extra_args(false)
                           ->excludes("--peek");
  take.add_flag("--hand-back", args.goes_on,
                "Add the parts, and give the item to this reader again")
      ->needs(added);
  add("stat", "Show its figures, as JSON", queue_stat)
      .add_option("--reader", args.take.reader, "Show those of one of the readers");
  add("clear", "Remove every item", queue_clear);
}

void add_weights(CLI::App& app) {
  auto& args = lasting<WeightsArgs>();
  CLI::App& weights = *app.add_subcommand("weights", "Send a large file to many hosts at once");
  weights.require_subcommand(1);
  const auto add = [&](const char* name, const char* help, auto run) -> CLI::App& {
    auto& client = lasting<ClientCommand>(weights, name, help);
    client.command.add_option("name", args.name, "The weights'")->required();
    client.on_run([&args, run](const Session& session) { run(session, args); });
    return client.command;
  };
  CLI::App& publish = add("publish", "Replace them, and print their version", weights_publish);
  publish.add_option("file", args.file, "Default: standard input");
  add_time(publish, "--ttl", args.publish.ttl, "Remove them after this long");
  add_time(publish, "--wait", args.publish.wait, "Queue this long for room");
  CLI::App& fetch =
      add("fetch", "Write them out, and print their version if to a file", weights_fetch);
  fetch.add_option("file,-o,--output", args.file, "Default: standard output");
  const auto parse_version = [](const std::string& text) -> Result<Version> {
    if (Version version = 0; absl::SimpleAtoi(text, &version)) return version;
    return fail(Errc::kInvalidArgument, "'{}' is not a version", printable(text));
  };
  add_parsed(fetch, "--newer-than", args.newer_than, parse_version, "Exit with 1 if still this")
      ->type_name("VERSION");
  add_time(fetch, "--wait", args.wait, "Wait this long for them, and follow their publisher");
  add("rm", "Remove them", weights_remove);
}

void add_job(CLI::App& app) {
  auto& prefix = lasting<std::string>();
  auto& options = lasting<JobOptions>();
  CLI::App& job = *app.add_subcommand("job", "Give a prefix a limit and a secret of its own");
  job.require_subcommand(1);
  auto& create =
      lasting<ClientCommand>(job, "create", "Create or change one, and print its secret");
  auto& list = lasting<ClientCommand>(job, "ls", "Show each one's limit and usage");
  auto& remove = lasting<ClientCommand>(job, "rm", "Remove one, with all of its objects");
  for (ClientCommand* each : {&create, &remove}) {
    each->command.add_option("prefix", prefix, "Of its keys, such as job7/")->required();
    each->takes_keys();
  }
  add_size(create.command, "--limit", options.limit, "Each object's bytes count once")->required();
  CLI::Option* idle_ttl = add_time(create.command, "--idle-ttl", options.idle_ttl,
                                   "Remove it once it has had no client for this long");
  create.command.add_flag("--shared-memory", options.shared_memory,
                          "Its clients may map a node's memory, and so read all of it");
  create.on_run([&, idle_ttl](const Session& session) {
    if (*idle_ttl && options.idle_ttl == 0s) quit(Exit::kInvalid, "--idle-ttl must be above zero");
    job_create(session, create.key(prefix), options);
  });
  CLI::Option* json = add_switch(list.command, "--json", "As a JSON object");
  list.on_run([json](const Session& session) { job_list(session, json->count() > 0); });
  remove.on_run([&](const Session& session) { job_remove(session, remove.key(prefix)); });
}

void add_save_and_load(CLI::App& app) {
  auto& prefix = lasting<std::string>();
  auto& folder = lasting<std::string>();
  auto& saving = lasting<ClientCommand>(app, "save", "Write a prefix to a folder, while it runs");
  saving.command.add_option("prefix", prefix, "Of the keys, queues and weights")->required();
  saving.command.add_option("folder", folder, "Its last save is replaced")->required();
  saving.takes_keys();
  saving.on_run([&](const Session& session) { save(session, saving.key(prefix), folder); });
  auto& loading = lasting<ClientCommand>(app, "load", "Store a save under its prefix");
  loading.command.add_option("folder", folder, "As given to `save`")->required();
  const CLI::Option* replace =
      add_switch(loading.command, "--replace", "First remove all that the prefix holds");
  loading.on_run(
      [&, replace](const Session& session) { load(session, folder, replace->count() > 0); });
}

void add_stat(CLI::App& app) {
  auto& client = lasting<ClientCommand>(app, "stat", "Show nodes, their memory, and repair");
  CLI::Option* json =
      add_switch(client.command, "--json", "Every figure, one object for each node");
  client.on_run([json](const Session& session) { show_stats(session, json->count() > 0); });
}

void add_transports(CLI::App& app) {
  lasting<ClientCommand>(app, "transports", "Show how a client here reaches each node, and why")
      .on_run(show_transports);
}

void add_top(CLI::App& app) {
  auto& interval = lasting<Duration>(1s);
  auto& frames = lasting<unsigned>(0);
  auto& client = lasting<ClientCommand>(app, "top", "Show the same live, with rates");
  add_time(client.command, "--interval", interval, "Between frames");
  add_count(client.command, "--count", frames, 1, UINT32_MAX, "Stop after this many frames");
  client.on_run([&](const Session& session) {
    if (interval < 10ms) quit(Exit::kInvalid, "--interval must be 10ms or more");
    top(session, interval, frames);
  });
}

void add_drain(CLI::App& app) {
  auto& node = lasting<std::string>();
  auto& client = lasting<ClientCommand>(app, "drain", "Move every copy off a node");
  client.command.add_option("node", node, "Its address or id")->required();
  CLI::Option* undo = add_switch(client.command, "--undo", "Let it take copies again");
  CLI::Option* no_wait =
      add_switch(client.command, "--no-wait", "Return once the drain is recorded");
  client.on_run([&, undo, no_wait](const Session& session) {
    change_member(session, *undo ? "undrain" : "drain", node);
    if (!*undo && !*no_wait) wait_until_drained(session, node);
  });
}

void add_forget(CLI::App& app) {
  auto& node = lasting<std::string>();
  auto& client = lasting<ClientCommand>(
      app, "forget", "Give up on a node that is down, and on objects that only it held");
  client.command.add_option("node", node, "Its address or id")->required();
  client.on_run([&](const Session& session) { change_member(session, "forget", node); });
}

void add_stop(CLI::App& app) {
  auto& client =
      lasting<ClientCommand>(app, "stop", "Stop every node. Starting them resumes the cluster");
  CLI::Option* force =
      add_switch(client.command, "--force", "Even if nodes with no segment lose kept objects");
  client.on_run([force](const Session& session) { stop_cluster(session, force->count() > 0); });
}

void add_recover(CLI::App& app) {
  auto& client = lasting<ClientCommand>(
      app, "recover", "Open partitions that have lost their newest copies, on their older ones");
  CLI::Option* empty = add_switch(client.command, "--empty", "Erase the older copies instead");
  client.on_run([empty](const Session& session) { recover(session, static_cast<bool>(*empty)); });
}

void add_wipe(CLI::App& app) {
  auto& segment = lasting<std::string>();
  CLI::App& command = *app.add_subcommand("wipe", "Free a stopped node's segment, and its objects");
  command.add_option("path,--segment", segment, "The file given to serve --segment")->required();
  command.callback([&] { must(node::wipe(segment)); });
}

int run(int argc, char** argv) {
  CLI::App app("A cache cluster whose readers lease objects and copy them directly.", "leasehold");
  app.set_version_flag("--version", "leasehold " LEASEHOLD_VERSION);
  app.require_subcommand(0, 1);
  app.get_formatter()->column_width(34);
  for (const auto add :
       {add_init, add_serve,      add_up,    add_put,     add_get,    add_exists,
        add_rm,   add_ls,         add_queue, add_weights, add_job,    add_save_and_load,
        add_stat, add_transports, add_top,   add_drain,   add_forget, add_recover,
        add_stop, add_wipe}) {
    add(app);
  }
  // Declaring the workloads means parsing their files, which takes longer than a whole small get.
  const auto named = [&](CLI::App* each) { return argc > 1 && each->get_name() == argv[1]; };
  if (app.get_subcommands(named).empty()) bench::add_command(app);
  try {
    app.parse(words_for(app, {argv + 1, argv + argc}));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    quit(Exit::kInvalid, "{}; see --help", printable(error.what()));
  }
  if (app.get_subcommands().empty()) quit(Exit::kInvalid, "name a command\n{}", app.help());
  return 0;
}

// Otherwise a socket would get the number of a closed standard stream, and be written to as one.
void hold_standard_descriptors() {
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(fd, F_GETFD) < 0) open("/dev/null", fd == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace
}  // namespace leasehold::cli

// gRPC starts a thread for each core of the machine, and has no setting for that. A node makes a
// few small calls a second, so these take the place of its own two functions.
extern "C" unsigned gpr_cpu_num_cores() { return 1; }
extern "C" unsigned gpr_cpu_current_cpu() { return 0; }

int main(int argc, char** argv) {
  using namespace leasehold::cli;
  hold_standard_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("leasehold"));
  spdlog::set_pattern(kLogPattern);
  Failure failure;
  try {
    return run(argc, argv);
  } catch (const Failure& thrown) {
    failure = thrown;
  } catch (const std::exception& error) {
    failure = {Exit::kLocal, error.what()};
  }
  if (!failure.message.empty()) std::fprintf(stderr, "leasehold: %s\n", failure.message.c_str());
  return static_cast<int>(failure.exit);
}
