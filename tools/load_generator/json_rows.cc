#include "tools/load_generator/json_rows.h"

#include <absl/strings/str_split.h>

#include <array>
#include <map>
#include <vector>

#include "runtime/base/result.h"

namespace fstore::bench {
namespace {

// In a pattern, `<name>` stands for a random entry of the vocabulary `name`.
struct Token {
  std::string_view prefix;
  const std::vector<std::string_view>* choices = nullptr;
};
using Pattern = std::vector<Token>;

// The fields are appended in order while they fit, then array elements, then words of text up to the exact size.
struct RowKind {
  std::vector<Pattern> fields;
  Pattern first_element;
  Pattern element;
};

const std::vector<std::string_view>& get_vocabulary(std::string_view name) {
  const auto split = [](const char* text) {
    std::vector<std::string_view> entries;
    for (const absl::string_view entry : absl::StrSplit(text, ',')) entries.emplace_back(entry.data(), entry.size());
    return entries;
  };
  static const std::map<std::string_view, std::vector<std::string_view>> kVocabularies = {
      {"x", split("0,1,2,3,4,5,6,7,8,9,a,b,c,d,e,f")},
      {"d", split("0,1,2,3,4,5,6,7,8,9")},
      {"n", split("1,2,3,4,5,6,7,8,9")},
      {"s", split("0,1,2,3,4,5")},
      {"flag", split("true,false")},
      {"count", split("1,1,1,1,2,2,3,4")},
      {"cents", split("00,00,50,95,99,99")},
      {"currency", split("USD,USD,USD,EUR,GBP,CAD")},
      {"country", split("US,US,US,DE,GB,CA")},
      {"payment", split("paid,paid,paid,pending,authorized,refunded")},
      {"delivery", split("fulfilled,fulfilled,unfulfilled,partial")},
      {"state", split("active,active,active,draft,archived")},
      {"size", split("Small,Medium,Large,Extra Large")},
      {"color", split("Black,White,Navy,Red,Green,Grey,Natural,Blue")},
      {"material", split("Cotton,Ceramic,Leather,Steel,Organic,Vintage,Wool,Linen,Oak,Glass,Recycled,Handmade")},
      {"product", split("Shirt,Mug,Wallet,Lamp,Coffee,Poster,Scarf,Candle,Notebook,Backpack,Socks,Bottle,Blanket,Hat")},
      {"first", split("Ana,Ben,Chloe,David,Elena,Farid,Grace,Hiro,Ines,James,Kofi,Lena,Maria,Noah,Olivia,Priya")},
      {"last", split("Smith,Garcia,Chen,Miller,Okafor,Novak,Patel,Rossi,Silva,Tanaka,Weber,Wilson,Young,Kim")},
      {"city", split("Austin,Berlin,Chicago,Denver,Leeds,London,New York,Portland,Seattle,Toronto")},
      {"street", split("Main Street,Oak Avenue,Park Road,High Street,Maple Drive,Church Lane,Mill Road")},
      {"phrase", split("Please leave at the front door. ,Gift wrap requested. ,Call before delivery. ,"
                       "Ships within two business days. ,Machine wash cold. ,Returning customer. ,"
                       "Limited edition. ,Discount applied at checkout. ")}};
  return kVocabularies.at(name);
}

Pattern parse_pattern(std::string_view text) {
  Pattern pattern;
  for (size_t start = text.find('<'); start != std::string_view::npos; start = text.find('<')) {
    const size_t end = text.find('>', start);
    pattern.push_back({text.substr(0, start), &get_vocabulary(text.substr(start + 1, end - start - 1))});
    text.remove_prefix(end + 1);
  }
  pattern.push_back({text});
  return pattern;
}

RowKind parse_row_kind(std::initializer_list<std::string_view> fields, std::string_view array_start,
                       std::string_view element) {
  RowKind kind{.element = parse_pattern(element)};
  for (const std::string_view field : fields) kind.fields.push_back(parse_pattern(field));
  kind.first_element = kind.element;
  kind.first_element.insert(kind.first_element.begin(), {array_start});
  kind.element.insert(kind.element.begin(), {","});
  return kind;
}

const RowKind& get_row_kind(history::TableNumber table) {
  constexpr std::string_view kId =
      R"({"id":"<x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x><x>")";
  constexpr std::string_view kTime = R"(,"created_at":"2026-0<n>-1<d>T1<d>:<s><d>:<s><d>Z")";
  static const std::array<RowKind, 3> kRowKinds = {
      parse_row_kind({kId, R"(,"customer_id":<n><d><d><d><d><d><d>)", kTime, R"(,"financial_status":"<payment>")",
                      R"(,"fulfillment_status":"<delivery>")", R"(,"currency":"<currency>")",
                      R"(,"total_price":"<n><d><d>.<d><d>")", R"(,"cancelled_at":null)"},
                     R"(,"line_items":[)",
                     R"({"id":<n><d><d><d><d><d><d><d><d><d>,)"
                     R"("sku":"SKU-<d><d><d><d><d>","title":"<material> <product>","quantity":<count>,)"
                     R"("price":"<n><d>.<cents>","taxable":true,"requires_shipping":<flag>})"),
      parse_row_kind(
          {kId, R"(,"title":"<material> <material> <product>")", kTime, R"(,"status":"<state>")",
           R"(,"vendor":"<last> & <last>")", R"(,"product_type":"<product>")", R"(,"published_scope":"web")"},
          R"(,"variants":[)",
          R"({"id":<n><d><d><d><d><d><d><d><d><d>,)"
          R"("sku":"SKU-<d><d><d><d><d>","title":"<size> / <color>","price":"<n><d>.<cents>",)"
          R"("compare_at_price":null,"inventory_quantity":<n><d>,"grams":<n><d>0})"),
      parse_row_kind({kId, R"(,"email":"<first>.<last><d><d>@example.com")", kTime,
                      R"(,"first_name":"<first>","last_name":"<last>")", R"(,"accepts_marketing":<flag>)",
                      R"(,"orders_count":<n>)", R"(,"total_spent":"<n><d><d>.<d><d>")"},
                     R"(,"addresses":[)",
                     R"({"id":<n><d><d><d><d><d><d><d><d><d>,)"
                     R"("address1":"<n><d><d> <street>","address2":null,"city":"<city>","zip":"<d><d><d><d><d>",)"
                     R"("country_code":"<country>","default":<flag>})")};
  return kRowKinds.at(table % kRowKinds.size());
}

// Returns false, and appends nothing, if `output` would exceed `max_size`.
bool append_pattern(const Pattern& pattern, size_t max_size, Random& random, std::string& output) {
  const size_t previous_size = output.size();
  for (const auto& [prefix, choices] : pattern) {
    if (!prefix.empty()) output.append(prefix);
    if (choices == nullptr) continue;
    const std::string_view choice = (*choices)[random.draw_below(choices->size())];
    if (choice.size() == 1) {
      output.push_back(choice.front());
    } else {
      output.append(choice);
    }
  }
  if (output.size() <= max_size) return true;
  output.resize(previous_size);
  return false;
}

}  // namespace

void generate_json_row(history::TableNumber table, size_t size, Random& random, std::string& output) {
  FSTORE_CHECK(size >= kMinJsonRowSize);
  constexpr std::string_view kNoteStart = R"(,"note":")";
  constexpr std::string_view kNoteEnd = R"("})";
  static const Pattern kPhrase = parse_pattern("<phrase>");
  const RowKind& kind = get_row_kind(table);
  const size_t note_end_offset = size - history::ValueStamp::kSize - kNoteEnd.size();
  const size_t max_size = note_end_offset - kNoteStart.size();

  output.clear();
  for (const Pattern& field : kind.fields) {
    if (!append_pattern(field, max_size, random, output)) break;
  }
  if (append_pattern(kind.first_element, max_size - 1, random, output)) {
    while (append_pattern(kind.element, max_size - 1, random, output)) {
    }
    output.push_back(']');
  }
  output.append(kNoteStart);
  while (output.size() < note_end_offset) append_pattern(kPhrase, SIZE_MAX, random, output);
  output.resize(note_end_offset);
  output.append(kNoteEnd);
  output.resize(size, ' ');
}

}  // namespace fstore::bench
