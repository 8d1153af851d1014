#include "save/folder.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/error.h"
#include "base/random.h"
#include "client/core/call.h"

namespace leasehold::save {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraftName = "leasehold.save.partial";
constexpr std::string_view kReplacedName = "leasehold.save.replaced";
constexpr std::string_view kNoteName = "leasehold.save.loaded";
constexpr size_t kLongestNote = kMiB;
constexpr int kTriesForTheFolder = 4;

std::string unique_name(std::string_view start) {
  return fmt::format("{}.{:016x}", start, random_value<uint64_t>());
}

Result<> make_folders(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  if (errno != ENOENT) return cannot("make", path);
  LH_TRY(make_folders(path.parent_path()));
  if (mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) return cannot("make", path);
  const Fd parent(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!parent || fsync(parent.get()) != 0) return cannot("sync", path);
  return {};
}

}  // namespace

Error cannot(std::string_view verb, const fs::path& path, int cause) {
  const Errc code = cause == ENOSPC || cause == EDQUOT || cause == EFBIG ? Errc::kFull
                    : cause == EIO || cause == ESTALE || cause == EMFILE ? Errc::kUnavailable
                                                                         : Errc::kInvalidArgument;
  return fail(code, "cannot {} '{}': {}", verb, printable(path.native()), errno_text(cause));
}

void lock_for_reading(const Fd& file) {
  struct flock whole {};
  whole.l_type = F_RDLCK;
  fcntl(file.get(), F_OFD_SETLK, &whole);
}

void leave_note(const fs::path& folder, uint64_t number, std::string_view text) {
  const fs::path path = folder / fmt::format("{}.{:016x}", kNoteName, number);
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return;
  if (write(file.get(), text.data(), text.size()) != std::ssize(text) || fsync(file.get()) != 0)
    unlink(path.c_str());
}

Folder::~Folder() {
  if (owner_ == getpid()) {
    drop_draft();
  } else {
    std::ignore = lock_holder_.release();  // A child does not have that mapping.
  }
}

void Folder::drop_draft() {
  lock_holder_.reset();
  lock_ = {};
  if (!draft_.empty()) unlinkat(fd_.get(), std::exchange(draft_, {}).c_str(), 0);
}

Result<> Folder::open() {
  std::error_code error;
  const fs::path given = std::exchange(path_, fs::absolute(path_, error));
  if (error) return cannot("make", given, error.value());
  LH_TRY(make_folders(path_));
  fd_ = Fd(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd_) return cannot("open", path_);
  return {};
}

// A forked child would keep the lock of a descriptor. So only a mapping, which it does not inherit,
// keeps the locked file open.
Result<Fd> Folder::create_locked() {
  const std::string name = unique_name(kDraftName);
  Fd file(openat(fd_.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return cannot("create a file in", path_);
  draft_ = name;
  lock_ = Fd(openat(fd_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock_ && errno != ENOENT) return cannot("lock a file in", path_);
  lock_for_reading(lock_);
  lock_holder_ = map_memory(kPageSize, PROT_NONE, MAP_PRIVATE, lock_.get());
  if (lock_holder_ && madvise(lock_holder_.get(), kPageSize, MADV_DONTFORK) == 0) lock_ = {};
  return file;
}

// Another user's file cannot be tested, and is left to that user.
Result<bool> Folder::remove_unless_locked(const std::string& name) const {
  Fd file(openat(fd_.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file && (errno == ENOENT || errno == EACCES || errno == ELOOP)) return true;
  if (!file) return cannot("open a file in", path_);
  struct flock whole {};
  whole.l_type = F_WRLCK;
  if (fcntl(file.get(), F_OFD_GETLK, &whole) == 0 && whole.l_type != F_UNLCK) return false;
  file = {};
  unlinkat(fd_.get(), name.c_str(), 0);
  return true;
}

Result<std::vector<std::string>> Folder::names() const {
  dirent** listed = nullptr;
  const int count = scandirat(fd_.get(), ".", &listed, nullptr, nullptr);
  if (count < 0) return cannot("list", path_);
  std::vector<std::string> names;
  for (dirent* each : std::span(listed, count)) {
    names.emplace_back(each->d_name);
    free(each);
  }
  free(static_cast<void*>(listed));
  return names;
}

Result<std::vector<std::string>> Folder::notes() const {
  const Result<std::vector<std::string>> all = names();
  LH_TRY(all);
  std::vector<std::string> texts;
  std::string buffer(kLongestNote, '\0');
  for (const std::string& name : *all) {
    if (!name.starts_with(kNoteName)) continue;
    const Fd file(openat(fd_.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (!file && (errno == ENOENT || errno == EACCES || errno == ELOOP)) continue;
    const ssize_t size = file ? read(file.get(), buffer.data(), buffer.size()) : -1;
    if (size < 0) return cannot("read a file in", path_);
    texts.push_back(buffer.substr(0, size));
  }
  return texts;
}

Result<bool> Folder::sweep() const {
  const Result<std::vector<std::string>> all = names();
  LH_TRY(all);
  bool is_busy = std::ranges::count(*all, draft_) == 0;  // It was swept before it had its lock.
  for (const std::string& name : *all) {
    const bool is_draft = name.starts_with(kDraftName);
    if (name == draft_ || !(is_draft || name.starts_with(kReplacedName))) continue;
    const Result<bool> removed = remove_unless_locked(name);
    LH_TRY(removed);
    is_busy |= is_draft && !*removed;
  }
  return is_busy;
}

// Savers that begin together see each other, so each steps back for a time of its own.
Result<Fd> Folder::create_draft() {
  LH_TRY(open());
  for (int tried = 0; tried < kTriesForTheFolder; ++tried) {
    Result<Fd> file = create_locked();
    LH_TRY(file);
    const Result<bool> is_busy = sweep();
    LH_TRY(is_busy);
    if (!*is_busy) return file;
    drop_draft();
    rpc::sleep(random_value<uint8_t>() * 100us);
  }
  return fail(Errc::kInvalidArgument, "another save is writing to '{}'", printable(path_.native()));
}

Result<Fd> Folder::open_last_save() const {
  Fd file(openat(fd_.get(), kFileName, O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file && errno != ENOENT) return cannot("open the save in", path_);
  return file;
}

// NFS frees a file with its last name, though another host has it open. So the last save keeps a
// name while a load reads it.
Result<> Folder::publish_draft() {
  const std::string replaced = unique_name(kReplacedName);
  const bool is_linked = linkat(fd_.get(), kFileName, fd_.get(), replaced.c_str(), 0) == 0;
  const int cause = renameat(fd_.get(), draft_.c_str(), fd_.get(), kFileName) == 0 ? 0 : errno;
  if (is_linked) std::ignore = remove_unless_locked(replaced);
  if (cause != 0) return cannot("replace the save in", path_, cause);
  draft_.clear();
  if (fsync(fd_.get()) != 0) return cannot("sync", path_);
  const Result<std::vector<std::string>> all = names();
  if (!all.ok()) return {};  // The next save removes the notes.
  for (const std::string& name : *all) {
    if (name.starts_with(kNoteName)) unlinkat(fd_.get(), name.c_str(), 0);
  }
  return {};
}

}  // namespace leasehold::save
