// Converts sizes and durations from and to text. Units are case-insensitive.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {

// Parses "4096", "300MB" or "1.5 GiB". kB to PB are powers of 1,000. KiB to PiB are powers of
// 1,024, and so are K to P, as in Slurm.
Result<uint64_t> ParseSize(std::string_view text);

// Parses "250ms" or "1.5 h". The units are ns, us, ms, s, m or min, h and d; the default is s.
Result<Duration> ParseDuration(std::string_view text);

// These round to three significant digits, as in "1.07 GB" and "37.2 ms".
std::string FormatSize(uint64_t byte_count);
std::string FormatDuration(Duration duration);

}  // namespace rostrum
