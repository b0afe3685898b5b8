#pragma once

#include "cluster/leader_client.h"
#include "node/get/holder_loader.h"
#include "node/get/object_reader.h"
#include "node/session/pin_table.h"
#include "node/session/remote_writer_watch.h"
#include "store/store.h"

namespace rostrum {

class SharedStepReads;

// What the request handlers of one client session share.
struct SessionContext {
  EventLoop& loop;
  Rpc& rpc;
  ClusterView& view;  // Its map is initialized.
  LeaderClient& leaders;
  Store& store;
  ObjectReader& reader;
  SharedStepReads& shared_step_reads;
  Dispatcher& dispatcher;  // The session's own.
  bool is_local = false;   // The client maps the arena.
  RemoteWriterWatch remote_writer;
  PinTable pins;
  HolderLoader holder_loader{rpc, view, store};
  TimePoint heartbeat_time{};  // Of the client's last HeartbeatNotice.

  // Pins the object's memory for the client, and describes the object.
  session::ObjectReply ExportObject(OpenedObject object);
};

}  // namespace rostrum
