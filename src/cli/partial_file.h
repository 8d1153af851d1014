// A file that takes the place of `target` once it is whole.
//
// Invariant: a process that is killed leaves nothing for long. The file has no name until it is
// whole. Where the file system cannot do that, it has a hidden name and a lock, and the next such
// file of that machine and folder removes each that nobody has locked. Only a secured one stays.
#pragma once

#include <filesystem>

#include "base/fd.h"

namespace leasehold::cli {

class PartialFile {
 public:
  explicit PartialFile(const std::filesystem::path& target);
  PartialFile(const PartialFile&) = delete;
  PartialFile& operator=(const PartialFile&) = delete;
  ~PartialFile();

  const Fd& file() const { return file_; }
  // For a whole file that is about to be the only copy. It gets a hidden name that nothing removes.
  void secure();
  void replace_target(bool only_copy = false);  // See Output::commit.

 private:
  void create_with_name();
  std::filesystem::path new_name(std::string_view extension) const;
  bool link_as(const std::filesystem::path& name) const;

  std::filesystem::path target_;
  std::filesystem::path name_;  // Empty while it has none, and once it is the target.
  Fd file_;
};

}  // namespace leasehold::cli
