// The coordinator's side of a put's admission.
#pragma once

#include <memory>

#include "node/put/put_services.h"
#include "protocol/admission_class.h"

namespace rostrum {

// Updates the fields of `admission` that depend on the directory.
Task<> UpdateAdmissionClass(PutServices& services, const ObjectDescriptor& object,
                            AdmissionClass& admission);

// Fails with kBackpressure if this node refuses the put, whether or not it is to store a copy.
Status AdmitPut(PutServices& services, const ObjectDescriptor& object,
                const AdmissionClass& admission);

// Creates the put's copy on this node without waiting for capacity.
Task<Result<std::shared_ptr<Copy>>> CreateLocalCopy(PutServices& services,
                                                    const ObjectDescriptor& object,
                                                    ByteView inline_data,
                                                    const AdmissionClass& admission);

}  // namespace rostrum
