// A sanitizer makes code ten times slower, so long loops are shorter under one.
#pragma once

namespace leasehold {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kSanitized = true;
#else
inline constexpr bool kSanitized = false;
#endif

}  // namespace leasehold
