#include "segment/segment.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <fstream>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "base/clock.h"
#include "base/error.h"
#include "base/limits.h"
#include "base/random.h"
#include "segment/reader.h"

namespace leasehold::segment {
namespace {

constexpr const char* kDefaultFolder = "/dev/shm";
constexpr uint64_t kTypicalObject = 32 * kKiB;
// Each MADV_COLLAPSE waits until every core of the machine has run a task for it, however long its
// range is. With a call for each huge page, a few busy cores held up a small node for seconds.
constexpr uint64_t kArenaStep = 32 * kHugePage;
constexpr uint64_t kWorthHugePages = 512 * kHugePage;
constexpr uint64_t kTableStep = 16 * kKiB;
constexpr uint64_t kNotesStep = kMiB;
constexpr uint32_t kWiped = UINT32_MAX;  // In Header::formatted, for whoever has the file open.

// A killed node keeps its lock until the kernel has torn down its mappings, so this waits a while.
Result<> lock(const Fd& file) {
  for (const Time deadline = boot_time() + 2s; flock(file.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (boot_time() > deadline) return fail(Errc::kInvalidArgument, "it is in use by another node");
    std::this_thread::sleep_for(5ms);
  }
  return {};
}

Result<struct stat> own_file(const Fd& file, bool of_any_user = false) {
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) return Error{Errc::kInvalidArgument, errno_text()};
  if (!S_ISREG(status.st_mode)) return fail(Errc::kInvalidArgument, "it is not a regular file");
  if (status.st_uid != geteuid() && !of_any_user)
    return fail(Errc::kInvalidArgument, "it belongs to another user");
  LH_TRY(lock(file));
  fstat(file.get(), &status);
  return status;
}

bool same_file(const Fd& a, const Fd& b) {
  struct stat first {};
  struct stat second {};
  return fstat(a.get(), &first) == 0 && fstat(b.get(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

decltype(Header::machine_boot) machine_boot() {
  decltype(Header::machine_boot) id{};
  std::ifstream("/proc/sys/kernel/random/boot_id").read(id.data(), id.size());
  return id;
}

// A node does not sync as it runs, and times count from boot. So one on a disk may come back from a
// reboot with values that were overwritten or removed. One in memory cannot have seen a reboot.
bool outlived_a_reboot(const Fd& file, const Header& header) {
  return is_on_a_disk(file) && header.machine_boot != machine_boot();
}

Result<> check_existing(const Fd& file, const Geometry& wanted, Header& header) {
  LH_TRY(read_header(file.get(), header));
  if (header.formatted == kWiped) {
    return fail(Errc::kInvalidArgument,
                "it was wiped; start again, and if it is still there, wipe it again first");
  }
  if (!header.ever_used()) return {};
  if (header.geometry.memory != wanted.memory || header.geometry.slots != wanted.slots) {
    return fail(Errc::kInvalidArgument,
                "it was made with --memory {} and --max-objects {}; use those, or wipe it",
                header.geometry.memory, header.geometry.slots * kShards);
  }
  if (outlived_a_reboot(file, header)) {
    return fail(Errc::kInvalidArgument,
                "it dates from before the machine last started, and may lack writes; wipe it");
  }
  return {};
}

// The mark comes first, so that a node which awaits the lock never runs on a file without a name.
Result<> discard(const Fd& file, const std::string& path) {
  constexpr off_t kMarkAt = offsetof(Header, formatted);
  uint32_t before = 0;
  std::ignore = pread(file.get(), &before, sizeof before, kMarkAt);
  std::ignore = pwrite(file.get(), &kWiped, sizeof kWiped, kMarkAt);
  if (unlink(path.c_str()) == 0) return {};
  Error failure{Errc::kInvalidArgument, errno_text()};
  std::ignore = pwrite(file.get(), &before, sizeof before, kMarkAt);
  return failure;
}

void free_pages(const Fd& file, uint64_t offset, uint64_t length) {
  fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(length));
}

// Reserving more memory than there is would end with the kernel killing this process, or another.
Result<> check_room(const Fd& file, uint64_t size) {
  struct stat status {};
  struct statfs system {};
  fstat(file.get(), &status);
  fstatfs(file.get(), &system);
  const uint64_t held = status.st_blocks * 512;
  if (const uint64_t available = system.f_bavail * system.f_bsize + held;
      system.f_blocks > 0 && available < size) {
    return fail(Errc::kFull,
                "it needs {}, and its file system has {} free; lower --memory, "
                "enlarge {}, or put --segment elsewhere",
                format_size(size), format_size(available), kDefaultFolder);
  }
  const MemoryRoom room = Limits().memory();
  if (system.f_type != TMPFS_MAGIC || size - std::min(size, held) <= room.bytes) return {};
  return fail(Errc::kFull, "it needs {}, and {} leaves {}; lower --memory", format_size(size),
              room.limit, format_size(room.bytes));
}

// A page lands on the socket of the thread that reserves it. Any thread serves any object, so pages
// should be spread as the allowed cores are, and not as the scheduler happens to place a few
// threads.
void keep_to_share_of_cores(size_t share, size_t shares) {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  const size_t count = CPU_COUNT(&cores);
  for (size_t core = 0, rank = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && rank++ * shares / count != share) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

// For every slot that has been written, which are those before the table's first hole.
uint64_t room_for_seals(const Fd& file, const Geometry& geometry, uint32_t shard) {
  const auto start = static_cast<off_t>(geometry.slots_offset(shard));
  const auto written = static_cast<uint64_t>(lseek(file.get(), start, SEEK_HOLE) - start);
  const uint64_t slots = std::clamp<uint64_t>(written / kSlotSize, 1, geometry.slots);
  return std::min(round_up(slots * kSealSize, kPageSize), geometry.slots * kSealSize);
}

std::string name_of(const std::string& path) {
  return path.empty() ? fmt::format("in {}", kDefaultFolder) : path;
}

Error refusal(const std::string& path, const Error& cause) {
  return restate(cause, "cannot use the segment {}: {}", name_of(path), cause.message);
}

}  // namespace

Result<std::unique_ptr<Segment>> Segment::open(const std::string& path, const Geometry& geometry,
                                               bool with_notes) {
  auto segment = std::make_unique<Segment>();
  segment->path_ = path;
  segment->geometry_ = geometry;
  // An unnamed segment needs a name for a moment, to be mounted.
  const std::string name =
      path.empty() ? fmt::format("{}/leasehold-{:016x}", kDefaultFolder, random_value<uint64_t>())
                   : path;
  segment->file_ =
      Fd(::open(name.c_str(), O_CREAT | O_RDWR | O_CLOEXEC | (path.empty() ? O_EXCL : 0), 0600));
  if (!segment->file_) return refusal(path, {Errc::kInvalidArgument, errno_text()});
  if (auto sealed = ReadOnlyFile::open(name); sealed && same_file(sealed->file, segment->file_))
    segment->sealed_ = std::move(sealed);
  if (path.empty()) unlink(name.c_str());
  if (const Result<> attached = segment->attach(with_notes); !attached.ok()) {
    return refusal(path, attached.error());
  }
  segment->reserve_typical_tables();
  segment->come_alive();
  if (is_on_a_disk(segment->file_)) {
    segment->witness_.open(segment->file_, segment->header());
    segment->write_back_.watch();
  }
  return segment;
}

Result<> Segment::attach(bool with_notes) {
  const Result<struct stat> status = own_file(file_);
  LH_TRY(status);
  Header header{};
  if (status->st_size > 0) LH_TRY(check_existing(file_, geometry_, header));
  if (header.ever_used()) {
    geometry_ = header.geometry;  // The size of the heaps differs between releases.
    write_back_.open(geometry_, Witness::has_seen_all(file_, header));
    fchmod(file_.get(), 0600);
    LH_TRY(reserve_fixed_parts());
    return header.format == kFormat ? Result<>() : migrate(with_notes);
  }
  Result<> formatted = format();
  if (!formatted.ok() && !path_.empty()) (void)discard(file_, path_);
  return formatted;
}

Result<> Segment::set_length() {
  const uint64_t size = geometry_.total();
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < size) {
    return fail(Errc::kFull, "it is a file of {}, and the limit on a file's size (ulimit -f) is {}",
                format_size(size), format_size(limit.rlim_cur));
  }
  if (ftruncate(file_.get(), static_cast<off_t>(size)) != 0)
    return Error{Errc::kFull, errno_text()};
  return {};
}

// Each step may be made again, and the last is one store.
Result<> Segment::migrate(bool with_notes) {
  Header& header = *at<Header>(0);
  LH_TRY(set_length());
  if (!reserve_seals() || (with_notes && !reserve_notes(0))) {
    std::ignore = ftruncate(file_.get(), static_cast<off_t>(geometry_.total(header.format)));
    uint64_t needed = with_notes ? 2 * kNotesStep : 0;
    for (uint32_t shard = 0; shard < kShards; ++shard)
      needed += room_for_seals(file_, geometry_, shard);
    return fail(Errc::kFull,
                "an upgrade needs {} free in its file system. It is unchanged, so free that much, "
                "enlarge the file system, or start the earlier release again",
                format_size(round_up(needed, kMiB)));
  }
  if (header.format == 1) header.boots_in_format_1 = header.boots;
  std::atomic_ref(header.format).store(kFormat);
  return {};
}

bool Segment::reserve_seals() {
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    if (!allocate(geometry_.seals_offset(shard), room_for_seals(file_, geometry_, shard)))
      return false;
  }
  return true;
}

Result<> Segment::format() {
  Header header{.magic = kMagic,
                .format = kFormat,
                .geometry = geometry_,
                .node_id = random_value<uint64_t>(),
                .machine_boot = machine_boot(),
                .edition = 1};
  header.check = header_check(header);
  if (fchmod(file_.get(), 0600) != 0 || ftruncate(file_.get(), 0) != 0 ||
      pwrite(file_.get(), &header, sizeof header, 0) != sizeof header) {
    return Error{Errc::kFull, errno_text()};
  }
  LH_TRY(set_length());
  LH_TRY(reserve_fixed_parts());
  if (is_on_a_disk(file_)) write_back_.mark_in_use();
  at<Header>(0)->formatted = 1;
  return {};
}

Result<> Segment::reserve_fixed_parts() {
  const uint64_t size = geometry_.arena_end();
  LH_TRY(check_room(file_, size));
  mapping_ = map_segment(file_.get(), geometry_.total(), PROT_READ | PROT_WRITE);
  if (!mapping_) {
    return fail(Errc::kFull, "cannot map its {}: {}; is address space limited (ulimit -v)?",
                format_size(geometry_.total()), errno_text());
  }

  std::atomic<uint64_t> next{0};
  std::atomic<bool> failed{false};
  std::atomic<uint64_t> refused{0};
  std::vector<std::jthread> threads(
      std::min<uint64_t>(Limits().cores(), divide_up(size, 256 * kMiB)));
  const auto work = [&](size_t thread) {
    if (threads.size() > 1) keep_to_share_of_cores(thread, threads.size());
    for (uint64_t offset = 0; !failed && (offset = next.fetch_add(kArenaStep)) < size;) {
      if (!reserve_huge(offset, std::min(kArenaStep, size - offset), &refused)) failed = true;
    }
  };
  for (size_t i = 0; i < threads.size(); ++i) threads[i] = std::jthread(work, i);
  for (std::jthread& thread : threads) thread.join();
  if (failed)
    return fail(Errc::kFull, "its file system filled up while {} was being reserved",
                format_size(size));
  if (refused >= kWorthHugePages) {
    spdlog::warn(
        "up to {} of the segment has no huge pages, so each local client may need {} of page "
        "tables; they take Linux 6.1, unfragmented memory, and transparent_hugepage/shmem_enabled "
        "other than deny",
        format_size(refused), format_size(refused / kPageSize * sizeof(uint64_t)));
  }
  return {};
}

// As much of the tables as objects of a typical size will use, so that those fit even if something
// else fills the file system. They can do without.
void Segment::reserve_typical_tables() {
  const uint64_t slot_bytes = geometry_.slots * kSlotSize;
  const uint64_t typical =
      std::min(geometry_.memory / kTypicalObject / kShards * kSlotSize, slot_bytes);
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    for (uint64_t at = 0; at + kHugePage / 4 <= typical && at + kHugePage <= slot_bytes;
         at += kHugePage) {
      reserve_huge(geometry_.slots_offset(shard) + at, kHugePage);
      reserve_huge(geometry_.heap_offset(shard) + at, kHugePage);
    }
    const uint64_t length = round_up(typical + 1, kTableStep);
    allocate(geometry_.slots_offset(shard), std::min(length, slot_bytes));
    allocate(geometry_.seals_offset(shard), std::min(length, slot_bytes) / kSlotSize * kSealSize);
    allocate(geometry_.heap_offset(shard), std::min(length, geometry_.heap_bytes));
  }
}

// Huge pages make the first write six times faster, and spare every reader its page faults and most
// of its page tables. Where the kernel has none to give, the small pages are reserved all the same.
bool Segment::reserve_huge(uint64_t offset, uint64_t length, std::atomic<uint64_t>* refused) {
  uint64_t seeded = 0;  // The kernel collapses only what has a page already.
  while (seeded < length && allocate(offset + seeded, kPageSize)) seeded += kHugePage;
  if (madvise(base() + offset, std::min(seeded, length), kMadviseCollapse) != 0 &&
      refused != nullptr)
    *refused += length;
  if (!allocate(offset, length)) return false;
  madvise(base() + offset, length, MADV_POPULATE_WRITE);
  return true;
}

// A robust mutex belongs to a thread, so one thread does nothing but hold it.
void Segment::come_alive() {
  Header& header = *at<Header>(0);
  ++header.boots;
  header.incarnation = random_value<uint64_t>();
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&header.liveness, &attributes);

  std::promise<void> holding;
  const std::future<void> held = holding.get_future();
  liveness_holder_ =
      std::thread([&header, holding = std::move(holding), stop = stopping_.get_future()]() mutable {
        pthread_mutex_lock(&header.liveness);
        holding.set_value();
        stop.wait();
        pthread_mutex_unlock(&header.liveness);
      });
  held.wait();
}

Segment::~Segment() {
  if (!liveness_holder_.joinable()) return;
  stopping_.set_value();
  liveness_holder_.join();
  write_back_.close();
  if (!write_back_.is_in_doubt()) Witness::remove(file_);
}

void Segment::free_all_but(std::vector<Extent> kept) {
  std::ranges::sort(kept, {}, &Extent::offset);
  kept.push_back({geometry_.total(), 0});
  uint64_t start = kStateOffset;
  for (const Extent& extent : kept) {
    if (const uint64_t end = extent.offset / kPageSize * kPageSize; end > start)
      free_pages(file_, start, end - start);
    start = std::max(start, round_up(extent.offset + extent.length, kPageSize));
  }
}

bool Segment::reserve(uint64_t offset, uint64_t length) {
  const bool allocated = allocate(offset, length);
  out_of_space_ = !allocated;
  if (allocated) return true;
  if (const Time now = boot_time(); now >= next_complaint_.load()) {
    next_complaint_ = now + 10s;
    spdlog::error(
        "the file system of the segment {} is full, so the table of objects cannot grow; free "
        "space there, or enlarge it",
        name_of(path_));
  }
  return false;
}

bool Segment::allocate(uint64_t offset, uint64_t length) {
  int result = 0;
  do {
    result = posix_fallocate(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(length));
  } while (result == EINTR);
  return result == 0;
}

Result<std::string> Segment::notes() const {
  const NotesEntry entry = header().notes;
  std::string notes(std::min<uint64_t>(entry.size, kNotesRoom), '\0');
  const auto offset = static_cast<off_t>(geometry_.notes_offset(entry.place));
  if (std::cmp_not_equal(pread(file_.get(), notes.data(), notes.size(), offset), +entry.size) ||
      crc32c(as_bytes(notes)) != entry.check) {
    return refusal(path_, {Errc::kInvalidArgument,
                           "it is damaged: its copy of the cluster's map fails its check"});
  }
  return notes;
}

// Room is taken ahead, so that a file system which fills up later does not keep the node from
// following its cluster.
bool Segment::reserve_notes(uint64_t size) {
  const uint64_t room = std::min(round_up(2 * size + 1, kNotesStep), kLargestNotes);
  if (room > notes_room_ && allocate(geometry_.notes_offset(0), room) &&
      allocate(geometry_.notes_offset(1), room))
    notes_room_ = room;
  return room <= notes_room_;
}

Result<> Segment::replace_notes(std::string_view notes) {
  Header& header = *at<Header>(0);
  const NotesEntry entry{.size = static_cast<uint32_t>(notes.size()),
                         .place = header.notes.load().place == 0 ? 1U : 0U,
                         .check = crc32c(as_bytes(notes))};
  if (notes.size() > kLargestNotes)
    return refusal(path_, {Errc::kFull, "the cluster's map is too large for it"});
  reserve_notes(notes.size());
  const auto offset = static_cast<off_t>(geometry_.notes_offset(entry.place));
  if (pwrite(file_.get(), notes.data(), notes.size(), offset) != std::ssize(notes))
    return refusal(path_, {Errc::kFull, "its file system has no room for the cluster's map"});
  header.notes = entry;
  return {};
}

bool Segment::is_at_its_path() const {
  return same_file(file_, Fd(::open(path_.c_str(), O_PATH | O_CLOEXEC)));
}

Result<Fd> Segment::open_read_only() const {
  const Fd& source = sealed_ ? sealed_->file : file_;
  Fd file(::open(fmt::format("/proc/self/fd/{}", source.get()).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail(Errc::kUnavailable, "cannot reopen the segment: {}", errno_text());
  return file;
}

Result<> Segment::wipe(const std::string& path) {
  const Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  const Result<struct stat> status = own_file(file, /*of_any_user=*/geteuid() == 0);
  if (!status.ok()) return refusal(path, status.error());
  std::array<char, 8> magic{};
  if (pread(file.get(), &magic, sizeof magic, 0) < 0 || magic != kMagic) {
    return refusal(path, {Errc::kInvalidArgument, "it is not a Leasehold segment"});
  }
  if (const Result<> gone = discard(file, path); !gone.ok()) return refusal(path, gone.error());
  Witness::remove(file);
  free_pages(file, kStateOffset, status->st_size);
  return {};
}

}  // namespace leasehold::segment
