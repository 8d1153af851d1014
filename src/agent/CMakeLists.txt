leasehold_library(agent USES leasehold_rpc)
