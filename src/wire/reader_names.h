// The names under which nodes know the readers of a queue. See queue/tickets.h.
//
//   NAME/~queue/READER                 a lane: the queue that holds one reader's tickets
//   NAME/~queue/READER/READERS/NEEDS   the tickets of that lane whose items have certain parts
//
// READERS has the names of all, in order, with commas between. NEEDS has for each part a letter
// that says whether it is fetched, its name's size in two hexadecimal digits, and its name.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/key_kind.h"
#include "leasehold/result.h"

namespace leasehold::wire {

// The tickets of one item may overdraw a shard, and must leave it some of the slots that it keeps.
inline constexpr size_t kMaxReaders = 16;
inline constexpr size_t kMaxReadersText = 255;
inline constexpr size_t kMaxSelectionName = 16384;

// Gives READERS.
Result<std::string> join_readers(std::span<const std::string> names);
std::vector<std::string_view> split_readers(std::string_view readers);
std::optional<uint8_t> number_of_reader(std::string_view readers, std::string_view reader);

// NAME, of a queue or of either of the above.
inline std::string_view root_of(std::string_view name) {
  return name.substr(0, name.find(kItemInfix));
}
std::string lane_name(std::string_view queue, std::string_view reader);

struct ReaderName {
  struct Need {
    std::string_view part;
    bool is_fetched = false;  // If none is, the take fetches every part.
  };

  std::string_view queue;
  std::string_view reader;
  std::string_view readers;  // Empty for a lane.
  std::vector<Need> needs;

  static std::optional<ReaderName> parse(std::string_view name);
  bool is_lane() const { return readers.empty(); }
  std::string text() const;
};

// For a name in a request, which may be any of the three kinds.
Result<> check_name_in_request(std::string_view name);

}  // namespace leasehold::wire
