#include "archive/stream_archive.h"

#include <functional>

#include "archive/space_cut.h"
#include "archive/stream_restore.h"
#include "base/errors.h"

namespace rostrum {
namespace {

class ArchiveSink : public CutSink {
 public:
  ArchiveSink(Client& client, ArchiveWriter& writer, const ArchiveOptions& options)
      : client_(client), writer_(writer), options_(options) {}

  // The export could replace the whole archive from which the stream came.
  Status CheckInterruptedImport(const std::string& stream) override {
    const std::string text = DescribeInterruptedImport(stream);
    if (!options_.skip_lost)
      return MakeError(ErrorCode::kUnavailable, "{}; --skip-lost exports it as it is", text);
    if (options_.on_warning) options_.on_warning(text);
    return {};
  }

  Status WriteObjects(std::span<const CutVersion> versions, std::span<const Holders> /*holders*/,
                      const LocationRecorder& record_location) override {
    return ReadCutVersions(client_, versions, options_, [&](size_t index, const Object& object) {
      const Result<uint64_t> offset = writer_.AppendObject(object);
      return offset.ok() ? record_location(index, {.offset = *offset}) : offset.status();
    });
  }

 private:
  Client& client_;
  ArchiveWriter& writer_;
  const ArchiveOptions& options_;
};

}  // namespace

Result<ArchiveProgress> ExportStream(Client& client, const std::string& stream,
                                     const ArchiveOptions& options) {
  const auto writer = ArchiveWriter::Create(options.path);
  ROSTRUM_RETURN_IF_ERROR(writer);
  ArchiveSink sink(client, **writer, options);
  ArchiveProgress progress;
  const Result<CutContents> contents = CopyCut(client, {stream}, options, {}, sink, progress);
  ROSTRUM_RETURN_IF_ERROR(contents);
  ROSTRUM_RETURN_IF_ERROR((*writer)->Finish(contents->streams.at(stream)));
  return progress;
}

Result<ArchiveProgress> ImportStream(Client& client, const ArchiveOptions& options) {
  const Result<ArchiveReader> reader = ArchiveReader::Open(options.path);
  ROSTRUM_RETURN_IF_ERROR(reader);
  const auto restore_parts = [&](std::span<const NamePart> parts, Epoch call_epoch,
                                 const VersionCounter& count_version) {
    return RestoreNameParts(client, parts, call_epoch, RestoreOverlap::kNone,
                            std::bind_front(&ArchiveReader::ReadPayload, &*reader), options,
                            count_version);
  };
  return RestoreStreams(client, {&reader->manifest(), 1}, restore_parts, options);
}

}  // namespace rostrum
