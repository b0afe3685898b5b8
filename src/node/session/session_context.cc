#include "node/session/session_context.h"

#include "node/get/version_info.h"

namespace rostrum {

session::ObjectReply SessionContext::ExportObject(OpenedObject object) {
  session::ObjectReply reply{.info = MakeVersionInfo(view.map(), object.record),
                             .kind = object.record.metadata.kind,
                             .object = std::move(object.record.object)};
  std::visit(
      [&]<typename Data>(Data& data) {
        if constexpr (std::is_same_v<Data, std::shared_ptr<ArenaBuffer>>) {
          reply.location = pins.AddPin(std::move(data));
        } else {
          reply.location = std::move(data);
        }
      },
      object.data);
  return reply;
}

}  // namespace rostrum
