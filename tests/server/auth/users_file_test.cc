#include "server/auth/users_file.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "support/temporary_directory.h"

namespace fstore {
namespace {

using testing::HasSubstr;

// From Python's hashlib.scrypt(b"password", salt=b"0123456789abcdef", n=16, r=8, p=1, dklen=32).
const std::string kHash = "$scrypt$ln=4,r=8,p=1$MDEyMzQ1Njc4OWFiY2RlZg$jU+wVnnRO8xMJ6kk2pn2W1IFgOT9r8PK+dHZ+HH3bt4";

TEST(PrefixSetTest, AgreesWithALinearSearch) {
  std::mt19937 random(1);
  const auto draw_name = [&](size_t min_size) {
    std::string name(min_size + random() % 4, '\0');
    for (char& byte : name) byte = std::string_view("\0a\x80\xFF", 4)[random() % 4];
    return name;
  };
  for (int round = 0; round < 500; ++round) {
    PrefixSet set;
    std::vector<std::string> prefixes(random() % 8);
    for (std::string& prefix : prefixes) set.add_prefix(prefix = draw_name(round % 50 == 0 ? 0 : 1));
    EXPECT_TRUE(std::ranges::is_sorted(set.get_prefixes()));
    for (int count = 0; count < 50; ++count) {
      const std::string name = draw_name(1);
      const auto is_prefix = [&](const std::string& prefix) { return name.starts_with(prefix); };
      ASSERT_EQ(set.contains_name(name), std::ranges::any_of(prefixes, is_prefix));
      ASSERT_LE(std::ranges::count_if(set.get_prefixes(), is_prefix), 1);
    }
  }
}

TEST(PasswordHashTest, VerifiesAHashOfAnotherImplementation) {
  const PasswordHash hash = PasswordHash::parse_text(kHash).value();
  EXPECT_TRUE(hash.verify_password("password"));
  EXPECT_FALSE(hash.verify_password("Password"));
  EXPECT_EQ(hash.format_text(), kHash);
}

TEST(PasswordHashTest, IsSaltedAndRoundTrips) {
  for (const auto& cost : {std::optional<PasswordHash::ScryptCost>(), std::optional(PasswordHash::ScryptCost{4})}) {
    const PasswordHash hash = PasswordHash::create("password", cost);
    EXPECT_NE(hash.digest, PasswordHash::create("password", cost).digest);
    EXPECT_EQ(PasswordHash::parse_text(hash.format_text()).value(), hash);
    EXPECT_TRUE(hash.verify_password("password"));
    EXPECT_FALSE(hash.verify_password(""));
  }
}

TEST(UsersFileTest, AcceptsTheOutputOfCommonEditors) {
  const std::vector<UserEntry> entries =
      parse_users("\xEF\xBB\xBF# Users\r\n\r\n  first\t" + kHash + "  write=a%20%2a* monitor # note\r\nsecond " + kHash)
          .value();
  ASSERT_EQ(entries.size(), 2);
  const Permissions& first = entries[0].permissions;
  EXPECT_TRUE(first.can_write("a *1") && first.can_read("a *") && first.has_right(Right::kMonitor));
  EXPECT_FALSE(first.can_read("a 1") || first.has_right(Right::kPromote));
  EXPECT_EQ(entries[1].permissions, Permissions());
}

TEST(UsersFileTest, NamesTheLineAndTheCauseOfAnError) {
  const std::string fields = kHash.substr(kHash.find("p=1") + 3);
  for (const auto& [line, cause] : std::vector<std::pair<std::string, std::string>>{
           {"user", "not a password hash"},
           {"user secret read=*", "not a password hash"},
           {"user " + kHash.substr(0, kHash.size() - 4), "digest"},
           {"user $scrypt$ln=17,r=8,p=1" + fields, "64 MiB"},
           {"user $scrypt$ln=70,r=8,p=1" + fields, "64 MiB"},
           {"user $scrypt$ln=16,r=1,p=1" + fields, "invalid"},
           {"user $scrypt$ln=4,r=8" + fields, "ln=N,r=N,p=N"},
           {"user " + kHash + " monitor secret", "right 2: expected"},
           {"user " + kHash + " read=shop", "end in '*'"},
           {"user " + kHash + " read=a*,write=a*", "%2A"},
           {"user " + kHash + " read=%4*", "hexadecimal"},
           {"us\x01r " + kHash, "user name"},
           {"first " + kHash, "line 1 has the same user"},
       }) {
    const auto entries = parse_users(fmt::format("first {}\n\n{}\n", kHash, line));
    ASSERT_FALSE(entries) << line;
    EXPECT_THAT(entries.error().message, AllOf(HasSubstr("line 3"), HasSubstr(cause), Not(HasSubstr("secret"))));
  }
}

Status set_rights(const std::filesystem::path& path, const std::string& name, const std::string& right) {
  return edit_users_file(path, name, [&](std::optional<UserEntry>& entry) {
    entry = UserEntry{.password_hash = PasswordHash::parse_text(kHash).value(), .rights = {right}};
    return Status();
  });
}

TEST(UsersFileTest, EditKeepsOtherLinesTheModeAndASymbolicLink) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "users";
  const auto link = directory.get_path() / "link";
  ASSERT_TRUE(set_rights(path, "first", "read=*"));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  std::ofstream(path, std::ios::app) << "# Note";
  std::filesystem::permissions(path, std::filesystem::perms(0640));
  std::filesystem::create_symlink(path, link);
  ASSERT_TRUE(set_rights(link, "second", "import"));
  ASSERT_TRUE(set_rights(link, "first", "monitor"));
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  EXPECT_EQ(text.str(), fmt::format("first {0} monitor\n# Note\nsecond {0} import\n", kHash));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0640));
}

TEST(UsersFileTest, ConcurrentEditsLoseNothing) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "users";
  std::vector<std::jthread> threads(16);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] { EXPECT_TRUE(set_rights(path, std::to_string(index), "monitor")); });
  }
  threads.clear();
  EXPECT_EQ(read_users_file(path).value().size(), 16);
}

}  // namespace
}  // namespace fstore
