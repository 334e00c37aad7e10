// Compares codecs on real leaf pages. journal/page-compression.md has the results.
// Usage: page_compression [ROW_COUNT]
#include "storage/format/page_compression.h"

#include <fmt/core.h>
#include <lz4.h>
#include <lz4hc.h>
#include <zstd.h>

#include <functional>
#include <memory>
#include <string>

#include "measurement.h"
#include "storage/format/page.h"
#include "tools/load_generator/json_rows.h"

namespace fstore::experiment {
namespace {

constexpr size_t kPassCount = 5;

struct Codec {
  // Writes to the second argument, and returns the length. Decompression is given a buffer of the plain length.
  using Function = std::function<size_t(std::string_view, std::string&)>;

  std::string name;
  Function compress;
  Function decompress;
};

int get_length(std::string_view bytes) { return static_cast<int>(bytes.size()); }

size_t decompress_lz4(std::string_view input, std::string& output) {
  return LZ4_decompress_safe(input.data(), output.data(), get_length(input), get_length(output));
}

Codec make_product_codec() {
  return {"encode_page",
          [](std::string_view input, std::string& output) { return encode_page(input, output).bytes.size(); },
          decompress_lz4};
}

Codec make_lz4_codec(int high_compression_level) {
  const auto state = std::make_shared<LZ4_streamHC_t>();
  return {high_compression_level == 0 ? "LZ4" : fmt::format("LZ4 HC {}", high_compression_level),
          [=](std::string_view input, std::string& output) -> size_t {
            if (high_compression_level == 0) {
              return LZ4_compress_default(input.data(), output.data(), get_length(input), get_length(output));
            }
            return LZ4_compress_HC_extStateHC(state.get(), input.data(), output.data(), get_length(input),
                                              get_length(output), high_compression_level);
          },
          decompress_lz4};
}

Codec make_zstd_codec(int level) {
  const std::shared_ptr<ZSTD_CCtx> compressor(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::shared_ptr<ZSTD_DCtx> decompressor(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return {fmt::format("zstd {}", level),
          [=](std::string_view input, std::string& output) {
            return ZSTD_compressCCtx(compressor.get(), output.data(), output.size(), input.data(), input.size(), level);
          },
          [=](std::string_view input, std::string& output) {
            return ZSTD_decompressDCtx(decompressor.get(), output.data(), output.size(), input.data(), input.size());
          }};
}

void generate_value(std::string_view format, size_t table, bench::Random& random, std::string& value) {
  const size_t size = 100 + random.draw_below(901);
  if (format == "JSON") return bench::generate_json_row(table, size, random, value);
  value.resize(size);
  std::ranges::generate(
      value, [&] { return format == "hex" ? "0123456789abcdef"[random() % 16] : static_cast<char>(random()); });
}

// Each leaf has the rows of one table.
std::vector<std::string> build_leaves(std::string_view format, size_t row_count, size_t page_bytes) {
  bench::Random random(1, 0);
  std::vector<std::string> leaves;
  std::vector<std::pair<std::string, std::string>> contents;
  for (size_t index = 0, byte_count = 0; index < row_count; ++index) {
    auto& [key, value] = contents.emplace_back(fmt::format("{:012}", index), "");
    generate_value(format, leaves.size(), random, value);
    byte_count += get_stored_size(Row{key, value});
    if (byte_count <= page_bytes) continue;
    contents.pop_back();
    std::vector<Row> rows;
    rows.reserve(contents.size());
    for (const auto& row : contents) rows.push_back({row.first, row.second});
    build_leaf_page(rows, leaves.emplace_back());
    contents.clear();
    byte_count = 0;
  }
  return leaves;
}

void print_measurements(std::string_view title, const std::vector<std::string>& leaves, const Codec& codec) {
  std::string buffer(64 * kKiB, '\0');
  std::vector<std::string> compressed;  // Without the leaves that did not shrink.
  double plain_bytes = 0;
  double stored_bytes = 0;
  for (const std::string& leaf : leaves) {
    const size_t length = std::min(codec.compress(leaf, buffer), leaf.size());
    plain_bytes += static_cast<double>(leaf.size());
    stored_bytes += static_cast<double>(length);
    if (length == leaf.size()) continue;
    std::string restored(leaf.size(), '\0');
    FSTORE_CHECK(codec.decompress(compressed.emplace_back(buffer, 0, length), restored) == leaf.size() &&
                 restored == leaf);
  }
  const auto measure_us_per_page = [&](const std::vector<std::string>& pages, const Codec::Function& function) {
    std::vector<Duration> times(kPassCount);
    for (Duration& time : times) {
      time = measure_cpu_time([&] {
        for (const std::string& page : pages) function(page, buffer);
      });
    }
    return get_percentile_us(times, 50) / static_cast<double>(leaves.size());
  };
  fmt::print("| {} | {} | {:.2f} | {:.1f} | {:.1f} |\n", title, codec.name, plain_bytes / stored_bytes,
             measure_us_per_page(leaves, codec.compress), measure_us_per_page(compressed, codec.decompress));
}

void run_benchmarks(size_t row_count) {
  const std::vector<Codec> codecs = {make_product_codec(), make_lz4_codec(0),  make_lz4_codec(3), make_lz4_codec(9),
                                     make_zstd_codec(-1),  make_zstd_codec(1), make_zstd_codec(3)};
  fmt::print("| Values | Page, KiB | Codec | Ratio | Compress, us/page | Decompress, us/page |\n");
  fmt::print("| --- | --- | --- | --- | --- | --- |\n");
  for (const auto& [format, page_kib] : {std::pair("JSON", 8), {"JSON", 4}, {"JSON", 16}, {"random", 8}, {"hex", 8}}) {
    const std::vector<std::string> leaves = build_leaves(format, row_count, page_kib * kKiB);
    for (const Codec& codec : codecs) print_measurements(fmt::format("{} | {}", format, page_kib), leaves, codec);
  }
}

}  // namespace
}  // namespace fstore::experiment

int main(int argc, char** argv) {
  fstore::experiment::run_benchmarks(argc > 1 ? std::strtoul(argv[1], nullptr, 10) : 40'000);
}
