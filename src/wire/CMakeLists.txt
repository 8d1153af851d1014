leasehold_library(wire USES leasehold_base absl::flat_hash_map OpenSSL::SSL)
