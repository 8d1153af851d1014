#include "cli/output.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/units.h"
#include "cli/failure.h"
#include "cli/signals.h"

namespace leasehold::cli {
namespace {

constexpr const char* kStandardOutput = "standard output";

void write_all(int fd, Bytes bytes, std::string_view name) {
  while (!bytes.empty()) {
    const ssize_t count = write(fd, bytes.data(), bytes.size());
    if (count < 0) quit_with_errno("write", name);
    bytes = bytes.subspan(count);
    if (!bytes.empty()) quit_if_stop_requested();
  }
}

// Pipes, sockets and terminals have nothing to flush.
void sync(const Fd& file, std::string_view name) {
  if (fsync(file.get()) != 0 && errno != EINVAL) quit_with_errno("write", name);
}

// A path such as /dev/stdout or /dev/fd/3 names a file that is open already, perhaps to append.
// Gives that descriptor, or -1.
int descriptor_of(const std::filesystem::path& path, const struct stat& file) {
  int named = -1;
  if (!absl::SimpleAtoi(path.filename().string(), &named)) named = -1;
  for (const int fd : {named, STDOUT_FILENO, STDERR_FILENO}) {
    struct stat open {};
    if (fstat(fd, &open) == 0 && open.st_dev == file.st_dev && open.st_ino == file.st_ino &&
        (fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDONLY)
      return fd;
  }
  return -1;
}

}  // namespace

Output::Output(const std::string& path) : path_(path) {
  struct stat old {};
  const bool exists = stat(path.c_str(), &old) == 0;
  int inherited = exists ? descriptor_of(path, old) : -1;
  if (path == "-" || path == "/dev/stdout") inherited = STDOUT_FILENO;
  if (inherited >= 0) {
    is_standard_ = inherited == STDOUT_FILENO;
    if (is_standard_) path_ = kStandardOutput;
    file_ = Fd(dup(inherited_ = inherited));
  } else if (exists && !S_ISREG(old.st_mode)) {
    file_ = Fd(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  } else {
    if (exists && access(path.c_str(), W_OK) != 0) quit_with_errno("write", path_);
    path_ = std::filesystem::weakly_canonical(path);
    file_ = Fd(dup(partial_.emplace(path_).file().get()));
    if (file_ && exists) fchmod(file_.get(), old.st_mode & ACCESSPERMS);
  }
  if (!file_) quit_with_errno("write", path_);
  fcntl(file_.get(), F_SETPIPE_SZ, kMiB);
}

void Output::write(Bytes bytes) {
  write_all(file_.get(), bytes, path_);
  written_ += std::ssize(bytes);
}

bool Output::takes_at_once(uint64_t size) const {
  pollfd ready{file_.get(), POLLOUT, 0};
  if (poll(&ready, 1, 0) != 1 || ready.revents != POLLOUT) return false;
  if (isatty(file_.get()) != 0) return true;
  int queued = 0;
  const int capacity = fcntl(file_.get(), F_GETPIPE_SZ);
  return capacity > 0 && ioctl(file_.get(), FIONREAD, &queued) == 0 &&
         std::cmp_less_equal(size, capacity - queued);
}

// Others may be writing to a file that was opened to append.
bool Output::take_back() {
  if (written_ == 0) return true;
  struct stat file {};
  if (fstat(file_.get(), &file) != 0 || !S_ISREG(file.st_mode) ||
      (fcntl(file_.get(), F_GETFL) & O_APPEND) != 0 ||
      lseek(file_.get(), 0, SEEK_CUR) != file.st_size)
    return false;
  const off_t start = file.st_size - std::exchange(written_, 0);
  return ftruncate(file_.get(), start) == 0 && lseek(file_.get(), start, SEEK_SET) == start;
}

void Output::flush() { sync(file_, path_); }

void Output::secure() {
  if (partial_) partial_->secure();
}

void Output::commit(bool only_copy) {
  flush();
  if (!partial_) return;
  partial_->replace_target(only_copy);
  const std::filesystem::path folder = std::filesystem::absolute(path_).parent_path();
  if (const Fd readable{open(folder.c_str(), O_RDONLY | O_CLOEXEC)}) sync(readable, path_);
}

// An inherited descriptor stays taken, or the next socket would get its number.
void Output::close() {
  file_ = Fd(open("/dev/null", O_WRONLY | O_CLOEXEC));
  if (inherited_ >= 0 && inherited_ != STDERR_FILENO) dup2(file_.get(), inherited_);
}

void print(std::string_view text) { write_all(STDOUT_FILENO, as_bytes(text), kStandardOutput); }

}  // namespace leasehold::cli
