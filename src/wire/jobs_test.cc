#include "wire/jobs.h"

#include <gtest/gtest.h>

namespace leasehold {
namespace {

JobRecord in_state(JobRecord job, JobState state) {
  job.state = state;
  return job;
}

TEST(JobOrders, OneThatIsLateOrRepeatedDoesNothing) {
  std::vector<JobRecord> jobs;
  const JobRecord creation{.prefix = "a/", .nonce = 1, .limit = 1};
  ASSERT_TRUE(carry_out(jobs, creation, 1).ok());
  EXPECT_FALSE(carry_out(jobs, creation, 2).ok());
  ASSERT_TRUE(carry_out(jobs, in_state(jobs[0], JobState::kExpiring), 2).ok());
  const JobRecord late_closing = in_state(jobs[0], JobState::kClosing);
  ASSERT_TRUE(carry_out(jobs, in_state(jobs[0], JobState::kOpen), 3).ok());
  EXPECT_FALSE(carry_out(jobs, late_closing, 4).ok());
  EXPECT_EQ(jobs[0].state, JobState::kOpen);
  EXPECT_EQ(jobs[0].created, 1);
}

TEST(JobOrders, AJobGoesOnlyOnceItIsClosingAndThenCannotOpenAgain) {
  std::vector<JobRecord> jobs;
  ASSERT_TRUE(carry_out(jobs, {.prefix = "a/", .nonce = 1, .limit = 1}, 1).ok());
  EXPECT_FALSE(carry_out(jobs, in_state(jobs[0], JobState::kGone), 2).ok());
  ASSERT_TRUE(carry_out(jobs, in_state(jobs[0], JobState::kClosing), 2).ok());
  EXPECT_FALSE(carry_out(jobs, in_state(jobs[0], JobState::kOpen), 3).ok());
  ASSERT_TRUE(carry_out(jobs, in_state(jobs[0], JobState::kGone), 3).ok());
  EXPECT_TRUE(jobs.empty());
}

}  // namespace
}  // namespace leasehold
