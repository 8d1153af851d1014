// Large reads beside the machine's own limits. The store, memcpy and a plain TCP stream each bring
// objects of one working set into a reused buffer. Only that copy is timed; the check follows it.
#include <cstring>

#include "base/error.h"
#include "bench/failure.h"
#include "bench/link.h"
#include "bench/stage.h"
#include "bench/workload.h"

namespace leasehold::bench {
namespace {

class Large {
 public:
  Large(Stage& stage, const std::string& size)
      : stage_(stage),
        objects_(stage.objects(size)),
        size_(objects_.size(0)),
        count_(std::max<uint64_t>(stage.settings().count("working_set") / size_, 1)),
        clients_(stage.settings().positive("clients")),
        first_(Stage::take_lanes(1)),
        plain_(map_shared(size_ * count_)) {
    for (uint64_t n = 0; n < count_; ++n) {
      std::byte* value = plain_.get() + n * size_;
      std::memcpy(value, objects_.tag(first_ + n, 0).data(), Objects::kTagSize);
      std::memcpy(value + Objects::kTagSize, objects_.body(first_ + n, 0).data(),
                  size_ - Objects::kTagSize);
    }
  }

  Tally from_store() {
    stage_.load(objects_, first_, count_, true);
    Crew crew;
    crew.add(clients_, [this](Worker& worker) {
      const auto store = open_store(stage_.settings());
      ReadOp op{.size = size_};
      measure(worker, [&](uint64_t n) {
        objects_.write_key(first_ + n, op.key);
        store->read({&op, 1});
        if (op.outcome != Outcome::kDone) give_up("a stored object could not be read");
        return op.value;
      });
    });
    return stage_.measure(crew);
  }

  Tally by_memcpy() const {
    Crew crew;
    crew.add(clients_, [this](Worker& worker) {
      std::vector<std::byte> buffer(size_);
      measure(worker, [&](uint64_t n) {
        std::memcpy(buffer.data(), value(n).data(), size_);
        return Bytes(buffer);
      });
    });
    return crew.run();
  }

  Tally by_plain_tcp() const {
    const Listener listener;
    Crew crew;
    crew.add(clients_, [&](Worker& worker) { send_values(worker, listener); });
    crew.add(clients_, [&](Worker& worker) {
      Link link(listener.address());
      const auto ask = [&link](uint64_t n) {
        link.add_text(fmt::format("{}\r\n", n));
        link.flush();
      };
      measure(worker, [&](uint64_t n) {
        link.expect(size_);
        ask(n);
        return link.take(size_);
      });
      ask(count_);
    });
    return crew.run();
  }

 private:
  Bytes value(uint64_t n) const { return {plain_.get() + n * size_, size_}; }

  void send_values(Worker& worker, const Listener& listener) const {
    Link link(listener.accept());
    worker.start();
    for (;;) {
      link.expect(32);
      const uint64_t n = std::stoull(std::string(link.take_line()));
      if (n >= count_) return;
      link.add_bytes(value(n));
      link.flush();
    }
  }

  // The first pass over the working set maps its pages, and is not measured.
  void measure(Worker& worker, absl::FunctionRef<Bytes(uint64_t)> fetch) const {
    worker.start();
    for (uint64_t n = 0; n < count_; ++n) fetch(n);
    warm_.wait();
    const Time start = boot_time();
    const Time end = start + stage_.settings().time("duration");
    Duration copying{};
    uint64_t& reads = worker.tally.counts["reads"];
    for (Time now = start; now < end; now = boot_time(), ++reads) {
      const uint64_t n = objects_.draw(worker.index * Stage::kLane + reads, 1) % count_;
      const Bytes bytes = fetch(n);
      copying += boot_time() - now;
      if (!objects_.matches(first_ + n, bytes)) ++worker.tally.counts["wrong"];
    }
    worker.tally.counts["read_bytes"] = reads * size_;
    worker.tally.counts["copy_mb_per_second"] =
        static_cast<uint64_t>(static_cast<double>(reads * size_) / 1e6 / seconds(copying));
    worker.tally.values["seconds"] = seconds(boot_time() - start);
  }

  Stage& stage_;
  Objects objects_;
  uint64_t size_;
  uint64_t count_;
  size_t clients_;
  ObjectId first_;
  Mapping plain_;
  Barrier warm_{clients_};
};

}  // namespace

Rows run_large(const Settings& settings) {
  Rows rows;
  for (const std::string& size : settings.list("size")) {
    Stage stage(settings);
    Large large(stage, size);
    const bool tcp = settings.text("transport") == "tcp";
    Tally limit = tcp ? large.by_plain_tcp() : large.by_memcpy();
    Tally store = large.from_store();
    store.values["share_of_limit"] = static_cast<double>(store.count("copy_mb_per_second")) /
                                     static_cast<double>(limit.count("copy_mb_per_second"));
    rows.push_back({size + (tcp ? " plain TCP" : " memcpy"), std::move(limit)});
    rows.push_back({size, std::move(store)});
  }
  return rows;
}

}  // namespace leasehold::bench
