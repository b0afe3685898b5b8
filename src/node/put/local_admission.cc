#include "node/put/local_admission.h"

#include "node/replica/put_purpose.h"

namespace rostrum {

Task<> UpdateAdmissionClass(PutServices& services, const ObjectDescriptor& object,
                            AdmissionClass& admission) {
  if (!services.loop.HasPassed(services.capacity_shortage_end)) {
    admission.is_lagging = co_await services.admission.IsNameLagging(object.name);
    admission.has_consumers =
        !services.view.map().GetStream(object.name).options.until_consumed.empty();
    admission.replaced_bytes = co_await services.retention.FindReplacedBytes(object.name);
  }
  admission.run_reserve_count = 0;
  if (admission.is_lagging || admission.regeneration || admission.is_restored) co_return;
  admission.run_reserve_count = co_await services.retention.GetRunReserve(object);
}

Status AdmitPut(PutServices& services, const ObjectDescriptor& object,
                const AdmissionClass& admission) {
  if (admission.run_reserve_count == 0) return {};
  return services.store.AdmitReplica(object, GetCopyOptions(admission));
}

Task<Result<std::shared_ptr<Copy>>> CreateLocalCopy(PutServices& services,
                                                    const ObjectDescriptor& object,
                                                    ByteView inline_data,
                                                    const AdmissionClass& admission) {
  return services.holder.CreateCopy(object, CopyBytes(inline_data), GetCopyOptions(admission));
}

}  // namespace rostrum
