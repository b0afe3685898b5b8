// Values of madvise(2) that the headers of an older build host lack. A kernel that does not know
// one fails the call with EINVAL.
#pragma once

namespace rostrum {

inline constexpr int kAdvicePopulateRead = 22;  // MADV_POPULATE_READ, since Linux 5.14.
inline constexpr int kAdviceCollapse = 25;      // MADV_COLLAPSE, since Linux 6.1.

}  // namespace rostrum
