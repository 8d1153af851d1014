#include "base/clock.h"

#include <ctime>

namespace leasehold {

Time boot_time() {
  timespec reading{};
  clock_gettime(CLOCK_BOOTTIME, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

const Clock& boot_clock() {
  struct BootClock final : Clock {
    Time now() const override { return boot_time(); }
  };
  static const BootClock clock;
  return clock;
}

}  // namespace leasehold
