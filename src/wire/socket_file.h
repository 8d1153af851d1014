// A listening Unix socket in a folder, which containers can share though their networks are apart.
//
// It lies in a subfolder that its owner keeps locked. So the next owner of one in that folder can
// tell which were left by a crash, and removes them.
#pragma once

#include <memory>
#include <string>

#include "base/fd.h"
#include "leasehold/result.h"

namespace leasehold::wire {

class SocketFile {
 public:
  static Result<std::unique_ptr<SocketFile>> listen(const std::string& folder,
                                                    const std::string& name);
  ~SocketFile();

  const Fd& socket() const { return socket_; }
  const std::string& folder() const { return folder_; }
  static std::string path(const std::string& folder, const std::string& name) {
    return folder + "/" + name + ".d/socket";
  }

 private:
  std::string folder_;
  std::string subfolder_;
  Fd lock_;
  Fd socket_;
};

}  // namespace leasehold::wire
