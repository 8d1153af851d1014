#include "bench/local_nodes.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <csignal>

#include "base/error.h"
#include "bench/failure.h"

namespace leasehold::bench {

LocalNodes::LocalNodes(const Settings& settings) : apart_(settings.flag("apart")) {
  const auto add = [this](std::initializer_list<std::string> words) {
    arguments_.insert(arguments_.end(), words);
  };
  if (settings.positive("nodes") == 1) {
    add({"serve", "--listen", "127.0.0.1:0"});
  } else {
    add({"up", "--nodes", settings.text("nodes"), "--copies", settings.text("copies")});
  }
  add({"--memory", settings.text("memory"), "--lease-ttl", settings.text("lease_ttl")});
  add({"--log-level", "warn"});
  if (settings.count("node_threads") > 0) add({"--threads", settings.text("node_threads")});
  if (!settings.text("secret_file").empty()) add({"--secret-file", settings.text("secret_file")});
  if (settings.entries().contains("restart") && settings.flag("restart")) {
    if (settings.count("nodes") != 1) give_up("restart needs nodes = 1");
    segment_ = Fd(open("/dev/shm", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
    if (!segment_) give_up("cannot make a file in /dev/shm: {}", errno_text());
    add({"--segment", fmt::format("/proc/{}/fd/{}", getpid(), segment_.get())});
  }
  for (const auto word : absl::StrSplit(settings.text("node_options"), ' ', absl::SkipEmpty())) {
    arguments_.emplace_back(word);
  }
  service_ = std::make_unique<Service>(arguments_, apart_);
}

void LocalNodes::crash_and_restart() {
  kill(pid(), SIGKILL);
  service_.reset();
  service_ = std::make_unique<Service>(arguments_, apart_);
}

}  // namespace leasehold::bench
