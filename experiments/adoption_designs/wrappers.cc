// The linker option --wrap routes four of the product's functions through this file. CMakeLists.txt defines their
// mangled names. A member function takes its object as the first parameter.
#include <algorithm>

#include "adoption_designs/design.h"
#include "adoption_designs/open_handles.h"
#include "adoption_designs/schema_lock.h"
#include "server/info.h"
#include "server/session_reader.h"

// NOLINTBEGIN(misc-use-internal-linkage): the linker resolves these names.
namespace fstore::experiment {

using Read = SessionReader::Read;

Status apply_segment_unwrapped(Engine& engine, const Segment& segment,
                               const TableNames* names) asm("__real_" APPLY_SEGMENT);
Status apply_segment(Engine& engine, const Segment& segment, const TableNames* names) asm("__wrap_" APPLY_SEGMENT);
bool try_read_unwrapped(SessionReader& reader, const Read& read, TimePoint now,
                        std::string& output) asm("__real_" TRY_READ);
bool try_read(SessionReader& reader, const Read& read, TimePoint now, std::string& output) asm("__wrap_" TRY_READ);
Task<> complete_read_unwrapped(SessionReader& reader, const Read& read, bool is_miss_counted,
                               OutputBuffer& output) asm("__real_" COMPLETE_READ);
Task<> complete_read(SessionReader& reader, const Read& read, bool is_miss_counted,
                     OutputBuffer& output) asm("__wrap_" COMPLETE_READ);
std::vector<InfoSection> collect_info_unwrapped(SessionContext& context) asm("__real_" COLLECT_INFO);
std::vector<InfoSection> collect_info(SessionContext& context) asm("__wrap_" COLLECT_INFO);

// Row writes need no lock, but the log is applied in order, so they queue behind a schema change that waits.
Status apply_segment(Engine& engine, const Segment& segment, const TableNames* names) {
  // Ends the wait if the holder's thread has stopped at shutdown.
  constexpr Duration kLockTimeout = 30s;
  const bool changes_schema = std::ranges::any_of(
      segment.records, [](const LogRecord& record) { return std::ranges::any_of(record, &Operation::changes_schema); });
  if (!changes_schema) return apply_segment_unwrapped(engine, segment, names);
  SchemaLockGuard lock(SchemaLockGuard::Owner::kSchemaChange);
  if (!lock.try_lock_for(kLockTimeout)) {
    return make_error(ErrorCode::kUnavailable, "timeout after {} ms while waiting for the schema lock",
                      to_milliseconds(kLockTimeout));
  }
  return apply_segment_unwrapped(engine, segment, names);
}

bool try_read(SessionReader& reader, const Read& read, TimePoint now, std::string& output) {
  const Snapshot* snapshot = reader.select_snapshot();
  if (snapshot != nullptr && !try_open_handles(read.request, *snapshot)) return false;
  return try_read_unwrapped(reader, read, now, output);
}

Task<> complete_read(SessionReader& reader, const Read& read, bool is_miss_counted, OutputBuffer& output) {
  co_await open_handles(read.request);
  co_await complete_read_unwrapped(reader, read, is_miss_counted, output);
}

std::vector<InfoSection> collect_info(SessionContext& context) {
  std::vector<InfoSection> sections = collect_info_unwrapped(context);
  sections.push_back({"Design",
                      {{"design_adoption_lock_us_total", std::to_string(design_counters.adoption_lock_ns / 1000)},
                       {"design_reopen_lock_us_total", std::to_string(design_counters.reopen_lock_ns / 1000)},
                       {"design_handles_reopened_total", std::to_string(design_counters.reopened_handle_count)},
                       {"design_plans_discarded_total", std::to_string(design_counters.discarded_plan_count)}}});
  return sections;
}

}  // namespace fstore::experiment
// NOLINTEND(misc-use-internal-linkage)
