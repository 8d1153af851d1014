#include "base/limits.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/units.h"

namespace leasehold {
namespace {

class LimitsTest : public testing::Test {
 protected:
  LimitsTest() {
    EXPECT_NE(mkdtemp(root_.data()), nullptr);
    write("proc/meminfo", "MemTotal: 8388608 kB\nAnonPages: 524288 kB\nShmem: 524288 kB\n");
  }
  ~LimitsTest() override { std::filesystem::remove_all(root_); }

  void write(const std::string& name, const std::string& text) const {
    const std::filesystem::path file = std::filesystem::path(root_) / name;
    std::filesystem::create_directories(file.parent_path());
    std::ofstream(file) << text;
  }

  std::string root_ = std::filesystem::temp_directory_path() / "leasehold-limits-XXXXXX";
};

TEST_F(LimitsTest, AreTheMachinesWhereNoGroupSetsAny) {
  const unsigned cores = Limits(root_).cores();
  write("proc/self/cgroup", "0::/pod\n1:cpu:/\n");
  write("sys/fs/cgroup/pod/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/pod/memory.max", "max\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(Limits(root_).cores(), cores);
  EXPECT_EQ(Limits(root_).memory().bytes, 7 * kGiB);
}

TEST_F(LimitsTest, AreTheTightestOfAGroupAndThoseAboveIt) {
  write("proc/self/cgroup", "0::/pod/container\n");
  write("sys/fs/cgroup/pod/cpu.max", "50000 100000\n");
  write("sys/fs/cgroup/pod/container/cpu.max", "400000 100000\n");
  write("sys/fs/cgroup/pod/memory.max", "1000\n");
  write("sys/fs/cgroup/pod/memory.stat", "anon 100\nfile 700\nshmem 200\n");
  write("sys/fs/cgroup/pod/container/memory.max", "800\n");
  EXPECT_EQ(Limits(root_).cores(), 1U);
  EXPECT_EQ(Limits(root_).memory().bytes, 700U);
}

// Docker mounts the container's own group as the root, whatever its name is.
TEST_F(LimitsTest, AreFoundInTheFirstVersionToo) {
  write("proc/self/cgroup", "3:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "100000\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
  write("sys/fs/cgroup/memory/memory.stat", "total_rss 100\n");
  EXPECT_EQ(Limits(root_).cores(), 1U);
  EXPECT_EQ(Limits(root_).memory().bytes, 900U);
}

}  // namespace
}  // namespace leasehold
