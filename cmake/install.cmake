# What `cmake --install` gives: the command, and one shared library for find_package(leasehold).
# The library exports only what include/leasehold declares, and its users need no other headers.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(exports ${PROJECT_BINARY_DIR}/exports.map)
file(CONFIGURE OUTPUT ${exports} CONTENT [[{
  global: extern "C++" { leasehold::Client::*; leasehold::Lease::*; leasehold::View::*;
                         leasehold::Queue::*; leasehold::Batch::*; leasehold::Share::*;
                         leasehold::TakenItem::*; leasehold::weights::Baseline::*;
                         leasehold::weights::Draft::*; leasehold::weights::Writer::*;
                         leasehold::weights::Snapshot::*; leasehold::weights::publish*;
                         leasehold::weights::remove*; leasehold::weights::this_host*; };
  local: *;
};]])

add_library(leasehold_shared SHARED $<TARGET_OBJECTS:leasehold_client>
            $<TARGET_OBJECTS:leasehold_weights> $<TARGET_OBJECTS:leasehold_save>)
target_link_libraries(leasehold_shared PRIVATE leasehold_save)
target_link_options(leasehold_shared PRIVATE LINKER:--version-script=${exports},--as-needed)
target_compile_features(leasehold_shared INTERFACE cxx_std_20)
set_target_properties(leasehold_shared PROPERTIES
  OUTPUT_NAME leasehold EXPORT_NAME leasehold LINKER_LANGUAGE CXX
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(package ${CMAKE_INSTALL_LIBDIR}/cmake/leasehold)
write_basic_package_version_file(leasehold-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS leasehold)
install(TARGETS leasehold_shared EXPORT leasehold INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/leasehold TYPE INCLUDE)
install(EXPORT leasehold NAMESPACE leasehold:: FILE leasehold-config.cmake DESTINATION ${package})
install(FILES ${PROJECT_BINARY_DIR}/leasehold-config-version.cmake DESTINATION ${package})
