#include "archive/stream_archive.h"

#include <functional>

#include "archive/space_cut.h"
#include "archive/stream_restore.h"
#include "base/errors.h"

namespace rostrum {
namespace {

class ArchiveSink : public CutSink {
 public:
  ArchiveSink(ArchiveWriter& writer, const ArchiveOptions& options)
      : writer_(writer), options_(options) {}

  // The export could replace the whole archive from which the stream came.
  Status CheckInterruptedImport(const std::string& stream) override {
    const std::string text = DescribeInterruptedImport(stream);
    if (!options_.skip_lost)
      return MakeError(ErrorCode::kUnavailable, "{}; --skip-lost exports it as it is", text);
    if (options_.on_warning) options_.on_warning(text);
    return {};
  }

  Status WriteObject(const Object& object, ArchivedVersion& version) override {
    const Result<uint64_t> offset = writer_.AppendObject(object);
    if (offset.ok()) version.offset = *offset;
    return offset.status();
  }

 private:
  ArchiveWriter& writer_;
  const ArchiveOptions& options_;
};

}  // namespace

Result<ArchiveProgress> ExportStream(Client& client, const std::string& stream,
                                     const ArchiveOptions& options) {
  const auto writer = ArchiveWriter::Create(options.path);
  ROSTRUM_RETURN_IF_ERROR(writer);
  ArchiveSink sink(**writer, options);
  ArchiveProgress progress;
  const Result<CutContents> contents = CopyCut(client, {stream}, options, {}, sink, progress);
  ROSTRUM_RETURN_IF_ERROR(contents);
  ROSTRUM_RETURN_IF_ERROR((*writer)->Finish(contents->streams.at(stream)));
  return progress;
}

Result<ArchiveProgress> ImportStream(Client& client, const ArchiveOptions& options) {
  const Result<ArchiveReader> reader = ArchiveReader::Open(options.path);
  ROSTRUM_RETURN_IF_ERROR(reader);
  return RestoreStreams(client, {&reader->manifest(), 1},
                        std::bind_front(&ArchiveReader::ReadPayload, &*reader), options);
}

}  // namespace rostrum
