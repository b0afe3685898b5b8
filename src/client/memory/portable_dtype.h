// NumPy's "<f16" and "<c32" mean the host's long double, whose format differs between processors.
// A stored dtype therefore names that format in a suffix, unless it is x87.
#pragma once

#include <cfloat>
#include <string>
#include <string_view>

namespace rostrum::client {

inline constexpr std::string_view kX87Suffix = "@x87";
inline constexpr std::string_view kHostSuffix =
    LDBL_MANT_DIG == 64 ? kX87Suffix : (LDBL_MANT_DIG == 113 ? "@binary128" : "@double-double");

// On a host, a dtype has a suffix only if its format is foreign, so no reader mistakes it.
std::string ConvertToStoredDtype(std::string dtype, std::string_view host_suffix = kHostSuffix);
std::string ConvertToHostDtype(std::string dtype, std::string_view host_suffix = kHostSuffix);

}  // namespace rostrum::client
