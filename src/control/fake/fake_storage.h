// A segment's notes, for simulations.
#pragma once

#include "control/recovery/storage.h"

namespace leasehold::control {

inline Storage storage_in(std::string& notes) {
  return {.found = notes, .save = [&notes](std::string_view bytes) {
            notes = bytes;
            return Result<>();
          }};
}

}  // namespace leasehold::control
