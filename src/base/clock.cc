#include "base/clock.h"

#include <ctime>
#include <fstream>

namespace leasehold {

Time boot_time() {
  timespec reading{};
  clock_gettime(CLOCK_BOOTTIME, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

const Clock& boot_clock() {
  struct BootClock final : Clock {
    Time now() const override { return boot_time(); }
    Duration namespace_offset() const override {
      std::ifstream offsets("/proc/self/timens_offsets");
      std::string name;
      for (int64_t seconds = 0, nanoseconds = 0; offsets >> name >> seconds >> nanoseconds;) {
        if (name == "boottime") return std::chrono::seconds(seconds) + Duration(nanoseconds);
      }
      return 0s;
    }
  };
  static const BootClock clock;
  return clock;
}

}  // namespace leasehold
