#include "base/units.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <span>

#include "base/errors.h"

namespace rostrum {
namespace {

struct Unit {
  std::string_view symbol;
  double factor = 1;
};

// Each table starts with the units that formatting uses, in increasing order.
constexpr size_t kDisplayUnitCount = 6;
constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1},
                                                 {"kB", 1e3},
                                                 {"MB", 1e6},
                                                 {"GB", 1e9},
                                                 {"TB", 1e12},
                                                 {"PB", 1e15},
                                                 {"", 1},
                                                 {"KiB", 0x1p10},
                                                 {"MiB", 0x1p20},
                                                 {"GiB", 0x1p30},
                                                 {"TiB", 0x1p40},
                                                 {"PiB", 0x1p50},
                                                 {"K", 0x1p10},
                                                 {"M", 0x1p20},
                                                 {"G", 0x1p30},
                                                 {"T", 0x1p40},
                                                 {"P", 0x1p50}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", 1e3},
                                                     {"ms", 1e6},
                                                     {"s", 1e9},
                                                     {"min", 60e9},
                                                     {"h", 3600e9},
                                                     {"", 1e9},
                                                     {"m", 60e9},
                                                     {"d", 86400e9}});

std::optional<int64_t> ParseQuantity(std::string_view text, std::span<const Unit> units) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  const char* const end = trimmed.data() + trimmed.size();
  long double number = 0;  // Represents every int64_t exactly.
  const std::from_chars_result parsed = std::from_chars(trimmed.data(), end, number);
  if (parsed.ec != std::errc()) return std::nullopt;

  const std::string symbol = boost::trim_copy(std::string(parsed.ptr, end));
  const auto unit = std::ranges::find_if(
      units, [&](const Unit& candidate) { return boost::iequals(candidate.symbol, symbol); });
  if (unit == units.end()) return std::nullopt;

  const long double value = std::round(number * unit->factor);
  if (std::isnan(value) || number < 0 || value > std::numeric_limits<int64_t>::max()) {
    return std::nullopt;
  }
  return static_cast<int64_t>(value);
}

std::string FormatQuantity(double value, std::span<const Unit> units) {
  size_t index = 0;
  // The factor 0.9995 selects the next unit for a value that rounds up to it.
  while (index + 1 < kDisplayUnitCount && std::abs(value) >= 0.9995 * units[index + 1].factor) {
    ++index;
  }
  const double scaled = value / units[index].factor;
  if (std::abs(scaled) >= 100) return fmt::format("{:.0f} {}", scaled, units[index].symbol);
  return fmt::format("{:.3g} {}", scaled, units[index].symbol);
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  if (const std::optional<int64_t> size = ParseQuantity(text, kSizeUnits)) {
    return static_cast<uint64_t>(*size);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} is not a size from 0 to 2^63 - 1 bytes, such as 4096, 300MB or 2GiB",
                   text);
}

Result<Duration> ParseDuration(std::string_view text) {
  if (const std::optional<int64_t> count = ParseQuantity(text, kDurationUnits)) {
    return Duration(*count);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} is not a duration from 0 to 292 years, such as 250ms, 5s, 10min or 2h",
                   text);
}

std::string FormatSize(uint64_t byte_count) {
  return FormatQuantity(static_cast<double>(byte_count), kSizeUnits);
}

std::string FormatDuration(Duration duration) {
  return FormatQuantity(static_cast<double>(duration.count()), kDurationUnits);
}

}  // namespace rostrum
