// The folder of a save, which stays the same one whatever happens to its path.
//
// Invariant: a saver writes only to a file that it has itself created, under a name of its own. So
// locks only tell a live saver's file from remains, and no save depends on them.
#pragma once

#include <filesystem>
#include <vector>

#include "base/fd.h"
#include "leasehold/result.h"

namespace leasehold::save {

inline constexpr const char* kFileName = "leasehold.save";

Error cannot(std::string_view verb, const std::filesystem::path& path, int cause = errno);
// Keeps a saver on another host from freeing the file while it is open here.
void lock_for_reading(const Fd& file);
// It lasts until the save is replaced. A note that has that number already stays as it is.
void leave_note(const std::filesystem::path& folder, uint64_t number, std::string_view text);

class Folder {
 public:
  explicit Folder(std::filesystem::path path) : path_(std::move(path)) {}
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder();  // Removes a draft that is not published.

  // Makes it if need be, and gives a new file in it, unless another saver has one.
  Result<Fd> create_draft();
  Result<Fd> open_last_save() const;               // A closed one if there is none.
  Result<std::vector<std::string>> notes() const;  // Those that this user can read.
  Result<> publish_draft();
  const std::filesystem::path& path() const { return path_; }

 private:
  Result<> open();
  Result<Fd> create_locked();
  void drop_draft();
  Result<bool> remove_unless_locked(const std::string& name) const;
  Result<std::vector<std::string>> names() const;
  // Says whether another saver is at work.
  Result<bool> sweep() const;

  std::filesystem::path path_;
  Fd fd_;
  std::string draft_;  // Its name, while there is one.
  Fd lock_;
  Mapping lock_holder_;
  pid_t owner_ = getpid();
};

}  // namespace leasehold::save
