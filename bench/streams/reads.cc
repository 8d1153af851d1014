// Times large reads under each variant in turn, and compares each with the first in its round.
//
//   reads ADDRESS tcp|mirror READERS MIB BATCH SECONDS VARIANT...     a variant is - or A=1,B=2
//
// With `mirror`, each turn puts a new version and times its first read.
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <random>

#include "base/check.h"
#include "base/clock.h"
#include "base/trial.h"
#include "base/units.h"
#include "leasehold/client.h"

using namespace leasehold;

struct Shared {
  pthread_barrier_t barrier;
  std::atomic<uint64_t> bytes, failed, wrong, cpu_ns;
  std::atomic<bool> stop;
};

uint64_t cpu_ns(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

void use(std::string_view variant, bool on) {
  if (variant == "-") return;
  for (const absl::string_view each : absl::StrSplit(std::string(variant), ',')) {
    const std::pair<std::string, std::string> pair = absl::StrSplit(each, '=');
    trial_cell(pair.first) = on ? std::stoi(pair.second) + 1 : 0;
  }
}

double quantile(std::vector<double> values, double share) {
  std::sort(values.begin(), values.end());
  return values[values.size() * share];
}

int main(int argc, char** argv) {
  const bool mirror = std::string_view(argv[2]) == "mirror";
  const int readers = atoi(argv[3]);
  const uint64_t size = atoi(argv[4]) * kMiB, batch = atoi(argv[5]);
  const std::vector<std::string> variants(argv + 7, argv + argc);
  const pid_t node = atoi(getenv("NODE_PID"));
  const auto open = [&] {
    return *Client::open(argv[1], {.transport = mirror ? Transport::kAuto : Transport::kTcp});
  };
  std::vector<uint64_t> value(size / 8);
  std::generate(value.begin(), value.end(), std::mt19937_64());
  const Client writer = open();
  std::vector<std::string> keys;
  const auto put = [&](const std::string& key) {
    LH_CHECK(writer.put(key, std::as_bytes(std::span(value)), {.wait = 5s}).ok());
  };
  const auto fetched = [&] {
    uint64_t total = 0;
    const auto stats = writer.stats();
    for (const NodeStats& each : *stats)
      total += atoll(each.json.c_str() + each.json.find("\"fetched_bytes\"") + 16);
    return total;
  };
  for (int n = 0; keys.size() < (mirror ? batch : std::max(batch, kGiB / size)); ++n) {
    const std::string key = fmt::format("k{}", n);
    put(key);
    if (mirror) {  // Only a key of the other host will do.
      const uint64_t before = fetched();
      (void)writer.get(key);
      if (fetched() == before) continue;
    }
    keys.push_back(key);
  }

  auto* shared = static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared->barrier, &attributes, readers + 1);
  const auto meet = [&] { pthread_barrier_wait(&shared->barrier); };
  for (int reader = 0; reader < readers; ++reader) {
    if (fork() != 0) continue;
    const Client client = open();
    std::vector<std::byte> memory(size * batch);
    std::vector<MutableBytes> buffers;
    for (size_t i = 0; i < batch; ++i) buffers.emplace_back(memory.data() + i * size, size);
    size_t next = reader * 7;
    for (meet(); !shared->stop; meet()) {
      const uint64_t cpu = cpu_ns(0);
      const uint64_t calls = mirror ? 1 : std::max<uint64_t>(256 * kMiB / readers / memory.size(), 1);
      for (uint64_t call = 0; call < calls; ++call) {
        std::vector<std::string_view> wanted;
        while (wanted.size() < batch) wanted.push_back(keys[next++ % keys.size()]);
        for (const auto& result : client.get_many_into(wanted, buffers))
          result.ok() && *result ? shared->bytes += size : ++shared->failed;
      }
      shared->cpu_ns += cpu_ns(0) - cpu;
      meet();
      for (const MutableBytes buffer : buffers) {
        shared->wrong += std::memcmp(buffer.data(), value.data(), size) != 0;
        for (size_t at = 0; at < size; at += 64 * kKiB) buffer[at] = ~buffer[at];
      }
    }
    _exit(0);
  }

  struct Figures {
    std::vector<double> rate, client, node;
  };
  std::vector<Figures> figures(variants.size());
  std::vector<size_t> order(variants.size());
  std::iota(order.begin(), order.end(), 0);
  std::mt19937 random(getpid());
  const Time end = boot_time() + atoi(argv[6]) * 1s;
  for (int round = 0; round < 4 || boot_time() < end; ++round) {
    std::shuffle(order.begin(), order.end(), random);
    for (const size_t i : order) {
      if (mirror) std::for_each(keys.begin(), keys.end(), put);
      use(variants[i], true);
      shared->bytes = shared->cpu_ns = 0;
      meet();
      const uint64_t cpu = cpu_ns(node);
      const Time start = boot_time();
      meet();
      const double bytes = shared->bytes;
      use(variants[i], false);
      if (round == 0) continue;
      figures[i].rate.push_back(bytes / (boot_time() - start).count());
      figures[i].client.push_back(shared->cpu_ns / bytes);
      figures[i].node.push_back((cpu_ns(node) - cpu) / bytes);
    }
  }
  const auto files = std::distance(
      std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", node)), {});
  shared->stop = true;
  meet();
  while (wait(nullptr) > 0) continue;
  fmt::print("== {} {} readers, {} x {} MiB: {} rounds, {} failed, {} wrong, node has {} files\n",
             argv[2], readers, batch, argv[4], figures[0].rate.size(), shared->failed.load(),
             shared->wrong.load(), files);
  for (size_t i = 0; i < variants.size(); ++i) {
    std::vector<double> gain;
    for (size_t n = 0; n < figures[i].rate.size(); ++n)
      gain.push_back(100 * (figures[i].rate[n] / figures[0].rate[n] - 1));
    fmt::print("{:38} {:5.2f} GB/s {:+4.0f}% ({:+.0f} to {:+.0f})  CPU s/GB: client {:.3f} node {:.3f}\n",
               variants[i], quantile(figures[i].rate, .5), quantile(gain, .5), quantile(gain, .25),
               quantile(gain, .75), quantile(figures[i].client, .5), quantile(figures[i].node, .5));
  }
  for (const std::string& key : keys) (void)writer.remove(key);
}
