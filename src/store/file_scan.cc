#include "store/file_scan.h"

#include <algorithm>
#include <memory>

#include "base/for_each_index.h"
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
  scan.status = co_await RunUntilAnswered(loop, queue, job);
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

// Replaces the `error` of a read by kNotFound if the file does not exist.
Status ClassifyReadError(Disk& disk, SpillFileId file, const Status& error) {
  if (error.ok() || disk.CheckFileExists(file).code() != ErrorCode::kCorruption) return error;
  return {ErrorCode::kNotFound, error.message()};
}

Task<FileScan> ScanObjectFile(EventLoop& loop, DiskQueue& queue, SpillFileInfo file) {
  const auto read_headers = [file](Disk& disk) -> Result<std::vector<BlockHeader>> {
    Result<std::vector<BlockHeader>> headers = ReadBlockHeaders(disk, file);
    if (headers.ok()) return headers;
    return ClassifyReadError(disk, file.id, headers.status());
  };
  return RunScan(loop, queue, kSectorBytes, read_headers);
}

// Each piece is a job of its own, so that a slow disk does not seem hung, and a stall discards
// little.
Task<FileScan> ScanPackFile(EventLoop& loop, DiskQueue& queue, SpillFileInfo file) {
  constexpr uint64_t kPieceBytes = kMiB;
  constexpr size_t kMaxConcurrentPieceCount = 4;
  const uint64_t size = std::min(AlignDown(file.size, kSectorBytes), kMaxPackFileBytes);
  const auto contents = std::make_shared<AlignedMemory>(size);
  const IndexedOperation read_piece = [&](size_t index) {
    const Extent piece{index * kPieceBytes, std::min(kPieceBytes, size - index * kPieceBytes)};
    const auto read = [id = file.id, contents, piece](Disk& disk) {
      const MutableByteView buffer = contents->bytes().subspan(piece.offset, piece.length);
      return ClassifyReadError(disk, id, disk.Read(id, piece.offset, buffer));
    };
    return RunUntilAnswered(loop, queue, {IoClass::kRead, piece.length, read});
  };
  const Status status = co_await RunForEachIndex(loop, DivideRoundingUp(size, kPieceBytes),
                                                 kMaxConcurrentPieceCount, read_piece);
  if (!status.ok()) co_return FileScan{.status = status};
  const auto intact_offsets = std::make_shared<std::set<uint64_t>>();
  auto decoding = RunScan(loop, queue, 0, [contents, file, intact_offsets](Disk& /*disk*/) {
    return DecodeBlockHeaders(contents->bytes(), file, intact_offsets.get());
  });
  FileScan scan = co_await decoding;
  if (scan.status.ok()) scan.intact_offsets = std::move(*intact_offsets);
  co_return scan;
}

}  // namespace

// The queue starts no job before the stalled ones have ended, so two runs never overlap.
Task<Status> RunUntilAnswered(EventLoop& loop, DiskQueue& queue, DiskJob job) {
  while (true) {
    const Status status = co_await queue.Run(job);
    if (status.code() != ErrorCode::kUnavailable) co_return status;
    co_await Sleep(loop, std::chrono::seconds(1));
  }
}

Task<FileScan> ScanFile(EventLoop& loop, DiskQueue& queue, SpillFileInfo file,
                        bool skips_bad_sectors) {
  auto reading =
      file.id.is_pack ? ScanPackFile(loop, queue, file) : ScanObjectFile(loop, queue, file);
  FileScan scan = co_await reading;
  if (scan.status.code() != ErrorCode::kIoError || !file.id.is_pack || !skips_bad_sectors)
    co_return scan;
  FileScan partial_scan = co_await ScanReadableSectors(loop, queue, file);
  if (partial_scan.status.ok()) partial_scan.status = scan.status;
  co_return partial_scan;
}

}  // namespace rostrum
