#include "client/steps/step.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "client/binding_support.h"
#include "client/get/output_binding.h"
#include "client/steps/step_versions.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

bool PrecedesNaturally(const std::string& first, const std::string& second) {
  return strverscmp(first.c_str(), second.c_str()) < 0;
}

session::StepReply SortVersions(session::StepReply reply) {
  std::ranges::sort(reply.versions.entries, PrecedesNaturally,
                    [](const auto& entry) -> const std::string& { return entry.info.name; });
  return reply;
}

Result<uint64_t> ComputeResultSize(const client::ArrayDescription& result) {
  if (std::ranges::count(result.shape, 0) > 0) return uint64_t{0};
  uint64_t size = result.item_size;
  for (const uint64_t length : result.shape) {
    if (!__builtin_mul_overflow(size, length, &size) && size <= kMaxObjectBytes) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the selection has the shape ({}), which exceeds the limit of {} bytes",
                     fmt::join(result.shape, ", "), kMaxObjectBytes);
  }
  return size;
}

void FillArray(const ArrayView& array, ByteView element) {
  const client::StridedArray memory = client::ListElements(array, array.is_column_major);
  Bytes pattern;
  while (pattern.size() < std::min(memory.size(), 64 * kKiB)) {
    pattern.insert(pattern.end(), element.begin(), element.end());
  }
  for (uint64_t offset = 0; offset < memory.size(); offset += pattern.size()) {
    memory.Write(offset, ByteView(pattern).first(std::min(pattern.size(), memory.size() - offset)));
  }
}

// Makes `object` the result of `read`, and adds the parts that it needs. Returns whether those
// cover the selection.
Result<bool> PlanArrayRead(const ArrayRead& read, const client::ArrayLayout& array, Object& object,
                           std::vector<client::StepVersionReader::Part>& parts) {
  const ArrayView& global = array.global.layout;
  if (read.fill_value && read.fill_value->size() != global.item_size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "fill_value has {} bytes, but an element of array {:?} has {}",
                     read.fill_value->size(), read.array, global.item_size);
  }
  const auto selection = client::ResolveSelection(read.selection, global.shape);
  ROSTRUM_RETURN_IF_ERROR(selection);
  const client::ArrayDescription result{"", global.dtype, global.item_size, selection->result_shape,
                                        global.is_column_major};
  const Result<uint64_t> size = ComputeResultSize(result);
  ROSTRUM_RETURN_IF_ERROR(size);
  ROSTRUM_RETURN_IF_ERROR(client::BindResultArray(read.out, result, object));

  uint64_t covered_bytes = 0;
  for (const size_t index : array.FindSources(*selection)) {
    const client::ArrayLayout::Source& source = array.sources[index];
    auto copy = client::PlanBoxCopy(*selection, source.array, source.box, object.arrays.front());
    if (!copy) continue;
    covered_bytes += copy->selection.GetSize();
    parts.push_back({source.version_index, std::move(*copy)});
  }
  return covered_bytes == *size;
}

}  // namespace

Step Step::Impl::CreateStep(std::shared_ptr<Client::Impl> client, std::string_view stream,
                            session::StepReply reply, Acknowledger acknowledge,
                            client::CallContext& call) {
  const auto step =
      std::make_shared<Impl>(std::move(client), stream, std::move(reply), std::move(acknowledge));
  // A caller that needs the headers tries again, with its own timeout.
  client::CallContext header_call = call.WithDeadline(Clock::now() + client::kReplyMargin / 4);
  std::ignore = step->LoadLayout(header_call);
  return Step(step);
}

Step::Impl::Impl(std::shared_ptr<Client::Impl> client, std::string_view stream,
                 session::StepReply reply, Acknowledger acknowledge)
    : client_(std::move(client)),
      stream_(stream),
      reply_(SortVersions(std::move(reply))),
      acknowledge_(std::move(acknowledge)) {
  versions_.reserve(reply_.versions.entries.size());
  for (const auto& entry : reply_.versions.entries) {
    versions_.push_back(entry.info);
    if (!entry.status.ok()) lost_names_.insert(entry.info.name);
  }
}

void Step::Impl::RecordReadResult(std::string_view name, ErrorCode code) {
  const std::lock_guard lock(mutex_);
  if (code == ErrorCode::kLost) lost_names_.emplace(name);
  if (code == ErrorCode::kOk && !lost_names_.empty()) lost_names_.erase(std::string(name));
}

void client::RecordStepGet(Step& step, std::string_view name, bool is_lost) {
  Step::Impl::GetImpl(step).RecordReadResult(name, is_lost ? ErrorCode::kLost : ErrorCode::kOk);
}

Result<const client::StepLayout*> Step::Impl::LoadLayout(client::CallContext& call) {
  std::unique_lock lock(mutex_);
  if (layout_) return layout_.get();
  lock.unlock();
  auto headers = client::StepVersionReader(*client_->GetSession(), reply_).ReadHeaders(call);
  ROSTRUM_RETURN_IF_ERROR(headers);
  for (size_t index = 0; index < headers->size(); ++index) {
    if (!(*headers)[index].ok()) RecordReadResult(versions_[index].name, (*headers)[index].code());
  }
  auto layout =
      std::make_unique<client::StepLayout>(client::AssembleLayout(versions_, std::move(*headers)));
  lock.lock();
  if (!layout_) layout_ = std::move(layout);
  return layout_.get();
}

Result<const client::ArrayLayout*> Step::Impl::FindArray(const client::StepLayout& layout,
                                                         std::string_view array) const {
  if (const auto entry = layout.arrays.find(array); entry != layout.arrays.end()) {
    ROSTRUM_RETURN_IF_ERROR(entry->second.status);
    return &entry->second;
  }
  ROSTRUM_RETURN_IF_ERROR(layout.unknown_blocks);
  return MakeError(ErrorCode::kInvalidArgument, "step {} of stream {:?} has no array {:?}",
                   reply_.key.step, stream_, array);
}

Result<client::ArrayLayout> Step::Impl::FindBlock(const client::StepLayout& layout,
                                                  std::string_view array,
                                                  uint64_t block_index) const {
  ROSTRUM_RETURN_IF_ERROR(layout.unknown_blocks);  // They would shift the index.
  const auto entry = layout.arrays.find(array);
  const size_t block_count = entry == layout.arrays.end() ? 0 : entry->second.sources.size();
  if (block_index < block_count) return client::IsolateBlock(entry->second.sources[block_index]);
  return MakeError(ErrorCode::kInvalidArgument,
                   "block_index is {}, but array {:?} has {} blocks in step {} of stream {:?}",
                   block_index, array, block_count, reply_.key.step, stream_);
}

Result<std::vector<Object>> Step::Impl::ReadArrays(std::span<const ArrayRead> reads,
                                                   client::CallContext& call) {
  const Result<const client::StepLayout*> layout = LoadLayout(call);
  ROSTRUM_RETURN_IF_ERROR(layout);
  std::vector<Object> objects;
  std::vector<client::StepVersionReader::Part> parts;
  std::vector<size_t> uncovered_indexes;
  for (const ArrayRead& read : reads) {
    Object object{.info = {.name = read.array, .step = reply_.key.step, .run = reply_.run},
                  .writable = !read.out};
    const auto plan_read = [&]() -> Result<bool> {
      if (read.block_index) {
        const Result<client::ArrayLayout> block =
            FindBlock(**layout, read.array, *read.block_index);
        ROSTRUM_RETURN_IF_ERROR(block);
        return PlanArrayRead(read, *block, object, parts);
      }
      const Result<const client::ArrayLayout*> array = FindArray(**layout, read.array);
      ROSTRUM_RETURN_IF_ERROR(array);
      return PlanArrayRead(read, **array, object, parts);
    };
    const Result<bool> is_covered = plan_read();
    ROSTRUM_RETURN_IF_ERROR(is_covered);
    if (!*is_covered) {
      // The gap may be a lost block, which no fill value must hide (I16).
      ROSTRUM_RETURN_IF_ERROR((*layout)->unknown_blocks);
      if (!read.fill_value) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "the blocks of array {:?} in step {} of stream {:?} do not cover the "
                         "selection; pass fill_value to allow that",
                         read.array, reply_.key.step, stream_);
      }
      uncovered_indexes.push_back(objects.size());
    }
    objects.push_back(std::move(object));
  }
  for (const size_t index : uncovered_indexes) {
    FillArray(objects[index].arrays.front(), reads[index].fill_value.value());
  }
  const auto statuses =
      client::StepVersionReader(*client_->GetSession(), reply_).ReadParts(parts, call);
  ROSTRUM_RETURN_IF_ERROR(statuses);
  // A part that has arrived must not clear the loss that another part of its version has found.
  for (const ErrorCode code : {ErrorCode::kOk, ErrorCode::kLost}) {
    for (size_t index = 0; index < parts.size(); ++index) {
      if ((*statuses)[index].code() == code)
        RecordReadResult(versions_[parts[index].version_index].name, code);
    }
  }
  for (const Status& status : *statuses) ROSTRUM_RETURN_IF_ERROR(status);
  return objects;
}

int64_t Step::GetNumber() const { return impl_->reply_.key.step; }
RunId Step::GetRun() const { return impl_->reply_.run; }
uint64_t Step::GetEpoch() const { return ToInteger(impl_->reply_.epoch); }
const std::vector<VersionInfo>& Step::GetVersions() const { return impl_->versions_; }

Result<std::vector<std::string>> Step::ListArrays(const CallOptions& call) {
  client::CallContext context(call);
  const Result<const client::StepLayout*> layout = impl_->LoadLayout(context);
  ROSTRUM_RETURN_IF_ERROR(layout);
  ROSTRUM_RETURN_IF_ERROR((*layout)->unknown_blocks);
  std::vector<std::string> names;
  for (const auto& [name, array] : (*layout)->arrays) names.push_back(name);
  return names;
}

Result<const GlobalArray*> Step::GetArray(std::string_view array, const CallOptions& call) {
  client::CallContext context(call);
  const Result<const client::StepLayout*> layout = impl_->LoadLayout(context);
  ROSTRUM_RETURN_IF_ERROR(layout);
  ROSTRUM_RETURN_IF_ERROR((*layout)->unknown_blocks);
  const Result<const client::ArrayLayout*> found = impl_->FindArray(**layout, array);
  ROSTRUM_RETURN_IF_ERROR(found);
  return &(*found)->global;
}

Result<Object> Step::Read(const ArrayRead& read, const CallOptions& call) {
  Result<std::vector<Object>> objects = ReadMany({&read, 1}, call);
  ROSTRUM_RETURN_IF_ERROR(objects);
  return std::move(objects->front());
}

Result<std::vector<Object>> Step::ReadMany(std::span<const ArrayRead> reads,
                                           const CallOptions& call) {
  client::CallContext context(call);
  return impl_->ReadArrays(reads, context);
}

Result<Object> Step::Get(std::string_view name, const GetOptions& options,
                         const CallOptions& call) {
  const auto& [version, step, newer_than] = options.selector;
  if (version || step || newer_than || options.epoch) {
    return Status(
        ErrorCode::kInvalidArgument,
        "the step selects the version, so version, step, newer_than and epoch must be absent");
  }
  const std::vector<VersionInfo>& versions = impl_->versions_;
  const auto info =
      std::ranges::lower_bound(versions, std::string(name), PrecedesNaturally, &VersionInfo::name);
  if (info == versions.end() || info->name != name) {
    return MakeError(ErrorCode::kNotFound, "step {} of stream {:?} has no name {:?}", GetNumber(),
                     impl_->stream_, name);
  }
  GetOptions step_options = options;
  step_options.selector.version = info->version;
  step_options.wait = false;
  step_options.epoch = GetEpoch();
  Result<Object> object = Client(impl_->client_).Get(name, step_options, call);
  impl_->RecordReadResult(name, object.code());
  return object;
}

Status Step::Ack(const CallOptions& call) {
  client::CallContext context(call);
  if (!impl_->acknowledge_) return {};
  std::unique_lock lock(impl_->mutex_);
  const LostNames lost_names = impl_->lost_names_;
  lock.unlock();
  return impl_->acknowledge_(impl_->reply_, lost_names, context);
}

Result<uint64_t> client::ValidateStepSource(std::string_view stream,
                                            std::optional<uint64_t> name_count) {
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream));
  if (name_count != 0U) return name_count.value_or(0);
  return Status(ErrorCode::kInvalidArgument, "name_count is 0; it must be at least 1");
}

Result<Step> Client::GetStep(std::string_view stream, const GetStepOptions& options,
                             const CallOptions& call) {
  const Result<uint64_t> name_count = client::ValidateStepSource(stream, options.name_count);
  ROSTRUM_RETURN_IF_ERROR(name_count);
  client::CallContext context(call);
  Result<session::StepReply> reply =
      impl_->Call(session::GetStepRequest{std::string(stream), options.step, *name_count,
                                          options.wait ? kNoTimeout : Duration::zero()},
                  context);
  ROSTRUM_RETURN_IF_ERROR(reply);
  return Step::Impl::CreateStep(impl_, stream, std::move(*reply), nullptr, context);
}

}  // namespace rostrum
