#pragma once

#include "transfer/bulk_socket.h"
#include "transfer/chunk_fetcher.h"

namespace rostrum {

// Receives the payload of `header`, a valid chunk of `copy`, straight into that, and publishes it
// if its checksum matches (I6). Returns the connection's error; any other goes to `chunk_error`.
Task<Status> ReceiveChunkIntoCopy(TransferResources& resources, BulkSocket& connection,
                                  const BulkHeader& header, Copy& copy, Status& chunk_error);

}  // namespace rostrum
