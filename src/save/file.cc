#include "save/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "base/error.h"

namespace leasehold::save {
namespace {

namespace fs = std::filesystem;

constexpr std::array<char, 16> kMagic{"leasehold save\n"};
constexpr uint32_t kFormat = 2;
constexpr uint64_t kHeaderSize = 44;
constexpr uint64_t kWorthFlushing = kMiB;

struct Header {
  std::array<char, 16> magic = kMagic;
  uint32_t format = kFormat;
  uint64_t index_offset = 0;
  uint64_t index_size = 0;
  uint32_t index_crc = 0;
  LH_FIELDS(m.magic, m.format, m.index_offset, m.index_size, m.index_crc)

  uint32_t crc() const { return crc32c(as_bytes(wire::encode(*this))); }
};

// For an encoder or a decoder.
void code_index(auto& coder, auto& index, uint32_t format) {
  coder(index.prefix, index.entries);
  if (format == 1) return;
  for (auto& entry : index.entries) coder(entry.deliveries.again, entry.deliveries.waited_ms);
  coder(index.source);
}

bool makes_sense(const Entry& entry, std::string_view prefix, uint64_t end) {
  return check_key(entry.key).ok() && entry.key.starts_with(prefix) && entry.offset <= end &&
         entry.size <= end - entry.offset && entry.retention.reads <= wire::kMaxReads &&
         entry.retention.ttl >= 0s && entry.retention.ttl <= wire::kMaxDuration;
}

}  // namespace

bool is_load_mark(const Entry& entry) {
  return entry.retention.keep && entry.size == 0 && entry.key.ends_with(wire::kLoadMark);
}

SaveSummary Index::summary() const {
  uint64_t bytes = 0;
  for (const Entry& entry : entries) bytes += entry.size;
  return {prefix, entries.size(), bytes};
}

Result<> FileWriter::open() {
  Result<Fd> draft = folder_.create_draft();
  LH_TRY(draft);
  file_ = std::move(*draft);
  return {};
}

Maybe<Index> FileWriter::last_save() const {
  Result<Fd> file = folder_.open_last_save();
  LH_TRY(file);
  if (!*file) return std::optional<Index>();
  Result<Index> index = FileReader().open(std::move(*file), folder_.path() / kFileName);
  LH_TRY(index);
  return std::optional(std::move(*index));
}

Result<std::vector<Source>> FileWriter::loads() const {
  const Result<std::vector<std::string>> notes = folder_.notes();
  LH_TRY(notes);
  std::vector<Source> all;
  for (const std::string& note : *notes) {
    if (Source where; wire::decode(note, where)) all.push_back(std::move(where));
  }
  return all;
}

void FileReader::note_load(const Source& where) const {
  leave_note(path_.parent_path(), where.era, wire::encode(where));
}

Result<> FileWriter::clear() {
  end_ = kHeaderSize;
  if (ftruncate(file_.get(), 0) != 0) return cannot("write to", folder_.path());
  return {};
}

// Pages leave the cache as they reach the disk, so a save takes little memory from a node beside
// it, and the last sync is short.
Result<> FileWriter::write(uint64_t offset, Bytes bytes) const {
  const auto start = static_cast<off_t>(offset);
  const auto size = static_cast<off_t>(bytes.size());
  for (off_t done = 0; done < size;) {
    const ssize_t some = pwrite(file_.get(), bytes.data() + done, size - done, start + done);
    if (some < 0 && errno != EINTR) return cannot("write to", folder_.path());
    done += std::max<ssize_t>(some, 0);
  }
  if (bytes.size() < kWorthFlushing) return {};
  if (sync_file_range(file_.get(), start, size,
                      SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0)
    return cannot("write to", folder_.path());
  posix_fadvise(file_.get(), start, size, POSIX_FADV_DONTNEED);
  return {};
}

Result<> FileWriter::finish(const Index& index) {
  std::string listed;
  wire::Encoder encoder(listed);
  code_index(encoder, index, kFormat);
  const Header header{.index_offset = reserve(listed.size()),
                      .index_size = listed.size(),
                      .index_crc = crc32c(as_bytes(listed))};
  LH_TRY(write(header.index_offset, as_bytes(listed)));
  LH_TRY(write(0, as_bytes(wire::encode(header) + wire::encode(header.crc()))));
  if (fsync(file_.get()) != 0) return cannot("write to", folder_.path());
  return {};
}

Error FileReader::damaged(std::string_view what) const {
  return fail(Errc::kInvalidArgument, "the save '{}' is damaged: {}", printable(path_.native()),
              what);
}

Result<> FileReader::read_at(uint64_t offset, std::span<char> into) const {
  for (size_t done = 0; done < into.size();) {
    const ssize_t some =
        pread(file_.get(), &into[done], into.size() - done, static_cast<off_t>(offset + done));
    if (some == 0) return damaged("it is cut short");
    if (some < 0 && errno != EINTR) return cannot("read", path_);
    done += std::max<ssize_t>(some, 0);
  }
  return {};
}

Result<Index> FileReader::open(const fs::path& folder) {
  if (folder.empty()) return Error{Errc::kInvalidArgument, "the folder's name is empty"};
  const fs::path path = folder / kFileName;
  Fd file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) return cannot("open the save", path);
  lock_for_reading(file);
  return open(std::move(file), path);
}

Result<Index> FileReader::open(Fd file, const fs::path& path) {
  path_ = path;
  file_ = std::move(file);
  struct stat status {};
  if (fstat(file_.get(), &status) != 0) return cannot("open the save", path_);
  const auto size = static_cast<uint64_t>(status.st_size);

  std::string text(kHeaderSize, '\0');
  LH_TRY(read_at(0, text));
  Header header;
  uint32_t crc = 0;
  wire::Decoder{text}(header, crc);
  if (header.magic == kMagic && (header.format == 0 || header.format > kFormat)) {
    return fail(Errc::kInvalidArgument,
                "the save '{}' has format {}, and this release reads 1 to {}",
                printable(path_.native()), header.format, kFormat);
  }
  if (header.magic != kMagic || crc != header.crc()) return damaged("its header is wrong");
  if (header.index_offset > size || header.index_size != size - header.index_offset)
    return damaged("its size has changed");

  text.resize(header.index_size);
  LH_TRY(read_at(header.index_offset, text));
  Index index;
  const auto is_sound = [&](const Entry& entry) {
    return makes_sense(entry, index.prefix, header.index_offset);
  };
  if (crc32c(as_bytes(text)) != header.index_crc) return damaged("its index is wrong");
  wire::Decoder decoder(text);
  code_index(decoder, index, header.format);
  if (!decoder.finished() || !check_key(index.prefix).ok() ||
      !std::ranges::all_of(index.entries, is_sound))
    return damaged("its index is wrong");
  return index;
}

Result<> FileReader::read(std::span<const Entry* const> entries, std::string& buffer) const {
  uint64_t total = 0;
  for (const Entry* entry : entries) total += entry->size;
  if (buffer.size() < total) buffer.resize(total);
  for (size_t next = 0, filled = 0; next < entries.size();) {
    const uint64_t start = entries[next]->offset;
    uint64_t run = 0;
    for (; next < entries.size() && entries[next]->offset == start + run; ++next)
      run += entries[next]->size;
    LH_TRY(read_at(start, std::span(buffer).subspan(std::exchange(filled, filled + run), run)));
  }
  Bytes rest = as_bytes(buffer);
  for (const Entry* entry : entries) {
    Chunker chunker;
    chunker.add(rest.first(entry->size));
    if (chunker.digest() != entry->digest)
      return damaged(fmt::format("the value of '{}' is wrong", printable(entry->key)));
    rest = rest.subspan(entry->size);
  }
  return {};
}

}  // namespace leasehold::save
