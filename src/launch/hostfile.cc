#include "launch/hostfile.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/join.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <iterator>
#include <map>
#include <sstream>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kRackPrefix = "rack=";

// A host becomes an argument of ssh, so it must not resemble an option or a list.
Status ValidateColumn(std::string_view column, const std::string& text) {
  const auto is_allowed = [](char character) {
    return std::isalnum(character, std::locale::classic()) ||
           std::string_view("._-:/").find(character) != std::string_view::npos;
  };
  if (text.starts_with('-') || !std::ranges::all_of(text, is_allowed)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{} {:?} must consist of ASCII letters, digits and \"._-:/\", and must not start "
        "with '-'; separate columns with spaces",
        column, text);
  }
  return ValidateLabel(column, text);
}

// Removes the spaces around each '=', which Open MPI allows.
std::string JoinAssignments(const std::string& text) {
  std::vector<std::string> parts;
  boost::split(parts, text, boost::is_any_of("="));
  for (std::string& part : parts) boost::trim(part);
  return boost::join(parts, "=");
}

// Open MPI has spellings such as slots, max-slots, slots_max, cpu, count and max_count.
bool IsSlotCount(const std::string& column) {
  const size_t separator = column.find('=');
  if (separator == std::string::npos) return false;
  const std::string key = column.substr(0, separator);
  return boost::contains(key, "slots") || boost::contains(key, "cpu") ||
         boost::contains(key, "count");
}

// Returns a host with an empty name for a line that has none. `slot_count` is the bare number
// of the earlier lines, if any.
Result<Host> ParseLine(const std::string& line, std::string& slot_count) {
  std::istringstream stream(JoinAssignments(line.substr(0, line.find('#'))));
  Host host;
  if (!(stream >> host.name)) return host;
  if (const size_t colon_index = host.name.find(':');
      colon_index != std::string::npos && colon_index == host.name.find_last_not_of("0123456789")) {
    host.name.resize(colon_index);
  }
  ROSTRUM_RETURN_IF_ERROR(ValidateColumn("host", host.name));
  for (std::string column; stream >> column;) {
    if (IsSlotCount(column)) continue;
    if (column.find_first_not_of("0123456789") == std::string::npos) {
      if (slot_count.empty()) slot_count = column;
      if (slot_count == column) continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       "{0} can be a slot count or a rack; write slots={0} or rack={0}, and "
                       "likewise on the other lines",
                       column);
    }
    if (column.starts_with(kRackPrefix)) column.erase(0, kRackPrefix.size());
    if (!host.rack.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "expected \"HOST [RACK]\", but found the third column {:?}", column);
    }
    ROSTRUM_RETURN_IF_ERROR(ValidateColumn("rack", column));
    host.rack = column;
  }
  return host;
}

class HostList {
 public:
  Status AddHost(const Host& host) {
    // Counting "r1" and "R1" as two failure domains could put both replicas in one rack.
    const std::string& rack =
        racks_.emplace(boost::to_lower_copy(host.rack), host.rack).first->second;
    if (rack != host.rack) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "racks {:?} and {:?} differ only in letter case", rack, host.rack);
    }
    const auto [entry, is_new] = rack_by_host_.emplace(boost::to_lower_copy(host.name), rack);
    if (is_new) hosts_.push_back(host);
    if (entry->second == rack) return {};
    return MakeError(ErrorCode::kInvalidArgument, "host {:?} has both rack {:?} and rack {:?}",
                     host.name, entry->second, rack);
  }

  const std::vector<Host>& hosts() const { return hosts_; }

 private:
  std::vector<Host> hosts_;
  // The keys are in lower case.
  std::map<std::string, std::string> racks_;
  std::map<std::string, std::string> rack_by_host_;
};

}  // namespace

Result<std::vector<Host>> ParseHostfile(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::string normalized_text = boost::replace_all_copy(std::string(text), "\r\n", "\n");
  std::ranges::replace(normalized_text, '\r', '\n');
  std::istringstream lines(normalized_text);
  HostList list;
  std::string slot_count;
  size_t line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    const Result<Host> host = ParseLine(line, slot_count);
    const Status status = host.ok() && !host->name.empty() ? list.AddHost(*host) : host.status();
    if (!status.ok())
      return MakeError(status.code(), "hostfile line {}: {}", line_number, status.message());
  }
  if (list.hosts().empty())
    return Status(ErrorCode::kInvalidArgument, "the hostfile lists no host");
  return list.hosts();
}

}  // namespace rostrum
