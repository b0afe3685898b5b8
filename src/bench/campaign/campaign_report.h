#pragma once

#include <functional>
#include <vector>

#include "bench/history.h"
#include "bench/report.h"

namespace rostrum {

// Computes the figures of `bench campaign` or `bench handoff` from the records of all of the run's
// processes. Fails if they are not from exactly one configuration.
Result<Report> BuildCampaignReport(const std::vector<HistoryRecord>& records);

// Adds the figures of a benchmark that is built on the campaign.
using ReportExtension = std::function<void(const std::vector<HistoryRecord>&, Report&)>;

// Reads the rest of the history and prints its report. Fails if the run is invalid.
Status PrintCampaignReport(HistoryReader& reader, bool as_json,
                           const ReportExtension& extend = nullptr);

}  // namespace rostrum
