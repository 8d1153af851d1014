// A save on disk. docs/reference/formats.md has the format.
//
// Invariant: a folder's save is whole and synced before it gets its name. No value is read without
// being checked.
#pragma once

#include <atomic>
#include <filesystem>

#include "leasehold/client.h"
#include "save/folder.h"
#include "wire/load_messages.h"

namespace leasehold::save {

inline constexpr uint64_t kBufferSize = 8 * kMiB;

struct Entry {
  std::string key;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint32_t digest = 0;
  Retention retention;
  wire::Deliveries deliveries;
  // These three are not stored.
  Duration age{0};                  // In its queue.
  uint16_t head = 0;                // The member that it was saved from.
  std::optional<PartitionId> home;  // An item's in the save, once its key may have changed.
  LH_FIELDS(m.key, m.offset, m.size, m.digest, m.retention.keep, m.retention.reads, m.retention.ttl,
            m.deliveries.count, m.deliveries.limit)
};
using Entries = std::vector<Entry>;

bool is_load_mark(const Entry& entry);

// A queue that has a limit, or whose items only some of the nodes headed.
struct NarrowQueue {
  std::string name;
  uint32_t heads = 0;
  uint64_t limit = 0;      // Or 0, if no node knew of one.
  uint64_t item_size = 0;  // The mean.
  LH_FIELDS(m.name, m.heads, m.limit, m.item_size)
};

// All 0 or empty in a save of format 1.
struct Source {
  uint64_t era = 0;  // See Losses.
  std::vector<NarrowQueue> narrow_queues;
  // The format has these three, and nothing reads them.
  uint64_t cluster = 0;
  uint64_t client = 0;
  std::vector<std::string> addresses;
  LH_FIELDS(m.cluster, m.era, m.client, m.narrow_queues, m.addresses)
};

struct Index {
  std::string prefix;
  Entries entries;
  Source source;

  SaveSummary summary() const;
};

// Its end removes what has not been committed.
class FileWriter {
 public:
  explicit FileWriter(std::filesystem::path folder) : folder_(std::move(folder)) {}

  Result<> open();
  const std::string& folder_name() const { return folder_.path().native(); }
  Maybe<Index> last_save() const;             // Of the folder.
  Result<std::vector<Source>> loads() const;  // Where that has been loaded.
  Result<> clear();
  // Any thread may call these two.
  uint64_t reserve(uint64_t size) { return end_.fetch_add(size); }
  Result<> write(uint64_t offset, Bytes bytes) const;
  Result<> finish(const Index& index);
  Result<> commit() { return folder_.publish_draft(); }

 private:
  Folder folder_;
  Fd file_;
  std::atomic<uint64_t> end_{0};
};

class FileReader {
 public:
  Result<Index> open(const std::filesystem::path& folder);
  Result<Index> open(Fd file, const std::filesystem::path& path);
  // For FileWriter::loads(). A folder that cannot be written to goes without.
  void note_load(const Source& where) const;
  // Gives their values, end to end, in `buffer`. Any thread may call it.
  Result<> read(std::span<const Entry* const> entries, std::string& buffer) const;

 private:
  Result<> read_at(uint64_t offset, std::span<char> into) const;
  Error damaged(std::string_view what) const;

  std::filesystem::path path_;
  Fd file_;
};

}  // namespace leasehold::save
