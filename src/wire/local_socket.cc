#include "wire/local_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "base/error.h"
#include "base/host.h"
#include "wire/socket.h"

namespace leasehold::wire {
namespace {

uid_t user_at_other_end(const Fd& socket) {
  ucred peer{.uid = static_cast<uid_t>(-1)};
  socklen_t length = sizeof peer;
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
  return peer.uid;
}

Error elsewhere() { return {Errc::kInvalidArgument, "the node is on another host"}; }

Result<Fd> connect_by_file(const LocalSocket& wanted) {
  const auto apart = [](const std::string& cause) {
    return fail(Errc::kInvalidArgument, "the node is in another network namespace, and {}", cause);
  };
  if (wanted.folder.empty()) return apart("has no --socket-dir");
  const char* moved = getenv("LEASEHOLD_SOCKET_DIR");  // NOLINT(concurrency-mt-unsafe)
  const std::string folder = moved != nullptr && *moved != '\0' ? moved : wanted.folder;
  const Fd file(open(SocketFile::path(folder, wanted.name).c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) {
    return apart(fmt::format("its socket is not in {} ({}); mount its {} there", folder,
                             errno_text(), wanted.folder));
  }
  if (status.st_dev != wanted.device || status.st_ino != wanted.inode)
    return apart(fmt::format("the socket in {} is not its own", folder));
  Result<Fd> socket = connect_local(fmt::format("/proc/self/fd/{}", file.get()));
  // A full queue is worth another try, and a security module's refusal is not.
  if (socket.ok() || errno == EAGAIN) return socket;
  return apart(fmt::format("its socket in {} refuses: {}", folder, socket.error().message));
}

}  // namespace

LocalSocket LocalSocket::here(std::string name) {
  return {std::move(name), boot_id(), own_namespace("net"), own_namespace("user"), geteuid()};
}

void LocalSocket::add(const SocketFile& file) {
  struct stat status {};
  stat(SocketFile::path(file.folder(), name).c_str(), &status);
  folder = file.folder();
  device = status.st_dev;
  inode = status.st_ino;
}

Result<Fd> LocalSocket::connect() const {
  if (machine != boot_id()) return elsewhere();
  Result<Fd> socket =
      network == own_namespace("net") ? connect_local(name) : connect_by_file(*this);
  // Virtual machines that were cloned from one snapshot have one boot id, and one first namespace.
  if (!socket.ok() && socket.error().code == Errc::kInvalidArgument &&
      network == own_namespace("net"))
    return elsewhere();
  LH_TRY(socket);
  // User ids mean the same only within one namespace.
  if (const uid_t owner = user_at_other_end(*socket);
      owner != user && users == own_namespace("user")) {
    return fail(Errc::kUnauthorized, "the node runs as user {}, and user {} has bound its socket",
                user, owner);
  }
  return socket;
}

bool is_own_user(const Fd& socket) {
  const uid_t user = user_at_other_end(socket);
  return user == geteuid() || user == 0;
}

}  // namespace leasehold::wire
