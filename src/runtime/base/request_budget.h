#pragma once

#include <algorithm>

namespace fstore {

// Limits additional requests to a share of the clients' requests, plus a burst.
class RequestBudget {
 public:
  static constexpr double kCapacity = 256;

  explicit RequestBudget(double share) : share_(share) {}

  void record_request() { add_tokens(share_); }
  void add_tokens(double count) { balance_ = std::min(balance_ + count, kCapacity); }
  [[nodiscard]] bool has_tokens(double count) const { return balance_ >= count; }
  // A request that correctness requires is sent without a token too, and delays the optional ones.
  void spend_token() { balance_ = std::max(balance_ - 1, -kCapacity); }

 private:
  double share_;
  double balance_ = kCapacity;
};

}  // namespace fstore
