// The Unix socket through which a process hands out shared memory.
//
// Invariant: a client sends nothing to a local socket unless it is the one that an authenticated
// Welcome described. Any user can bind a free abstract name, and would see all that passes.
#pragma once

#include <string>

#include "base/fd.h"
#include "leasehold/result.h"
#include "wire/codec.h"
#include "wire/socket_file.h"

namespace leasehold::wire {

struct LocalSocket {
  std::string name;      // Abstract. It is taken for as long as its owner runs.
  std::string machine;   // The kernel's boot id.
  uint64_t network = 0;  // The inodes of its owner's network and user namespaces.
  uint64_t users = 0;
  uint32_t user = 0;
  std::string folder;   // Where it also has a SocketFile, if it has.
  uint64_t device = 0;  // These two identify that file, whatever its path is for the client.
  uint64_t inode = 0;
  LH_FIELDS(m.name, m.machine, m.network, m.users, m.user, m.folder, m.device, m.inode)

  // Describes a socket that this process binds.
  static LocalSocket here(std::string name);
  void add(const SocketFile& file);
  // kInvalidArgument says why it is out of reach, and kUnauthorized that it is an impostor's.
  Result<Fd> connect() const;
};

// Whether the other end of a Unix socket is this process's user, or root.
bool is_own_user(const Fd& socket);

}  // namespace leasehold::wire
