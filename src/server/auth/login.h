#pragma once

#include "server/auth/authenticator.h"

namespace fstore {

// The user of one connection, followed through changes of the users file.
class Login {
 public:
  // Without an `authenticator`, the connection may do everything. With one, it starts unauthenticated.
  explicit Login(const Authenticator* authenticator)
      : authenticator_(authenticator),
        permissions_(authenticator == nullptr ? &Permissions::get_unrestricted() : &kNoPermissions) {}

  [[nodiscard]] bool is_authenticated() const { return permissions_ != &kNoPermissions; }
  // Empty unless is_authenticated(). Valid until the next non-const call.
  [[nodiscard]] const Permissions& get_permissions() const { return *permissions_; }
  [[nodiscard]] std::string_view get_user_name() const {
    if (user_) return user_->name;
    return is_authenticated() ? "default" : "";
  }

  // Null ends the authentication.
  void set_user(UserPointer user) {
    user_ = std::move(user);
    permissions_ = user_ ? &user_->permissions : &kNoPermissions;
  }
  // Applies a change of the user's entry, and returns whether there was one.
  bool refresh_user() {
    if (!user_ || !user_->is_outdated.load()) [[likely]]
      return false;
    set_user(authenticator_->find_current_version(*user_));
    return true;
  }

 private:
  static inline const Permissions kNoPermissions{};

  const Authenticator* authenticator_;
  const Permissions* permissions_;
  UserPointer user_;
};

}  // namespace fstore
