leasehold_library(base USES Threads::Threads fmt::fmt spdlog::spdlog absl::strings absl::time
                  absl::function_ref absl::inlined_vector PkgConfig::isal PkgConfig::sodium)
