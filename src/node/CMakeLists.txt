leasehold_library(node USES leasehold_queue leasehold_client leasehold_control
                  nlohmann_json::nlohmann_json)
target_compile_definitions(leasehold_node PRIVATE LEASEHOLD_VERSION="${PROJECT_VERSION}")
