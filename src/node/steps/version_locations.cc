#include "node/steps/version_locations.h"

#include <set>

#include "node/get/version_info.h"

namespace rostrum {

session::LocatedVersions LocateVersions(SessionContext& context,
                                        std::vector<LookupResult> lookups) {
  const ClusterView& view = context.view;
  session::LocatedVersions versions;
  versions.entries.reserve(lookups.size());
  std::set<NodeId> all_holders;
  for (auto& [status, record] : lookups) {
    std::vector<NodeId> holders = context.reader.fetcher().ListSources(record);
    if (const auto copy = context.store.FindCopy(record.object.id);
        copy && copy->GetChecksum() == record.checksum) {
      holders.insert(holders.begin(), view.local_node());
    }
    std::erase_if(holders, [&](NodeId holder) { return !view.IsResponsive(holder); });
    all_holders.insert(holders.begin(), holders.end());
    versions.entries.push_back({std::move(status), MakeVersionInfo(view.map(), record),
                                record.metadata.kind, record.object.id, std::move(holders)});
  }
  for (const NodeId holder : all_holders) {
    versions.contacts.push_back(view.map().FindNode(holder)->contact);
  }
  return versions;
}

session::StepReply MakeStepReply(SessionContext& context, int64_t step, StreamSteps lookup) {
  const StepSummary& summary = lookup.steps.at(step);
  for (LookupResult& version : lookup.versions) version.record.metadata.step = step;
  return {{step, summary.generation},
          summary.run,
          lookup.progress.applied_epoch,
          LocateVersions(context, std::move(lookup.versions))};
}

}  // namespace rostrum
