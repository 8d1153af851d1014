// A head of a single partition, whose map does not list every prefix.
#include "base/single_keys.h"
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

// A listing or a save of an unlisted prefix skips the single partitions, and would miss the key.
TEST_F(OneNode, APutWithOneCopyWaitsUntilTheMapListsItsPrefix) {
  const auto adopt_with = [&](std::string_view prefix) {
    const std::shared_ptr<PartitionMap> map = map_with({});
    map->partitions.resize(kAllPartitions);
    map->partitions[kPartitions] = {.term = term_ = 1, .chain = {in_sync(0)}, .single = true};
    map->single_prefixes.hashes = {prefix_hash_of(prefix)};
    adopt_map(map);
  };
  std::string text = std::string("job/").append(kSingleEndingSize, '-');
  end_in_single_partition(text, kPartitions, {});
  const auto put = [&] {
    const Key usual = std::exchange(key_, Key(text));
    const std::optional<Status> status = write({})->status;
    key_ = usual;
    return status;
  };
  adopt_with("other/");
  EXPECT_EQ(put(), Status::kBusy);
  adopt_with("job/");
  EXPECT_EQ(put(), Status::kOk);
}

}  // namespace
}  // namespace leasehold::cluster
