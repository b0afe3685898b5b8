// Formats the status of a space as text and as JSON.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "cli/version_report.h"
#include "console/text.h"
#include "protocol/admin_messages.h"

namespace rostrum {

// Returns "up", "draining", "degraded", "suspect" or "dead".
std::string_view GetStateName(const NodeStatus& node);

// Returns the size of the space and the failures that it survives.
std::string DescribeProtection(const SpaceStatus& status);
// Prints the last line of `up` and `init`, which counts only the nodes that answered.
void PrintReadiness(SpaceStatus status);

// The sections of `rostrum status`. Each lists the `row_limit` rows that most need attention, and
// is empty if it has none.
std::string FormatSummary(const SpaceStatus& status);
std::string FormatProblems(const SpaceStatus& status, size_t row_limit);
std::string FormatStreams(const SpaceStatus& status, size_t row_limit);
std::string FormatGroups(const SpaceStatus& status, size_t row_limit);
std::string FormatRecipes(const SpaceStatus& status, size_t row_limit);
std::string FormatNodes(const SpaceStatus& status, size_t row_limit);

// Returns an empty line and a table of `header` and the first `row_limit` rows.
std::string FormatSection(TableRow header, std::vector<TableRow> rows, size_t row_limit);

uint64_t SumUsage(const SpaceStatus& status, uint64_t NodeUsage::*field);

// In bytes of versions with the space's protection.
struct UsableCapacity {
  uint64_t used_bytes = 0;
  uint64_t usable_bytes = 0;  // At which the largest streams get backpressure.
};
UsableCapacity SumUsableCapacity(const SpaceStatus& status);

// Adds up the counts of all streams, except `unacknowledged`.
StreamStatus SumStreams(const SpaceStatus& status);

Json ConvertToJson(const SpaceStatus& status);

}  // namespace rostrum
