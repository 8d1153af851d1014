# It uses src/control only for the DataPlane interface, which is a header.
leasehold_library(cluster USES leasehold_replication)
if(TARGET cluster_test)
  set_tests_properties(cluster PROPERTIES LABELS one-core)
endif()
