#include <boost/json/basic_parser_impl.hpp>

#include "admin/transfer/record_parser.h"
#include "admin/transfer/text.h"

namespace fstore::transfer {
namespace {

namespace json = boost::json;

constexpr size_t kMaxDepth = 256;

// Passes the members of one object to a RecordAssembler. A value that stays JSON loses its white space, and keeps the
// order of its members and the digits of its numbers.
class MemberHandler {
 public:
  // NOLINTBEGIN(readability-identifier-naming): Boost.JSON defines the names.
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  MemberHandler(const FieldMapping& mapping, RecordAssembler& assembler) : mapping_(mapping), assembler_(assembler) {}

  [[nodiscard]] const Status& get_status() const { return status_; }

  static bool on_document_begin(json::error_code& /*error*/) { return true; }
  static bool on_document_end(json::error_code& /*error*/) { return true; }
  static bool on_comment_part(json::string_view /*text*/, json::error_code& /*error*/) { return true; }
  static bool on_comment(json::string_view /*text*/, json::error_code& /*error*/) { return true; }

  bool on_object_begin(json::error_code& /*error*/) { return open_container('{'); }
  bool on_array_begin(json::error_code& /*error*/) { return open_container('['); }
  bool on_object_end(size_t /*size*/, json::error_code& /*error*/) { return close_container('}'); }
  bool on_array_end(size_t /*size*/, json::error_code& /*error*/) { return close_container(']'); }

  bool on_key_part(json::string_view text, size_t /*size*/, json::error_code& /*error*/) { return add_part(text); }
  bool on_string_part(json::string_view text, size_t /*size*/, json::error_code& /*error*/) { return add_part(text); }
  bool on_number_part(json::string_view text, json::error_code& /*error*/) { return add_part(text); }

  bool on_key(json::string_view last_part, size_t /*size*/, json::error_code& /*error*/) {
    const std::string_view name = join_parts(last_part);
    if (depth_ > 1) {
      append_json_string(begin_element(), name);
      output_->push_back(':');
      return true;
    }
    const Result<std::optional<Field>> field = mapping_.classify_field(name);
    if (!field) return keep_status(tl::unexpected(field.error()));
    field_ = *field;
    if (field_) field_name_ = name;
    field_text_.clear();
    output_ = field_ ? &field_text_ : &assembler_.begin_member(name);
    return true;
  }

  bool on_string(json::string_view last_part, size_t /*size*/, json::error_code& /*error*/) {
    const std::string_view text = join_parts(last_part);
    if (depth_ == 1 && field_) return keep_status(assembler_.set_field(*field_, field_name_, text));
    append_json_string(begin_element(), text);
    return true;
  }

  bool on_int64(int64_t /*value*/, json::string_view text, json::error_code& /*error*/) { return add_number(text); }
  bool on_uint64(uint64_t /*value*/, json::string_view text, json::error_code& /*error*/) { return add_number(text); }
  bool on_double(double /*value*/, json::string_view text, json::error_code& /*error*/) { return add_number(text); }
  bool on_bool(bool value, json::error_code& /*error*/) { return add_literal(value ? "true" : "false"); }
  bool on_null(json::error_code& /*error*/) { return add_literal("null"); }

 private:
  // A failure is reported after the line, so the parser need not stop.
  bool keep_status(Status status) {
    if (status_) status_ = std::move(status);
    return true;
  }

  bool add_part(std::string_view text) {
    parts_.append(text);
    return true;
  }

  std::string_view join_parts(std::string_view last_part) {
    if (parts_.empty()) return last_part;
    joined_parts_.swap(parts_.append(last_part));
    parts_.clear();
    return joined_parts_;
  }

  std::string& begin_element() {
    if (!output_->empty() && std::string_view("{[:").find(output_->back()) == std::string_view::npos) {
      output_->push_back(',');
    }
    return *output_;
  }

  bool finish_element(bool is_number) {
    if (depth_ != 1 || !field_) return true;
    if (is_number || field_ == kValueField) return keep_status(assembler_.set_field(*field_, field_name_, field_text_));
    return keep_status(make_error(ErrorCode::kInvalidArgument, "the field {} is {}; expected a string or a number",
                                  quote_for_message(field_name_), quote_for_message(field_text_)));
  }

  bool add_number(std::string_view last_part) {
    begin_element().append(join_parts(last_part));
    return finish_element(true);
  }

  bool add_literal(std::string_view text) {
    begin_element().append(text);
    return finish_element(false);
  }

  bool open_container(char bracket) {
    if (depth_++ > 0) begin_element().push_back(bracket);
    return true;
  }

  bool close_container(char bracket) {
    if (--depth_ > 0) output_->push_back(bracket);
    return finish_element(false);
  }

  const FieldMapping& mapping_;
  RecordAssembler& assembler_;
  Status status_;
  size_t depth_ = 0;
  std::optional<Field> field_;  // Of the current top-level member.
  std::string field_name_;
  std::string field_text_;
  std::string* output_ = &field_text_;  // Receives that member's JSON text.
  std::string parts_;
  std::string joined_parts_;
};

Status parse_object(json::basic_parser<MemberHandler>& parser, std::string_view text) {
  parser.reset();
  json::error_code error;
  const size_t length = parser.write_some(false, text.data(), text.size(), error);
  if (!error && length < text.size()) error = json::error::extra_data;
  if (error == json::error::too_deep) {
    return make_error(ErrorCode::kInvalidArgument, "the JSON is nested deeper than {} levels", kMaxDepth);
  }
  if (error) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid JSON near byte {} ({}); each line must hold exactly one complete object", length + 1,
                      error.message());
  }
  return parser.handler().get_status();
}

class JsonLinesParser final : public RecordParser {
 public:
  explicit JsonLinesParser(const FieldMapping& mapping) : mapping_(mapping) {}

  [[nodiscard]] size_t find_last_record_end(std::string_view text) const override { return text.rfind('\n') + 1; }

  Status parse_records(std::string_view text, uint64_t& line, RecordHandler handle_record) const override {
    RecordAssembler assembler(mapping_, FileFormat::kJsonLines);
    json::basic_parser<MemberHandler> parser({.max_depth = kMaxDepth}, mapping_, assembler);
    for (; !text.empty(); ++line) {
      const std::string_view object = take_line(text, '\n');
      const size_t start = object.find_first_not_of(" \t\r\n");
      if (start == std::string_view::npos) continue;
      if (object[start] != '{') {
        return make_error(ErrorCode::kInvalidArgument, "expected one JSON object on each line, but found {}{}",
                          quote_for_message(object), object[start] == '[' ? "; convert an array with jq -c '.[]'" : "");
      }
      FSTORE_RETURN_IF_ERROR(parse_object(parser, object));
      FSTORE_RETURN_IF_ERROR(assembler.finish_record().and_then(handle_record));
    }
    return {};
  }

 private:
  const FieldMapping& mapping_;
};

}  // namespace

std::unique_ptr<RecordParser> create_json_lines_parser(const FieldMapping& mapping) {
  return std::make_unique<JsonLinesParser>(mapping);
}

}  // namespace fstore::transfer
