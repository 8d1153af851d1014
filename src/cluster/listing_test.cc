// Which partitions a listing may skip, on one scripted node.
#include "cluster/listing.h"

#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class Vacancy : public OneNode {
 protected:
  bool is_vacant(std::string_view prefix, Term term = 1) {
    Context here = context();
    const wire::FindVacant request{prefix, {{kPartitions, term}, {key_.partition(), term}}};
    return find_vacant(engine_.replica, here, request).partitions == std::vector{key_.partition()};
  }
};

TEST_F(Vacancy, EndsWithAMatchThatIsInFlightOrStored) {
  adopt({.term = 1, .chain = {in_sync(0), in_sync(1)}});
  EXPECT_TRUE(is_vacant("ke"));
  write({});
  EXPECT_FALSE(is_vacant("ke"));
  next_copy_answers(Status::kOk);
  EXPECT_FALSE(is_vacant("ke"));
  EXPECT_TRUE(is_vacant("keys"));
}

TEST_F(Vacancy, IsNotClaimedForAnotherTermOrChainOrWhereAMarkIsNeeded) {
  adopt({.term = 1, .chain = {in_sync(0), in_sync(1)}});
  EXPECT_FALSE(is_vacant("ke", 2));
  adopt(with_old_copy(2, {in_sync(0), joining(3, 2)}));
  EXPECT_FALSE(is_vacant("ke", 2));
  adopt({.term = 3, .chain = {in_sync(2), in_sync(3)}});
  EXPECT_FALSE(is_vacant("ke", 3));
}

}  // namespace
}  // namespace leasehold::cluster
