#include "tools/page_store/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <span>
#include <stdexcept>

namespace fstore {
namespace {

namespace json = boost::json;
using Rule = FaultInjector::Rule;

// Indexed by FaultKind.
constexpr auto kFaultNames =
    std::to_array<std::string_view>({"status_503", "status_409", "status_507", "reset", "lose_reply", "late_put",
                                     "stall", "truncate_body", "corrupt_body", "status", "ignore_if_none_match",
                                     "ignore_if_match", "non_atomic_put", "reject_quoted_etag", "ignore_range"});
constexpr Duration kMaxDelay = 1h;

// The parsing functions throw, as Boost.JSON's accessors do.
size_t find_name(std::span<const std::string_view> names, std::string_view name) {
  const auto found = std::ranges::find(names, name);
  if (found != names.end()) return static_cast<size_t>(found - names.begin());
  throw std::invalid_argument(fmt::format("{:?} is not one of {}", name, fmt::join(names, ", ")));
}

template <typename T>
T parse_number(const json::value& value, T maximum) {
  json::error_code error;
  const T number = value.to_number<T>(error);
  if (!error && number >= 0 && number <= maximum) return number;
  throw std::invalid_argument(fmt::format("expected {} from 0 to {}, got {}",
                                          std::is_integral_v<T> ? "an integer" : "a number", maximum,
                                          json::serialize(value)));
}

template <typename Visitor>
void visit_fields(const json::value& object, Visitor visit_field) {
  if (!object.is_object()) throw std::invalid_argument("expected an object");
  for (const auto& field : object.get_object()) {
    const std::string_view name = field.key();
    try {
      if (!visit_field(name, field.value())) throw std::invalid_argument("unknown field");
    } catch (const boost::system::system_error& error) {
      throw std::invalid_argument(fmt::format("{:?}: {}", name, error.code().message()));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{:?}: {}", name, error.what()));
    }
  }
}

Rule parse_rule(const json::value& object) {
  Rule rule;
  visit_fields(object, [&](std::string_view name, const json::value& value) {
    if (name == "fault") {
      rule.fault.kind = static_cast<FaultKind>(find_name(kFaultNames, json::value_to<std::string>(value)));
    } else if (name == "probability") {
      rule.probability = parse_number(value, 1.0);
    } else if (name == "methods") {
      rule.methods = json::value_to<std::vector<std::string>>(value);
      for (const std::string& method : rule.methods) find_name(kS3MethodNames, method);
    } else if (name == "key_contains") {
      rule.key_contains = json::value_to<std::string>(value);
    } else if (name == "delay_ms") {
      rule.fault.delay = 1ms * parse_number(value, to_milliseconds(kMaxDelay));
    } else if (name == "count") {
      rule.max_count = parse_number<int64_t>(value, INT64_MAX);
    } else if (name == "status") {
      rule.fault.status = parse_number(value, 599);
    } else if (name == "code") {
      rule.fault.code = json::value_to<std::string>(value);
    } else if (name == "hang") {
      rule.fault.hangs = json::value_to<bool>(value);
    } else {
      return name == "injected_count";
    }
    return true;
  });
  if (!object.get_object().contains("fault")) throw std::invalid_argument("a rule lacks the field \"fault\"");
  return rule;
}

bool is_applicable(FaultKind kind, FaultStage stage, const S3Operation& operation) {
  using enum FaultKind;
  if ((stage == FaultStage::kResponseBody) != (kind == kTruncateBody || kind == kCorruptBody)) return false;
  const bool is_put = operation.method == S3Method::kPut;
  switch (kind) {
    case kCorruptBody:  // A listing has no checksum, so no client could detect its corruption.
    case kIgnoreRange:
      return operation.method == S3Method::kGet;
    case kLatePut:
    case kNonAtomicPut:
      return is_put;
    case kIgnoreIfNoneMatch:
      return operation.condition.if_absent;
    case kIgnoreIfMatch:
    case kRejectQuotedEtag:
      return is_put && operation.condition.if_match_etag;
    default:
      return true;
  }
}

bool matches_operation(const Rule& rule, const S3Operation& operation) {
  const std::string_view method = kS3MethodNames.at(static_cast<size_t>(operation.method));
  return (rule.methods.empty() || std::ranges::find(rule.methods, method) != rule.methods.end()) &&
         operation.path.find(rule.key_contains) != std::string::npos;
}

}  // namespace

Status FaultInjector::set_rules(std::string_view json) try {
  json::error_code error;
  const json::value document = json::parse(json, error);
  if (error) return make_error(ErrorCode::kInvalidArgument, "fault rules are not JSON: {}", error.message());
  uint64_t seed = 0;
  std::vector<Rule> rules;
  visit_fields(document, [&](std::string_view name, const json::value& value) {
    if (name == "seed") {
      seed = parse_number<uint64_t>(value, UINT64_MAX);
    } else if (name == "rules") {
      if (!value.is_array()) throw std::invalid_argument("expected an array");
      for (const json::value& rule : value.get_array()) rules.push_back(parse_rule(rule));
    }
    return name == "seed" || name == "rules";
  });
  replace_rules(seed, std::move(rules));
  return {};
} catch (const std::invalid_argument& error) {
  return make_error(ErrorCode::kInvalidArgument, "invalid fault rules: {}", error.what());
}

void FaultInjector::clear_rules() { replace_rules(0, {}); }

void FaultInjector::replace_rules(uint64_t seed, std::vector<Rule> rules) {
  const MutexLock lock(mutex_);
  seed_ = seed;
  random_.seed(seed);
  rules_ = std::move(rules);
  rules_changed_.notify_all();
}

std::string FaultInjector::format_rules() {
  const MutexLock lock(mutex_);
  json::array rules;
  for (const Rule& rule : rules_) {
    json::object object{{"fault", kFaultNames.at(static_cast<size_t>(rule.fault.kind))},
                        {"probability", rule.probability},
                        {"methods", json::value_from(rule.methods)},
                        {"key_contains", rule.key_contains},
                        {"delay_ms", to_milliseconds(rule.fault.delay)},
                        {"hang", rule.fault.hangs},
                        {"injected_count", rule.injected_count}};
    if (rule.fault.kind == FaultKind::kStatus)
      object.insert({{"status", rule.fault.status}, {"code", rule.fault.code}});
    if (rule.max_count) object["count"] = *rule.max_count;
    rules.push_back(std::move(object));
  }
  return json::serialize(json::object{{"seed", seed_}, {"rules", std::move(rules)}});
}

std::optional<Fault> FaultInjector::draw_fault(FaultStage stage, const S3Operation& operation) {
  const MutexLock lock(mutex_);
  for (Rule& rule : rules_) {
    if (rule.injected_count == rule.max_count || !is_applicable(rule.fault.kind, stage, operation) ||
        !matches_operation(rule, operation) || !std::bernoulli_distribution(rule.probability)(random_)) {
      continue;
    }
    ++rule.injected_count;
    rule.fault.generation = rules_changed_.get_generation();
    return rule.fault;
  }
  return std::nullopt;
}

}  // namespace fstore
