leasehold_library(store USES leasehold_lease leasehold_segment absl::btree)
