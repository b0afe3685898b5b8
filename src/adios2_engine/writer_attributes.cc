#include "adios2_engine/writer_attributes.h"

#include "adios2_engine/element_types.h"
#include "adios2_engine/step_index.h"

namespace rostrum::adios2_engine {
namespace {

AttributeRecord DescribeAttribute(const adios2::core::AttributeBase& base) {
  AttributeRecord record{base.type, base.is_single_value};
  VisitType(base.type, [&](auto type) {
    const auto& attribute = static_cast<const adios2::core::Attribute<decltype(type)>&>(base);
    if (base.is_single_value) {
      record.elements.push_back(EncodeElement(attribute.value));
    } else {
      for (const auto& element : attribute.elements)
        record.elements.push_back(EncodeElement(element));
    }
  });
  return record;
}

}  // namespace

void WriterAttributes::InheritFromStep(int64_t step) {
  const UniqueHandle<rostrum_step> handle = connection_.FindStep(step);
  if (!handle) return;
  std::string bytes;
  const rostrum_status status = ReadMetadata(handle.get(), connection_.timeout(), bytes);
  // The last of these means that the step was not written through ADIOS2.
  if (status == ROSTRUM_RETIRED || status == ROSTRUM_LOST || status == ROSTRUM_INVALID_ARGUMENT) {
    return;
  }
  connection_.CheckStatus(status);
  inherited_ = MergeAttributes(DecodeMetadata(bytes));
}

WriterAttributes::RecordMap WriterAttributes::Collect(const adios2::core::IO& io, int64_t step) {
  RankMetadata own;
  for (const auto& [name, attribute] : io.GetAttributes()) {
    AttributeRecord& record = own.attributes[name] = DescribeAttribute(*attribute);
    const auto previous = previous_.find(name);
    const bool is_unchanged = previous != previous_.end() && previous->second.HasSameValue(record);
    record.change_step = is_unchanged ? previous->second.change_step : step;
    inherited_.erase(name);
  }
  previous_ = own.attributes;
  own.attributes.insert(inherited_.begin(), inherited_.end());
  const std::string encoding = connection_.RunOnRoot([&] { return EncodeMetadata(own); });
  if (connection_.communicator().Rank() != 0) {
    const std::vector<RankMetadata> root = DecodeMetadata(encoding);
    for (const auto& [name, record] : root.front().attributes) {
      const auto entry = own.attributes.find(name);
      if (entry == own.attributes.end()) continue;
      if (entry->second.change_step < record.change_step ||
          (entry->second.change_step == record.change_step && entry->second.HasSameValue(record))) {
        own.attributes.erase(entry);
      }
    }
  }
  return std::move(own.attributes);
}

}  // namespace rostrum::adios2_engine
