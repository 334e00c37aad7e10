#include "adoption_designs/design.h"

namespace fstore::experiment {

const Design& get_design() {
  static constexpr Design kDesign{Planning::FSTORE_PLANNING, FSTORE_INVALIDATES_ALL_HANDLES};
  return kDesign;
}

}  // namespace fstore::experiment
