#include "store/file_scan.h"

#include <algorithm>
#include <memory>

#include "base/notifier.h"

namespace rostrum {
namespace {

using Contents = std::shared_ptr<AlignedMemory>;

// Reads `range` of `file` in pieces, and returns those that fail, whose contents become zero. Each
// is a job of its own, because a drive can take seconds to report an error.
Task<std::vector<Extent>> ReadPieces(DiskQueue& queue, SpillFileId file, Contents contents,
                                     Extent range, uint64_t piece_size) {
  std::vector<Extent> failed_pieces;
  for (uint64_t offset = range.offset; offset < range.GetEnd(); offset += piece_size) {
    const Extent piece{offset, std::min(piece_size, range.GetEnd() - offset)};
    const auto read_piece = [file, contents, piece](Disk& disk) {
      const MutableByteView buffer = contents->bytes().subspan(piece.offset, piece.length);
      Status status = disk.Read(file, piece.offset, buffer);
      if (!status.ok()) std::ranges::fill(buffer, std::byte{});
      return status;
    };
    const DiskJob job{IoClass::kRead, piece.length, read_piece};
    const Status status = co_await queue.Run(job);
    if (!status.ok()) failed_pieces.push_back(piece);
  }
  co_return failed_pieces;
}

// `read_headers` runs on a disk thread.
Task<FileScan> RunScan(EventLoop& loop, DiskQueue& queue, uint64_t byte_count,
                       std::function<Result<std::vector<BlockHeader>>(Disk&)> read_headers) {
  const auto headers = std::make_shared<Result<std::vector<BlockHeader>>>(Status());
  const DiskJob job{IoClass::kRead, byte_count, [read_headers, headers](Disk& disk) {
                      *headers = read_headers(disk);
                      return headers->status();
                    }};
  FileScan scan;
  scan.status = co_await queue.Run(job);
  while (scan.status.code() == ErrorCode::kUnavailable) {
    co_await Sleep(loop, std::chrono::seconds(1));
    scan.status = co_await queue.Run(job);
  }
  if (scan.status.ok()) scan.headers = std::move(**headers);
  co_return scan;
}

Task<FileScan> ScanReadableSectors(EventLoop& loop, DiskQueue& queue, SpillFileInfo file) {
  constexpr uint64_t kPieceCount = 32;
  const Extent range{0, std::min(AlignDown(file.size, kSectorBytes), kMaxPackFileBytes)};
  const uint64_t piece_size = AlignUp(range.length / kPieceCount, kSectorBytes);
  const auto contents = std::make_shared<AlignedMemory>(range.length);
  const std::vector<Extent> failed_pieces =
      co_await ReadPieces(queue, file.id, contents, range, piece_size);
  if (failed_pieces.size() * piece_size >= range.length) co_return FileScan();
  for (const Extent& piece : failed_pieces)
    co_await ReadPieces(queue, file.id, contents, piece, kSectorBytes);
  auto decoding = RunScan(loop, queue, 0, [contents, file](Disk& /*disk*/) {
    return DecodeBlockHeaders(contents->bytes(), file);
  });
  co_return co_await decoding;
}

}  // namespace

Task<FileScan> ScanFile(EventLoop& loop, DiskQueue& queue, SpillFileInfo file,
                        bool skips_bad_sectors) {
  const auto intact_offsets = std::make_shared<std::set<uint64_t>>();
  const auto read_headers = [file, intact_offsets](Disk& disk) -> Result<std::vector<BlockHeader>> {
    Result<std::vector<BlockHeader>> headers = ReadBlockHeaders(disk, file, intact_offsets.get());
    if (headers.ok() || disk.CheckFileExists(file.id).code() != ErrorCode::kCorruption)
      return headers;
    return Status(ErrorCode::kNotFound, headers.status().message());
  };
  auto reading = RunScan(loop, queue, file.id.is_pack ? file.size : kSectorBytes, read_headers);
  FileScan scan = co_await reading;
  if (scan.status.ok()) scan.intact_offsets = std::move(*intact_offsets);
  if (scan.status.code() != ErrorCode::kIoError || !file.id.is_pack || !skips_bad_sectors)
    co_return scan;
  FileScan partial_scan = co_await ScanReadableSectors(loop, queue, file);
  if (partial_scan.status.ok()) partial_scan.status = scan.status;
  co_return partial_scan;
}

}  // namespace rostrum
