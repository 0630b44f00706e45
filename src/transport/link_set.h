// Iteration over a LinkSet in time proportional to its members.
#pragma once

#include "transport/transport.h"

namespace blockrelay {

/// Returns the first member after previous_id in cyclic order. Precondition: links.any().
inline LinkId find_next_link(const LinkSet& links, LinkId previous_id) {
  const std::size_t index = links._Find_next(previous_id);
  return static_cast<LinkId>(index < kMaxLinkCount ? index : links._Find_first());
}

template <typename Visitor>
void visit_links(LinkSet links, Visitor visitor) {
  for (auto index = links._Find_first(); index < kMaxLinkCount; index = links._Find_next(index)) {
    visitor(static_cast<LinkId>(index));
  }
}

}  // namespace blockrelay
