// Where a command's result goes. A regular file is replaced whole or not at all.
#pragma once

#include <optional>
#include <string>

#include "base/fd.h"
#include "cli/partial_file.h"
#include "leasehold/types.h"

namespace leasehold::cli {

class Output {
 public:
  // The path "-" is standard output.
  explicit Output(const std::string& path);
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;
  ~Output() = default;

  void write(Bytes bytes);
  void flush();   // A disk's failure shows here, before the caller uses up what it has written.
  void secure();  // The same for a file that cannot be named. See PartialFile::secure().
  // If the bytes are an `only_copy`, a failure leaves them in a file that its message names.
  void commit(bool only_copy = false);
  // Whether it is a terminal, or a pipe with a reader and with room for so much, so that a write is
  // as sure to succeed as it is to be read.
  bool takes_at_once(uint64_t size) const;
  bool take_back();  // All that has been written. False if that cannot be done.
  void close();      // So that a pipe's reader sees its end.
  bool is_standard() const { return is_standard_; }

 private:
  std::string path_;
  std::optional<PartialFile>
      partial_;  // Gets the bytes until commit(). None for a pipe or a device.
  Fd file_;
  int inherited_ = -1;  // The descriptor that `file_` is a duplicate of.
  bool is_standard_ = false;
  off_t written_ = 0;
};

// Writes to standard output, unbuffered.
void print(std::string_view text);

}  // namespace leasehold::cli
