// Every node reads every entry of the map's log, and a restart of all rewrites each partition about
// ten times. So entries are compressed in etcd. Those of earlier releases are not, and begin with
// an epoch, which is never Zstandard's magic number.
#pragma once

#include <string>
#include <string_view>

namespace leasehold::control {

std::string compress_entry(std::string_view entry);
// Empty if it is damaged.
std::string expand_entry(std::string_view stored);

}  // namespace leasehold::control
