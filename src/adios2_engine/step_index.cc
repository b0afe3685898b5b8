#include "adios2_engine/step_index.h"

#include <algorithm>
#include <stdexcept>

#include "adios2_engine/element_types.h"
#include "adios2_engine/memory_box.h"

namespace rostrum::adios2_engine {
namespace {

using adios2::ShapeID;

// The blocks of a joined array follow each other along the axis whose length is JoinedDim.
void JoinBlocks(IndexedVariable& variable) {
  const size_t axis = std::find(variable.shape.begin(), variable.shape.end(), adios2::JoinedDim) -
                      variable.shape.begin();
  variable.kind = ShapeID::GlobalArray;
  variable.shape.at(axis) = 0;
  for (IndexedBlock& block : variable.blocks) {
    block.start.resize(variable.shape.size());
    block.start[axis] = variable.shape[axis];
    variable.shape[axis] += block.count.at(axis);
  }
}

bool HasMatchingDimensions(const IndexedVariable& variable) {
  return std::all_of(variable.blocks.begin(), variable.blocks.end(),
                     [&](const IndexedBlock& block) {
                       return block.count.size() == variable.blocks.front().count.size() &&
                              (variable.kind != ShapeID::GlobalArray ||
                               (block.start.size() == variable.shape.size() &&
                                block.count.size() == variable.shape.size()));
                     });
}

adios2::MinMaxStruct MergeMinMax(adios2::DataType type, const IndexedBlock* first,
                                 const IndexedBlock* end) {
  adios2::MinMaxStruct result{};
  if (!adios2::TypeHasMinMax(type)) return result;
  VisitType(type, [&](auto element) {
    using T = decltype(element);
    if constexpr (std::is_arithmetic_v<T>) {
      std::vector<T> minima;
      std::vector<T> maxima;
      for (const IndexedBlock* block = first; block != end; ++block) {
        if (block->value.empty() && block->min.empty()) return;
        minima.push_back(DecodeElement<T>(block->min.empty() ? block->value : block->min));
        maxima.push_back(DecodeElement<T>(block->max.empty() ? block->value : block->max));
      }
      std::memcpy(&result.MinUnion, &*std::min_element(minima.begin(), minima.end()), sizeof(T));
      std::memcpy(&result.MaxUnion, &*std::max_element(maxima.begin(), maxima.end()), sizeof(T));
    }
  });
  return result;
}

}  // namespace

const adios2::MinVarInfo& IndexedVariable::DescribeBlocks() {
  if (block_list) return *block_list;
  adios2::MinVarInfo* info = &block_list.emplace(
      blocks.front().count.size(), reader_shape.empty() ? nullptr : reader_shape.data());
  info->Step = 0;
  info->IsValue = kind == ShapeID::GlobalValue;
  info->WasLocalValue = kind == ShapeID::LocalValue;
  info->IsReverseDims = is_reversed && info->Dims > 1;
  for (IndexedBlock& block : blocks) {
    adios2::MinBlockInfo& item = info->BlocksInfo.emplace_back();
    item.WriterID = block.writer_rank;
    item.BlockID = info->BlocksInfo.size() - 1;
    item.Start = block.start.empty() ? nullptr : block.reader_start.data();
    item.Count = block.count.empty() ? nullptr : block.reader_count.data();
    item.MinMax = MergeMinMax(type, &block, &block + 1);
    if (!block.count.empty()) continue;
    block.text = block.value.c_str();
    item.BufferP = block.value.data();
    if (type == adios2::DataType::String) item.BufferP = static_cast<void*>(&block.text);
    if (!info->WasLocalValue) continue;
    // For local values, ADIOS2 expects numbers in place of the pointers.
    item.Start = reinterpret_cast<const size_t*>(static_cast<uintptr_t>(block.writer_rank));
    item.Count = reinterpret_cast<const size_t*>(uintptr_t{1});
    info->Shape = reinterpret_cast<const size_t*>(shape.front());
    info->Dims = 1;
  }
  return *info;
}

adios2::MinMaxStruct IndexedVariable::ComputeMinMax() const {
  return MergeMinMax(type, blocks.data(),
                     blocks.data() + (kind == ShapeID::GlobalValue ? 1 : blocks.size()));
}

std::map<std::string, AttributeRecord> MergeAttributes(const std::vector<RankMetadata>& ranks) {
  std::map<std::string, AttributeRecord> attributes;
  for (const RankMetadata& rank : ranks) {
    for (const auto& [name, record] : rank.attributes) {
      AttributeRecord& merged = attributes[name];
      if (record.change_step >= merged.change_step) merged = record;
    }
  }
  return attributes;
}

StepIndex BuildStepIndex(std::vector<RankMetadata> ranks, bool is_reader_column_major) {
  StepIndex index{{}, MergeAttributes(ranks)};
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    for (auto& [name, record] : ranks[rank].variables) {
      IndexedVariable& variable = index.variables[name];
      if (variable.blocks.empty()) {
        variable = {record.type, record.kind, record.shape};
        variable.is_reversed = ranks[rank].is_column_major != is_reader_column_major;
      }
      if (record.type != variable.type || record.kind != variable.kind || record.blocks.empty()) {
        throw std::runtime_error("rostrum: writer rank " + std::to_string(rank) +
                                 " gives variable \"" + name +
                                 "\" another type or kind of shape than the lower ranks");
      }
      for (BlockRecord& block : record.blocks) {
        variable.blocks.push_back({std::move(block), static_cast<int>(rank)});
      }
    }
  }
  for (auto& [name, variable] : index.variables) {
    if (variable.kind == ShapeID::JoinedArray) JoinBlocks(variable);
    if (variable.kind == ShapeID::LocalValue) variable.shape = {ranks.size()};
    if (!HasMatchingDimensions(variable)) {
      throw std::runtime_error("rostrum: the blocks of variable \"" + name +
                               "\" differ in their number of dimensions");
    }
    variable.reader_shape = ConvertOrder(variable.shape, is_reader_column_major);
    uint64_t array_count = 0;
    for (IndexedBlock& block : variable.blocks) {
      if (!block.is_packed) block.array_index = array_count++;
      block.reader_start = ConvertOrder(block.start, is_reader_column_major);
      block.reader_count = ConvertOrder(block.count, is_reader_column_major);
    }
  }
  return index;
}

}  // namespace rostrum::adios2_engine
