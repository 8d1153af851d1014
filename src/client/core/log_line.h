// What a client has to say, and no call to say it to.
#pragma once

#include <string_view>

namespace leasehold::client {

// To standard error. One fault can cause thousands, so a process writes only a few in a second.
void log_line(std::string_view text);

}  // namespace leasehold::client
