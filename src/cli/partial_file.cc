#include "cli/partial_file.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/host.h"
#include "base/key.h"
#include "base/random.h"
#include "cli/failure.h"

namespace leasehold::cli {
namespace {

namespace fs = std::filesystem;

std::string path_by_descriptor(const Fd& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

// A shared folder's locks may hold only within one machine, or one mount.
std::string start_of_own_names(const fs::path& folder) {
  struct stat status {};
  stat(folder.c_str(), &status);
  return fmt::format(".leasehold-{:x}-", hash_bytes(boot_id(), status.st_dev));
}

bool is_mount_point(const fs::path& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

void remove_abandoned_parts(const fs::path& folder) {
  const std::string pattern = start_of_own_names(folder) + "+([0-9a-f]).part";
  std::error_code error;
  for (fs::directory_iterator each(folder, error), end; each != end; each.increment(error)) {
    const fs::path& path = each->path();
    if (fnmatch(pattern.c_str(), path.filename().c_str(), FNM_EXTMATCH) != 0) continue;
    const Fd part(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (part && flock(part.get(), LOCK_EX | LOCK_NB) == 0) unlink(path.c_str());
  }
}

}  // namespace

PartialFile::PartialFile(const fs::path& target)
    : target_(fs::absolute(target)),
      file_(open(target_.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, DEFFILEMODE)) {
  if (is_mount_point(target_)) {
    quit(Exit::kLocal, "cannot replace {}: it is a mount point; redirect standard output to it",
         target_.string());
  }
  if (!file_ || access(path_by_descriptor(file_).c_str(), F_OK) != 0) create_with_name();
}

PartialFile::~PartialFile() {
  if (!name_.empty()) unlink(name_.c_str());
}

fs::path PartialFile::new_name(std::string_view extension) const {
  const fs::path folder = target_.parent_path();
  return folder /
         fmt::format("{}{:x}.{}", start_of_own_names(folder), random_value<uint64_t>(), extension);
}

bool PartialFile::link_as(const fs::path& name) const {
  return linkat(AT_FDCWD, path_by_descriptor(file_).c_str(), AT_FDCWD, name.c_str(),
                AT_SYMLINK_FOLLOW) == 0;
}

void PartialFile::secure() {
  const fs::path name = new_name("whole");
  if (name_.empty() ? !link_as(name) : rename(name_.c_str(), name.c_str()) != 0)
    quit_with_errno("write", target_.string());
  name_ = name;
}

// Another process may remove it before it is locked.
void PartialFile::create_with_name() {
  remove_abandoned_parts(target_.parent_path());
  do {
    name_ = new_name("part");
    file_ = Fd(open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE));
    if (!file_) quit_with_errno("write", target_.string());
    flock(file_.get(), LOCK_EX);
  } while (access(name_.c_str(), F_OK) != 0 && errno == ENOENT);
}

// A link cannot replace a file, so it needs a name of its own for a moment.
void PartialFile::replace_target(bool only_copy) {
  if (name_.empty()) {
    if (link_as(target_)) return;
    name_ = new_name("part");
    if (!link_as(name_)) quit_with_errno("write", target_.string());
  }
  if (rename(name_.c_str(), target_.c_str()) != 0) {
    if (only_copy) quit_with_errno("rename", std::exchange(name_, {}).string());
    quit_with_errno("write", target_.string());
  }
  name_.clear();
}

}  // namespace leasehold::cli
