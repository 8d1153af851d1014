leasehold_library(queue USES leasehold_cluster)
