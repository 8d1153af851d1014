#include "wire/socket_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::wire {
namespace {

constexpr const char* kSocket = "socket";

// Empty if it is another user's, or in use.
Fd lock(const std::string& subfolder, int wait = LOCK_NB) {
  Fd opened(open(subfolder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool own = fstat(opened.get(), &status) == 0 && status.st_uid == geteuid();
  return own && flock(opened.get(), LOCK_EX | wait) == 0 ? std::move(opened) : Fd();
}

// One with no socket yet may belong to a process that is about to lock it.
void remove_abandoned(const std::string& folder) {
  std::error_code failed;
  for (std::filesystem::directory_iterator each(folder, failed), end; each != end;
       each.increment(failed)) {
    const std::filesystem::path& path = each->path();
    if (!path.filename().string().starts_with("leasehold-") || path.extension() != ".d") continue;
    const Fd locked = lock(path);
    struct stat status {};
    if (locked && fstatat(locked.get(), kSocket, &status, AT_SYMLINK_NOFOLLOW) == 0 &&
        S_ISSOCK(status.st_mode) && unlinkat(locked.get(), kSocket, 0) == 0)
      rmdir(path.c_str());
  }
}

}  // namespace

// Anyone may connect, as to an abstract socket. The handshake decides who gets in.
Result<std::unique_ptr<SocketFile>> SocketFile::listen(const std::string& folder,
                                                       const std::string& name) {
  const auto refusal = [&](const std::string& cause) {
    return fail(Errc::kInvalidArgument, "cannot make a socket in {}: {}", folder, cause);
  };
  std::error_code failed;
  auto file = std::make_unique<SocketFile>();
  file->folder_ = std::filesystem::canonical(folder, failed);
  if (failed) return refusal(failed.message());
  remove_abandoned(file->folder_);
  file->subfolder_ = std::filesystem::path(path(file->folder_, name)).parent_path();
  if (mkdir(file->subfolder_.c_str(), 0700) != 0) return refusal(errno_text());
  file->lock_ = lock(file->subfolder_, 0);
  if (!file->lock_) return refusal(errno_text());
  // A socket's path has 107 bytes at most.
  Result<Fd> socket = bind_local(fmt::format("/proc/self/fd/{}/{}", file->lock_.get(), kSocket));
  if (!socket.ok()) return refusal(socket.error().message);
  file->socket_ = *std::move(socket);
  if (::listen(file->socket_.get(), SOMAXCONN) != 0 ||
      fchmodat(file->lock_.get(), kSocket, 0666, 0) != 0 || fchmod(file->lock_.get(), 0711) != 0)
    return refusal(errno_text());
  return file;
}

SocketFile::~SocketFile() {
  if (!lock_) return;
  unlinkat(lock_.get(), kSocket, 0);
  rmdir(subfolder_.c_str());
}

}  // namespace leasehold::wire
