# It uses src/store only for the sizes of objects, which are in headers.
leasehold_library(save USES leasehold_weights)
