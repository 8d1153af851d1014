#include "cli/log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/blocking_pool.h"
#include "base/clock.h"

namespace leasehold::cli {
namespace {

constexpr size_t kMostLines = 4096;
constexpr Duration kPatience = 100ms;
constexpr Duration kPatienceForLastWords = 2s;

class PatientSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // Nothing may wait for the writer at exit, so it is never destroyed.
  static BlockingPool& writer() {
    static auto& pool = *new BlockingPool("log", 1);
    return pool;
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (writer().waiting() >= kMostLines) {
      ++dropped_;
      return;
    }
    spdlog::memory_buf_t line;
    if (dropped_ > 0) {
      fmt::format_to(std::back_inserter(line),
                     "({} lines were dropped, since the log was not read)\n",
                     std::exchange(dropped_, 0));
    }
    formatter_->format(message, line);
    const bool stuck = written_.valid() && written_.wait_for(0s) != std::future_status::ready;
    const auto done = std::make_shared<std::promise<void>>();
    written_ = done->get_future();
    writer().run([text = fmt::to_string(line), done] {
      while (write(STDERR_FILENO, text.data(), text.size()) < 0 && errno == EINTR) continue;
      done->set_value();
    });
    written_.wait_for(message.level == spdlog::level::critical ? kPatienceForLastWords
                      : stuck                                  ? Duration{0}
                                                               : kPatience);
  }
  void flush_() override {}

  std::future<void> written_;  // The last line.
  uint64_t dropped_ = 0;
};

}  // namespace

void log_without_blocking() try {
  PatientSink::writer();
  spdlog::default_logger()->sinks() = {std::make_shared<PatientSink>()};
  spdlog::set_pattern(kLogPattern);
} catch (const std::system_error&) {  // The service says so better, when its own threads fail.
}

}  // namespace leasehold::cli
