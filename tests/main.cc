#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // Creates the default logger before any thread starts: TSan cannot see the synchronization inside libspdlog.
  spdlog::set_level(spdlog::level::info);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
