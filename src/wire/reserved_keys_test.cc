#include "wire/reserved_keys.h"

#include <gtest/gtest.h>

#include "base/single_keys.h"
#include "wire/item_key.h"

namespace leasehold::wire {
namespace {

bool is_refused(const std::string& key) { return !check_not_reserved(key).ok(); }

std::vector<std::string> keys_of_a_queue(bool single) {
  const AssemblyId id = AssemblyId::of("q", "item", single);
  const std::string item = ItemKey{"q", 41, 7}.in(id.partition, Hashing::kByGroup);
  return {item,
          standby_key(item, id.partition, Hashing::kByGroup),
          seal_key("q", id),
          ticket_key("q", "train", id, 0),
          PartKey{.queue = "q", .item = "item", .name = "a", .parts = 2, .single = single}.text(),
          PartKey::end_mark("q", id, Addition::Kind::kDone, 0).text(),
          ReservationKey{.queue = "q", .item = "item", .id = 1, .single = single}.text()};
}

TEST(ReservedKeys, AKeyMadeFromAQueuesIsRefusedOrIsAnOrdinaryValues) {
  for (const bool single : {false, true}) {
    for (const std::string& own : keys_of_a_queue(single)) {
      EXPECT_TRUE(is_refused(own)) << own;
      for (const std::string& key : {"job/" + own, own + "/reward", "job/" + own + "/reward"}) {
        const bool is_ordinary = kind_of(key) == KeyKind::kValue && !PartKey::parse(key) &&
                                 !ReservationKey::parse(key) && !is_single_hash(hash_key(key));
        EXPECT_NE(is_refused(key), is_ordinary) << key;
      }
    }
  }
}

TEST(ReservedKeys, TheNodesOwnAreRefused) {
  for (const std::string_view tag : {kNoteTag, kMarkTag, kUnkeyedMarkTag, kMarkerTag})
    EXPECT_TRUE(is_refused(std::string(tag).append(20, 'x')));
  EXPECT_FALSE(is_refused("\xff"));
}

TEST(ReservedKeys, APlacedKeyMayBePutAgain) {
  std::string key = std::string("job/~queue/").append(kSingleEndingSize, ' ');
  end_in_single_partition(key, kPartitions + 1, {});
  EXPECT_FALSE(is_refused(key));
}

}  // namespace
}  // namespace leasehold::wire
