// The identity of a link, and the containers that are keyed by it.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/check.h"

namespace blockrelay {

constexpr std::size_t kMaxLinkCount = 128;

/// generation * kMaxLinkCount + index. The driver gives a new link the lowest unused index and that
/// index's next generation, so state that is keyed by the ID of a closed link never applies to a
/// later link.
using LinkId = std::uint32_t;

constexpr std::size_t get_link_index(LinkId link_id) { return link_id % kMaxLinkCount; }
/// Returns the ID of the next link with the same index.
constexpr LinkId get_next_generation(LinkId link_id) { return link_id + kMaxLinkCount; }

/// A set of open links. It stores only indexes, so its owner must reset a link that closes.
class LinkSet {
 public:
  LinkSet() = default;
  explicit LinkSet(std::bitset<kMaxLinkCount> indexes) : indexes_(indexes) {}

  bool operator[](LinkId link_id) const { return indexes_[get_link_index(link_id)]; }
  auto operator[](LinkId link_id) { return indexes_[get_link_index(link_id)]; }
  LinkSet& set(LinkId link_id, bool is_member = true) {
    (*this)[link_id] = is_member;
    return *this;
  }
  LinkSet& reset(LinkId link_id) { return set(link_id, false); }
  bool any() const { return indexes_.any(); }
  bool none() const { return indexes_.none(); }
  std::size_t count() const { return indexes_.count(); }

  LinkSet operator~() const { return LinkSet(~indexes_); }
  LinkSet operator&(const LinkSet& other) const { return LinkSet(indexes_ & other.indexes_); }
  LinkSet operator|(const LinkSet& other) const { return LinkSet(indexes_ | other.indexes_); }
  LinkSet& operator&=(const LinkSet& other) { return *this = *this & other; }
  LinkSet& operator|=(const LinkSet& other) { return *this = *this | other; }
  bool operator==(const LinkSet&) const = default;

  /// Returns the index of the first member after previous_index in cyclic order.
  std::size_t find_next_index(std::size_t previous_index) const {
    BLOCKRELAY_DEBUG_CHECK(any());
    const std::size_t index = indexes_._Find_next(previous_index);
    return index < kMaxLinkCount ? index : indexes_._Find_first();
  }

  /// Calls visitor with the index of each member at the time of the call.
  void visit_indexes(auto visitor) const {
    const auto indexes = indexes_;
    for (auto index = indexes._Find_first(); index < kMaxLinkCount;
         index = indexes._Find_next(index)) {
      visitor(index);
    }
  }

 private:
  std::bitset<kMaxLinkCount> indexes_;
};

/// A value for each open link, with O(1) lookup. The ID of an earlier generation finds nothing.
/// emplace invalidates references.
template <typename Value>
class LinkMap {
 public:
  Value& emplace(LinkId link_id, Value value = {}) {
    const std::size_t index = get_link_index(link_id);
    if (index >= slots_.size()) slots_.resize(index + 1);
    BLOCKRELAY_CHECK(!slots_[index]);
    return slots_[index].emplace(link_id, std::move(value)).second;
  }
  void erase(LinkId link_id) {
    if (contains(link_id)) slots_[get_link_index(link_id)].reset();
  }

  bool contains(LinkId link_id) const {
    const std::size_t index = get_link_index(link_id);
    return index < slots_.size() && slots_[index] && slots_[index]->first == link_id;
  }
  const Value& at(LinkId link_id) const {
    BLOCKRELAY_CHECK(contains(link_id));
    return slots_[get_link_index(link_id)]->second;
  }
  Value& at(LinkId link_id) {
    BLOCKRELAY_CHECK(contains(link_id));
    return slots_[get_link_index(link_id)]->second;
  }
  /// Returns the ID of the open link with index.
  LinkId get_link_id(std::size_t index) const {
    BLOCKRELAY_CHECK(index < slots_.size() && slots_[index]);
    return slots_[index]->first;
  }

  /// Calls visitor with the ID and the value of each link, in the order of their indexes.
  void visit_entries(auto visitor) {
    for (auto& slot : slots_) {
      if (slot) visitor(slot->first, slot->second);
    }
  }
  void visit_entries(auto visitor) const {
    for (const auto& slot : slots_) {
      if (slot) visitor(slot->first, slot->second);
    }
  }

 private:
  std::vector<std::optional<std::pair<LinkId, Value>>> slots_;
};

}  // namespace blockrelay
