#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <iterator>
#include <span>
#include <utility>

#include "runtime/base/prefetch.h"
#include "runtime/base/reference_counted.h"

namespace fstore {

inline constexpr size_t kMaxBatchSize = 16;

// An ordered map with O(1) copies: a B+tree whose nodes are shared between copies and duplicated on the first write.
// A batch of changes to one copy therefore duplicates each touched node once. Different copies may be used from
// different threads.
//
// `Value` derives from ReferenceCounted. A key may point into its value, because every key stored in an interior
// node is the smallest key below it.
template <typename Key, typename Value>
class PersistentMap {
 public:
  [[nodiscard]] size_t size() const { return size_; }

  // The value lives as long as a copy of the map that contains it.
  [[nodiscard]] const Value* find(const Key& key) const {
    const Value* value = nullptr;
    find_all({&key, 1}, &value);
    return value;
  }

  // Finds up to kMaxBatchSize keys. They descend level by level, so that their CPU cache misses overlap.
  void find_all(std::span<const Key> keys, const Value** values) const {
    std::fill_n(values, keys.size(), nullptr);
    if (size_ == 0) return;
    std::array<const Node*, kMaxBatchSize> nodes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    std::fill_n(nodes.begin(), keys.size(), &as_node(root_));
    while (!keys.empty() && !nodes[0]->is_leaf) {
      for (size_t index = 0; index < keys.size(); ++index) {
        nodes[index] = &as_node(nodes[index]->slots[nodes[index]->find_index(keys[index])]);
        prefetch_bytes(nodes[index], sizeof(Node));
      }
    }
    for (size_t index = 0; index < keys.size(); ++index) {
      const size_t slot_index = nodes[index]->find_index(keys[index]);
      const auto* value = static_cast<const Value*>(nodes[index]->slots[slot_index].get());
      prefetch_bytes(value, sizeof(Value));
      values[index] = nodes[index]->keys[slot_index] == keys[index] ? value : nullptr;
    }
  }

  // Calls `visit(key, value)` in order, starting at `first_key`, while it returns true.
  void visit_from(const Key& first_key, auto visit) const {
    if (size_ > 0) visit_node(as_node(root_), first_key, visit);
  }

  // Keys that are inserted in ascending order leave the nodes full.
  void insert_or_assign(const Key& key, boost::intrusive_ptr<const Value> value) {
    if (!root_) root_ = new Node;
    const bool is_append = insert_below(root_, key, std::move(value), true);
    if (as_node(root_).keys.size() <= kMaxSlotCount) return;
    auto* parent = new Node;
    parent->is_leaf = false;
    parent->keys.push_back(as_node(root_).keys.front());
    parent->slots.push_back(std::exchange(root_, parent));
    split_child(*parent, 0, is_append);
  }

  void erase(const Key& key) {
    if (find(key) == nullptr) return;
    erase_below(root_, key);
    if (--size_ == 0) root_.reset();
    while (root_ && !as_node(root_).is_leaf && as_node(root_).slots.size() == 1) {
      root_ = Slot(as_node(root_).slots.front());
    }
  }

 private:
  static constexpr size_t kMaxSlotCount = 29;  // A node with 8-byte keys then takes 512 bytes.
  static constexpr size_t kMaxMergedSlotCount = 22;
  using Slot = boost::intrusive_ptr<const ReferenceCounted>;  // A Value in a leaf, otherwise a Node.

  struct Node : ReferenceCounted {
    bool is_leaf = true;
    boost::container::static_vector<Key, kMaxSlotCount + 1> keys;
    boost::container::static_vector<Slot, kMaxSlotCount + 1> slots;

    // The index of the last key that is at most `key`, or 0.
    [[nodiscard]] size_t find_index(const Key& key) const {
      size_t index = 0;
      for (size_t length = keys.size(); length > 1; length -= length / 2) {
        index += keys[index + length / 2] <= key ? length / 2 : 0;
      }
      return index;
    }
    void insert_slot(size_t index, const Key& key, Slot slot) {
      keys.insert(keys.nth(index), key);
      slots.insert(slots.nth(index), std::move(slot));
    }
    void erase_slot(size_t index) {
      keys.erase(keys.nth(index));
      slots.erase(slots.nth(index));
    }
    void append_slots(const Node& source, size_t first_index) {
      keys.insert(keys.end(), source.keys.nth(first_index), source.keys.end());
      slots.insert(slots.end(), source.slots.nth(first_index), source.slots.end());
    }
  };

  static const Node& as_node(const Slot& slot) { return static_cast<const Node&>(*slot); }

  static Node& make_writable(Slot& slot) {
    if (slot->is_shared()) slot = new Node(as_node(slot));
    return const_cast<Node&>(as_node(slot));
  }

  static bool visit_node(const Node& node, const Key& first_key, auto& visit) {
    for (size_t index = node.find_index(first_key); index < node.keys.size(); ++index) {
      if (!node.is_leaf) {
        if (!visit_node(as_node(node.slots[index]), first_key, visit)) return false;
      } else if (node.keys[index] >= first_key) {
        if (!visit(node.keys[index], static_cast<const Value&>(*node.slots[index]))) return false;
      }
    }
    return true;
  }

  // `is_last` is true for the last node of a level. Returns true if `key` is new and the map's greatest.
  bool insert_below(Slot& slot, const Key& key, Slot value, bool is_last) {
    Node& node = make_writable(slot);
    const size_t index = node.find_index(key);
    if (!node.is_leaf) {
      const bool is_append =
          insert_below(node.slots[index], key, std::move(value), is_last && index + 1 == node.keys.size());
      node.keys[index] = as_node(node.slots[index]).keys.front();
      if (as_node(node.slots[index]).keys.size() > kMaxSlotCount) split_child(node, index, is_append);
      return is_append;
    }
    if (!node.keys.empty() && node.keys[index] == key) {
      node.keys[index] = key;
      node.slots[index] = std::move(value);
      return false;
    }
    const size_t new_index = node.keys.empty() || key < node.keys[index] ? index : index + 1;
    node.insert_slot(new_index, key, std::move(value));
    ++size_;
    return is_last && new_index + 1 == node.keys.size();
  }

  static void split_child(Node& parent, size_t index, bool is_append) {
    Node& left = make_writable(parent.slots[index]);
    const size_t left_count = is_append ? kMaxSlotCount : left.keys.size() / 2;
    auto* right = new Node;
    right->is_leaf = left.is_leaf;
    right->append_slots(left, left_count);
    left.keys.resize(left_count);
    left.slots.resize(left_count);
    parent.insert_slot(index + 1, right->keys.front(), right);
  }

  // The key is present.
  static void erase_below(Slot& slot, const Key& key) {
    Node& node = make_writable(slot);
    const size_t index = node.find_index(key);
    if (!node.is_leaf) erase_below(node.slots[index], key);
    if (node.is_leaf || as_node(node.slots[index]).keys.empty()) return node.erase_slot(index);
    node.keys[index] = as_node(node.slots[index]).keys.front();
    merge_with_next_child(node, index);
    if (index > 0) merge_with_next_child(node, index - 1);
  }

  static void merge_with_next_child(Node& parent, size_t index) {
    if (index + 1 == parent.slots.size()) return;
    const Node& right = as_node(parent.slots[index + 1]);
    if (as_node(parent.slots[index]).keys.size() + right.keys.size() > kMaxMergedSlotCount) return;
    make_writable(parent.slots[index]).append_slots(right, 0);
    parent.erase_slot(index + 1);
  }

  Slot root_;
  size_t size_ = 0;
};

}  // namespace fstore
