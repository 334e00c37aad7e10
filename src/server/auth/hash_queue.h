#pragma once

#include <algorithm>
#include <list>
#include <string>
#include <string_view>

namespace fstore {

// The logins that await a password hash. Client hosts take turns, and so do the user names of each host.
template <typename Item>
class HashQueue {
 public:
  void push_item(std::string_view host_name, std::string_view user_name, Item item) {
    Host& host = find_or_create_group(hosts_, host_name);
    User& user = find_or_create_group(host.users, user_name);
    user.items.push_back(std::move(item));
    ++host.item_count;
  }

  // This and the next require an item.
  Item pop_next_item() {
    Host& host = move_front_to_back(hosts_);
    User& user = move_front_to_back(host.users);
    Item item = std::move(user.items.front());
    user.items.pop_front();
    record_removal(host);
    return item;
  }

  // The newest item of the most frequent name of the most frequent host. A tie selects the one whose turn is last.
  Item pop_excess_item() {
    Host& host = *std::ranges::max_element(hosts_.rbegin(), hosts_.rend(), {}, &Host::item_count);
    User& user = *std::ranges::max_element(host.users.rbegin(), host.users.rend(), {},
                                           [](const User& each) { return each.items.size(); });
    Item item = std::move(user.items.back());
    user.items.pop_back();
    record_removal(host);
    return item;
  }

 private:
  struct User {
    std::string name;
    std::list<Item> items;
  };
  struct Host {
    std::string name;
    std::list<User> users;
    size_t item_count = 0;
  };

  template <typename Group>
  static Group& find_or_create_group(std::list<Group>& groups, std::string_view name) {
    const auto group = std::ranges::find(groups, name, &Group::name);
    return group != groups.end() ? *group : groups.emplace_back(Group{.name = std::string(name)});
  }

  template <typename Group>
  static Group& move_front_to_back(std::list<Group>& groups) {
    groups.splice(groups.end(), groups, groups.begin());
    return groups.back();
  }

  void record_removal(Host& host) {
    --host.item_count;
    host.users.remove_if([](const User& user) { return user.items.empty(); });
    hosts_.remove_if([](const Host& each) { return each.item_count == 0; });
  }

  std::list<Host> hosts_;
};

}  // namespace fstore
