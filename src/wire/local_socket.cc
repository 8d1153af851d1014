#include "wire/local_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <fstream>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::wire {
namespace {

const std::string& boot_id() {
  static const auto* const id = [] {
    auto* text = new std::string;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> *text;
    return text;
  }();
  return *id;
}

uint64_t own_namespace(std::string_view kind) {
  struct stat status {};
  stat(fmt::format("/proc/thread-self/ns/{}", kind).c_str(), &status);
  return status.st_ino;
}

uid_t user_at_other_end(const Fd& socket) {
  ucred peer{.uid = static_cast<uid_t>(-1)};
  socklen_t length = sizeof peer;
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length);
  return peer.uid;
}

}  // namespace

LocalSocket LocalSocket::here(std::string name) {
  return {std::move(name), boot_id(), own_namespace("net"), own_namespace("user"), geteuid()};
}

Result<Fd> LocalSocket::connect() const {
  const Error elsewhere{Errc::kInvalidArgument, "the node is on another host"};
  if (machine != boot_id()) return elsewhere;
  if (network != own_namespace("net"))
    return Error{Errc::kInvalidArgument, "the node is in another network namespace"};
  // Virtual machines that were cloned from one snapshot pass both checks.
  Result<Fd> socket = connect_local(name);
  if (!socket.ok())
    return socket.error().code == Errc::kInvalidArgument ? elsewhere : socket.error();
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
