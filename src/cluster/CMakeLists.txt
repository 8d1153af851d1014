# It uses src/control only for the DataPlane interface, which is a header.
leasehold_library(cluster USES leasehold_replication)
