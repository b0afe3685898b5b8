#pragma once

#include <cstdint>

#include "bench/campaign/campaign_driver.h"

namespace rostrum {

// Runs the campaign in a local space that has `object_count` small objects, finished names, a
// spilled backlog and replaced nodes. Afterwards, verifies every retained object.
Status RunAgedCampaign(CampaignOptions options, uint32_t object_count);

}  // namespace rostrum
