// Compresses real leaf pages with LZ4. journal/table-layout.md has the results.
#include <fmt/core.h>
#include <lz4.h>

#include <array>
#include <string>

#include "engine/table/tree_writer.h"
#include "measurement.h"
#include "tools/load_generator/random.h"

namespace fstore::experiment {
namespace {

constexpr size_t kRowCount = 40'000;

std::string generate_random_value(bench::Random& random) {
  std::string value(100 + random.draw_below(901), '\0');
  std::ranges::generate(value, [&] { return static_cast<char>(random()); });
  return value;
}

// An order with fixed field names, enumerations, random identifiers and one to seven items.
std::string generate_json_value(bench::Random& random) {
  constexpr std::array kStatuses = {"pending", "paid", "shipped", "delivered", "refunded"};
  constexpr std::array kWords = {"cotton", "shirt", "blue",  "ceramic", "mug",    "large",   "leather", "wallet",
                                 "steel",  "lamp",  "green", "organic", "coffee", "vintage", "poster",  "wool"};
  const auto draw_word = [&] { return kWords.at(random.draw_below(kWords.size())); };
  const auto draw_number = [&](uint64_t limit) { return random.draw_below(limit); };
  std::string value = fmt::format(
      R"({{"id":"{:016x}{:016x}","customer":{},"status":"{}","created_at":"2026-03-{:02}T{:02}:{:02}:{:02}Z",)"
      R"("currency":"USD","items":[)",
      random(), random(), draw_number(10'000'000), kStatuses.at(draw_number(kStatuses.size())), 1 + draw_number(31),
      draw_number(24), draw_number(60), draw_number(60));
  for (uint64_t count = 1 + draw_number(7); count > 0; --count) {
    value += fmt::format(R"({{"sku":"SKU-{:06}","title":"{} {} {}","quantity":{},"price_cents":{}}}{})",
                         draw_number(1'000'000), draw_word(), draw_word(), draw_word(), 1 + draw_number(4),
                         draw_number(20'000), count > 1 ? "," : "]}");
  }
  return value;
}

struct LeafCollector final : PageSink {
  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    if (PageView(bytes.data()).is_leaf()) leaves.emplace_back(bytes);
    return {};
  }
  void release_page(const PageReference& /*reference*/) override {}

  std::vector<std::string> leaves;
};

void print_measurements(std::string_view name, std::span<const Row> rows, size_t page_bytes) {
  LeafCollector collector;
  write_run(rows, page_bytes, collector);
  const std::vector<std::string>& leaves = collector.leaves;
  std::string buffer(2 * page_bytes, '\0');
  const auto capacity = static_cast<int>(buffer.size());
  const auto compress_page = [&](const std::string& page) {
    const int size = LZ4_compress_default(page.data(), buffer.data(), static_cast<int>(page.size()), capacity);
    return std::string_view(buffer.data(), static_cast<size_t>(size));
  };
  const auto decompress_page = [&](const std::string& page) {
    const int size = LZ4_decompress_safe(page.data(), buffer.data(), static_cast<int>(page.size()), capacity);
    return std::string_view(buffer.data(), static_cast<size_t>(size));
  };

  std::vector<std::string> compressed;
  double plain_bytes = 0;
  double compressed_bytes = 0;
  for (const std::string& leaf : leaves) {
    compressed_bytes += static_cast<double>(compressed.emplace_back(compress_page(leaf)).size());
    plain_bytes += static_cast<double>(leaf.size());
    FSTORE_CHECK(decompress_page(compressed.back()) == leaf);
  }
  const auto measure_us_per_page = [](const std::vector<std::string>& pages, auto process_page) {
    std::vector<Duration> times(5);
    for (Duration& time : times) time = measure_cpu_time([&] { std::ranges::for_each(pages, process_page); });
    return get_percentile_us(times, 50) / static_cast<double>(pages.size());
  };
  fmt::print("| {} | {} | {:.2f} | {:.1f} | {:.1f} |\n", name, page_bytes / kKiB, plain_bytes / compressed_bytes,
             measure_us_per_page(leaves, compress_page), measure_us_per_page(compressed, decompress_page));
}

void run_benchmarks(std::string_view name, std::string (*generate_value)(bench::Random&)) {
  bench::Random random(1, 0);
  std::vector<std::pair<std::string, std::string>> contents(kRowCount);
  std::vector<Row> rows;
  for (auto& [key, value] : contents) {
    key = fmt::format("{:012}", rows.size());
    value = generate_value(random);
    rows.push_back({key, value});
  }
  for (const size_t page_kib : {4, 8, 16, 32}) print_measurements(name, rows, page_kib * kKiB);
}

}  // namespace
}  // namespace fstore::experiment

int main() {
  fmt::print("| Values | Page, KiB | Ratio | Compress, us/page | Decompress, us/page |\n");
  fmt::print("| --- | --- | --- | --- | --- |\n");
  fstore::experiment::run_benchmarks("random", fstore::experiment::generate_random_value);
  fstore::experiment::run_benchmarks("JSON", fstore::experiment::generate_json_value);
}
