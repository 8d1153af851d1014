#include "cli/input.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "base/units.h"
#include "cli/failure.h"
#include "cli/signals.h"

namespace leasehold::cli {
namespace {

// Smaller files are read. That includes those of /proc and /sys, whose sizes mean nothing.
constexpr int64_t kMapFrom = kMiB;
constexpr size_t kFirstCapacity = kMiB;

// The put is not committed yet when its source faults, so ending here stores nothing.
void report_lost_pages(int /*signal*/) {
  constexpr std::string_view kMessage = "leasehold: the input shrank or failed while being read\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(static_cast<int>(Exit::kLocal));
}

}  // namespace

Input::Input(const std::string& path, const Watcher& watcher)
    : name_(path == "-" ? "standard input" : path) {
  const Fd file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) quit_with_errno("open", name_);
  if (S_ISREG(status.st_mode) && status.st_size >= kMapFrom &&
      map_file(file.get(), status.st_size)) {
    watcher(bytes_.size());
  } else {
    read_stream(file.get(), watcher);
  }
}

// Some file systems, such as FUSE with direct I/O, can only be read.
bool Input::map_file(int fd, uint64_t size) {
  // Standard input may have been read in part already.
  const auto start = std::min<uint64_t>(lseek(fd, 0, SEEK_CUR), size);
  memory_ = map_memory(size, PROT_READ, MAP_SHARED, fd);
  if (!memory_) return false;
  madvise(memory_.get(), size, MADV_SEQUENTIAL);
  std::signal(SIGBUS, report_lost_pages);
  bytes_ = {memory_.get() + start, size - start};
  return true;
}

void Input::read_stream(int fd, const Watcher& watcher) {
  fcntl(fd, F_SETPIPE_SZ, kMiB);
  memory_ = map_memory(kFirstCapacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (!memory_) quit_with_errno("hold", name_);
  size_t& capacity = memory_.get_deleter().size;
  size_t size = 0;
  while (true) {
    const ssize_t count = read(fd, memory_.get() + size, capacity - size);
    if (count < 0) quit_with_errno("read", name_);
    quit_if_stop_requested();  // Ctrl-C also ends the writer, which looks like the end of input.
    if (count == 0) break;
    size += count;
    watcher(size);
    if (size < capacity) continue;
    const size_t larger = capacity + std::min(capacity, kGiB);
    void* moved = mremap(memory_.get(), capacity, larger, MREMAP_MAYMOVE);
    if (moved == MAP_FAILED) quit_with_errno("hold", name_);
    std::ignore = memory_.release();
    memory_.reset(static_cast<std::byte*>(moved));
    capacity = larger;
    madvise(moved, capacity, MADV_HUGEPAGE);
  }
  bytes_ = {memory_.get(), size};
}

}  // namespace leasehold::cli
