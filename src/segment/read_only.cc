#include "segment/read_only.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cerrno>
#include <filesystem>

namespace leasehold::segment {
namespace {

// These run in the child of a process with threads, so they make nothing but system calls.
bool open_as(const Fd& slot, const char* path) {
  const auto file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  return file >= 0 && syscall(SYS_dup3, file, slot.get(), O_CLOEXEC) >= 0 &&
         syscall(SYS_close, file) == 0;
}

bool mount_and_open(const char* folder, const char* path, const ReadOnlyFile& slots) {
  mount_attr read_only{.attr_set = MOUNT_ATTR_RDONLY};
  return mount(folder, folder, nullptr, MS_BIND | MS_REC, nullptr) == 0 &&
         mount_setattr(AT_FDCWD, folder, AT_RECURSIVE, &read_only, sizeof read_only) == 0 &&
         open_as(slots.file, path) && open_as(slots.mounts, "/proc/self/ns/mnt");
}

}  // namespace

// Only a process with namespaces of its own may mount. It shares this one's descriptors.
std::optional<ReadOnlyFile> ReadOnlyFile::open(const std::string& path) {
  std::error_code unknown;
  const std::filesystem::path whole = std::filesystem::canonical(path, unknown);
  const std::filesystem::path folder = whole.parent_path();
  ReadOnlyFile slots{Fd(::open("/", O_PATH | O_CLOEXEC)), Fd(::open("/", O_PATH | O_CLOEXEC))};
  const auto child = static_cast<pid_t>(
      syscall(SYS_clone, CLONE_NEWUSER | CLONE_NEWNS | CLONE_FILES, nullptr, nullptr, nullptr, 0));
  if (child == 0) syscall(SYS_exit, mount_and_open(folder.c_str(), whole.c_str(), slots) ? 0 : 1);
  int status = -1;
  while (child > 0 && waitpid(child, &status, __WCLONE) < 0 && errno == EINTR) {
  }
  return status == 0 ? std::optional(std::move(slots)) : std::nullopt;
}

}  // namespace leasehold::segment
