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

TEST(JobOrders, ALateOneBringsNoRemovedJobBackWhoeverEdits) {
  std::vector<JobRecord> jobs;
  uint32_t epoch = 7;
  const auto edit = [&](JobEditor& editor, const JobRecord& order) {
    editor.begin(jobs, epoch);
    const bool done = editor.obey(jobs, order).ok();
    if (done) ++epoch;
    return done;
  };
  JobRecord creation{.prefix = "a/", .nonce = 1, .created = epoch, .limit = 1};
  JobEditor creator;
  JobEditor closer;
  JobEditor remover;
  JobEditor newcomer;
  ASSERT_TRUE(edit(creator, {.prefix = "b/", .nonce = 2, .created = epoch, .limit = 1}));
  ASSERT_TRUE(edit(creator, creation));
  ASSERT_TRUE(edit(closer, in_state(jobs[0], JobState::kClosing)));
  ASSERT_TRUE(edit(remover, in_state(jobs[0], JobState::kGone)));
  for (JobEditor* editor : {&creator, &closer, &remover, &newcomer})
    EXPECT_FALSE(edit(*editor, creation));
  creation.created = epoch;
  EXPECT_TRUE(edit(remover, creation));
}

using namespace std::chrono_literals;
using JobList = std::vector<JobRecord>;

// Of lists that were the same in epoch 10.
std::pair<JobList, bool> merged(JobList jobs, const JobList& others) {
  const bool all_stand = merge_jobs(jobs, others, 10, 99);
  return {jobs, all_stand};
}

TEST(JobLists, AMergeTakesUpWhatOnlyOneListHasChanged) {
  const JobList ours{{"a/", 1, 5, 5, 100, 9s}, {"b/", 2, 5, 5, 100}, {"e/", 5, 11, 11, 100}};
  const JobList theirs{{"a/", 1, 5, 11, 50}, {"c/", 3, 5, 5, 100}, {"d/", 4, 12, 12, 100}};
  const JobList both{{"a/", 1, 5, 99, 50}, {"d/", 4, 12, 99, 100}, {"e/", 5, 11, 11, 100}};
  EXPECT_EQ(merged(ours, theirs), std::pair(both, true));
}

TEST(JobLists, AMergeOfChangesThatClashRemovesNothingThatEitherWouldKeep) {
  const JobRecord ours{"a/", 1, 5, 11, 100, 9s, true, JobState::kExpiring};
  const auto clash = [](const JobRecord& job) { return std::pair(JobList{job}, false); };
  EXPECT_EQ(merged({ours}, {{"a/", 1, 5, 12, 200}}), clash({"a/", 1, 5, 99, 200}));
  EXPECT_EQ(merged({ours}, {{"a/", 1, 5, 12, 50, 20s}}), clash({"a/", 1, 5, 99, 100, 20s}));
  EXPECT_EQ(merged({ours}, {}), clash({"a/", 1, 5, 99, 100, 0s, true}));
  EXPECT_EQ(merged({{"a/", 1, 11, 11, 100, 9s}}, {{"a/b/", 2, 11, 11, 200}}),
            clash({"a/", 1, 11, 99, 200}));
  EXPECT_EQ(merged({{"a/", 1, 5, 5, 100}}, {{"a/", 1, 5, 11, 100, 0s, false, JobState::kClosing}}),
            clash({"a/", 1, 5, 99, 100}));
  EXPECT_EQ(merged({}, {{"a/", 1, 5, 11, 100}}), std::pair(JobList{}, false));
}

}  // namespace
}  // namespace leasehold
