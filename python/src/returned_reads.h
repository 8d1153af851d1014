// The reads of a batch that raised. They were given back, since an exception may be kept for longer
// than a lease lasts. If its values are taken after all, they are made again, and counted.
#pragma once

#include <nanobind/nanobind.h>

#include <optional>
#include <string>
#include <vector>

#include "leasehold/client.h"

namespace leasehold::python {

class ReturnedReads {
 public:
  // `place` is that of the value among the batch's results.
  void add(const Client& client, size_t place, std::string_view key, Version version);

  // Invariant: no value stays in `results` that another reader has had, or may yet be given. It
  // gives way to None, or to the error that kept its read from counting.
  void count(const nanobind::list& results);
  std::vector<size_t> places() const;  // Of the values that have yet to count.

 private:
  struct Read {
    size_t place;
    std::string key;
    Version version;
  };

  std::optional<Client> client_;
  std::vector<Read> reads_;
};

void bind_returned_reads(nanobind::module_& module);

}  // namespace leasehold::python
