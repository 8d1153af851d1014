// The default policy. An unread rollout is about to be needed, one read once or twice is probably
// done, and an object read more often is probably hot. So unread objects go last while they are a
// modest share of memory, and hot objects may wait several times longer than the rest.
#include "store/policy.h"

namespace leasehold::store {
namespace {

constexpr double kProtectedShare = 0.3;
constexpr double kHotPatience = 4;

Place queue_for(uint8_t heat) {
  if (heat == 0) return Place::kUnread;
  return heat < kMaxHeat ? Place::kRead : Place::kHot;
}

double urgency(Place queue, const QueueSurvey& survey) {
  if (queue == Place::kUnread && survey.share <= kProtectedShare) return -1;
  return queue == Place::kHot ? survey.age / kHotPatience : survey.age;
}

}  // namespace

const Policy kKeepUnread{.name = "keep-unread", .queue_for = queue_for, .urgency = urgency};

}  // namespace leasehold::store
