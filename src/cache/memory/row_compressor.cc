#include "cache/memory/row_compressor.h"

#include <lz4.h>

#include <array>
#include <optional>
#include <utility>

namespace fstore {
namespace {

// Less would not be worth decoding at every hit.
constexpr size_t kMinSavingDivisor = 4;
constexpr size_t kMinValueBytes = 48;
// The rows between two samples, in dictionaries.
constexpr size_t kSamplingPeriod = 256;
// A new dictionary must save this fraction more. Rows keep their old one, and each takes space in the CPU's cache.
constexpr size_t kMinImprovementDivisor = 8;

}  // namespace

class RowCompressor::Codec {
 public:
  explicit Codec(std::string dictionary_bytes) : dictionary_(new RowDictionary(std::move(dictionary_bytes))) {
    LZ4_initStream(&loaded_stream_, sizeof loaded_stream_);
    LZ4_loadDict(&loaded_stream_, dictionary_->bytes.data(), static_cast<int>(dictionary_->bytes.size()));
  }

  [[nodiscard]] const RowDictionary& get_dictionary() const { return *dictionary_; }

  // The result is valid until the next call.
  std::optional<std::string_view> compress_value(std::string_view value) {
    LZ4_stream_t stream = loaded_stream_;  // Much faster than loading the dictionary again.
    const int length = LZ4_compress_fast_continue(&stream, value.data(), block_.data(), static_cast<int>(value.size()),
                                                  static_cast<int>(value.size() - value.size() / kMinSavingDivisor), 1);
    if (length == 0) return std::nullopt;
    return std::string_view(block_.data(), static_cast<size_t>(length));
  }

  size_t count_compressed_bytes(std::span<const std::string> values) {
    size_t byte_count = 0;
    for (const std::string& value : values) byte_count += compress_value(value).value_or(value).size();
    return byte_count;
  }

 private:
  boost::intrusive_ptr<const RowDictionary> dictionary_;
  LZ4_stream_t loaded_stream_{};
  std::array<char, CachedRow::kMaxBytes> block_{};
};

RowCompressor::RowCompressor(size_t dictionary_bytes) : dictionary_bytes_(dictionary_bytes) {}

RowCompressor::~RowCompressor() = default;

PagePointer RowCompressor::encode_row(const CachedPage& entry) {
  const CachedRow row(entry);
  if (row.get_value().size() < kMinValueBytes) return nullptr;
  sample_value(row.get_value());
  const std::optional<std::string_view> block = codec_ ? codec_->compress_value(row.get_value()) : std::nullopt;
  return block ? row.create_encoded_copy(*block, codec_->get_dictionary()) : nullptr;
}

void RowCompressor::sample_value(std::string_view value) {
  bytes_until_sample_ -= std::min(bytes_until_sample_, value.size());
  if (bytes_until_sample_ > 0) return;
  sample_bytes_ += sample_.emplace_back(value).size();
  if (sample_bytes_ < 2 * dictionary_bytes_ || sample_.size() < 2) return;
  choose_dictionary();
  sample_.clear();
  sample_bytes_ = 0;
  bytes_until_sample_ = kSamplingPeriod * dictionary_bytes_;
}

// Half of the sample is the candidate, and the other half tests it.
void RowCompressor::choose_dictionary() {
  std::string dictionary;
  for (const std::string& value : std::span(sample_).first(sample_.size() / 2)) dictionary += value;
  const std::span<const std::string> test_values = std::span(sample_).subspan(sample_.size() / 2);
  const size_t plain_bytes = sample_bytes_ - dictionary.size();
  const size_t current_bytes = codec_ ? codec_->count_compressed_bytes(test_values) : plain_bytes;
  auto candidate = std::make_unique<Codec>(std::move(dictionary));
  if (candidate->count_compressed_bytes(test_values) < current_bytes - current_bytes / kMinImprovementDivisor) {
    codec_ = std::move(candidate);
  } else if (current_bytes == plain_bytes) {
    codec_.reset();
  }
}

}  // namespace fstore
