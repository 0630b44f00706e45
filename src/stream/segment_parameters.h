// The constants for a list's segments. journal/segment-sequence.md has the measurements.
#pragma once

#include "stream/geometry.h"
#include "stream/parameters.h"

namespace blockrelay {

constexpr Duration kSegmentTickInterval = 12ms;

// Offers and send order.
/// The producer announces a segment this long before its uplink can send it. A shorter lead leaves
/// the answers to the offers on the critical path; a longer one chooses parents by older loads.
constexpr Duration kSegmentLead = 300ms;
/// A relay promises no more than it sends in this time. A shorter window leaves it idle
/// while offers are unanswered; a longer one lets a slow relay queue what a fast one could send.
constexpr Duration kOfferWindow = 250ms;
/// Replaces that for this long after a list's first announcement. All relays start with an empty
/// window, so those near the roots would take too many subscribers (journal/capacity.md).
constexpr Duration kInitialOfferWindow = 175ms;
constexpr Duration kInitialOfferDuration = 500ms;
/// An uplink counts as at most this multiple of the median, so a false claim gains little.
constexpr double kMaxRelativeUplinkBonus = 1.2;
/// The rank that a peer loses with each multiple of the median uplink that it has less.
constexpr Duration kSlowUplinkPenalty = 450ms;
/// The rank that an offer loses if all peers have its stripe. Higher values spread a new stripe
/// sooner, and leave the last peers of an old one waiting.
constexpr Duration kCommonStripePenalty = 300ms;
/// A root offers its stripe to so many peers even if its window is full.
constexpr int kMinRootOfferCount = 3;
/// A root's uplink counts as at most this multiple of the median, and as at most the producer's.
constexpr double kMaxRootUplinkFactor = 2;
/// The share of the offer window that one slow or greedy subscriber can occupy.
constexpr double kMaxPeerWindowShare = 0.5;
/// The weights of a stripe's path, against its segment's nominal time, in the order of offers and
/// of symbols. Higher values favour new copies near the roots over the leaves of older segments.
constexpr double kOfferPathWeight = 4.3;
constexpr double kSegmentPathWeight = 5;
/// A node with a saturated downlink takes parents for as much as it receives in this time.
constexpr Duration kReceiveWindow = 400ms;

// The start and the end of a list (journal/slow-downlinks.md).
/// The segments that begin within these bytes follow their offers unasked, because no earlier
/// symbols occupy the links during the answers' round trip.
constexpr std::size_t kPushedListBytes = 20'000'000;
/// The segments that fewer bytes follow have no time for a repair or for a higher limit. They are
/// requested with these multiples of their need.
constexpr std::size_t kFinalListBytes = 25'000'000;
constexpr double kFinalManifestRedundancy = 1.1, kFinalBodyRedundancy = 1.07;
/// Only the subscribers of these stripes get a later segment's sample. Two parents tolerate one
/// fault, and the other copies would be 0.6% of a node's bytes.
constexpr StripeMask kSampleStripes = 0x0101;

// The producer's symbols.
/// A segment's first encoding pass covers this multiple of the median need.
constexpr double kSegmentEncodingFactor = 1.1;
/// The needs within this many square roots of the median need count as typical.
constexpr double kTypicalNeedDeviationCount = 1.5;
/// The positions beyond the typical need follow all others. Each further one is due this much
/// later, so that a few missing symbols of a late segment precede many of an early one.
constexpr Duration kSurplusRank = 1h;
constexpr Duration kSurplusPositionInterval = 40ms;

// Failures. The lateness of a stripe counts from SegmentSchedule::due_time.
/// A peer has fallen silent if its last packet is this much older than that of most peers.
constexpr Duration kSilenceTimeout = 250ms;
/// A parent has timed out if it holds requested symbols and sends none for this long, beyond its
/// queue. A root has if no other peer has its stripe this long after they have the other stripes.
constexpr Duration kWithholdingTimeout = 200ms;
/// A peer that has timed out is avoided for this long, or until it delivers a symbol.
constexpr Duration kAvoidanceDuration = 4s;
/// A stripe that has stopped, or that still arrives, may move to a peer that has it once it is this
/// late. Lower values cost duplicates.
constexpr Duration kStoppedStripeLateness = 400ms;
constexpr Duration kArrivingStripeLateness = 600ms;
/// No stripe moves sooner while other segments can fill a bottleneck, because each duplicate would
/// then delay the list's end.
constexpr Duration kBacklogStripeLateness = 2s;
/// The other stripes replace one that no peer has, or any that is unfinished, once it is this late.
/// Lower values cost surplus symbols on the whole path from the producer.
constexpr Duration kAbsentStripeLateness = 200ms;
constexpr Duration kUnfinishedStripeLateness = 700ms;
/// Replaces that once the rest of the list arrives within kReceiveWindow.
constexpr Duration kEndingStripeLateness = 400ms;
/// No stripe counts as absent before this share of them is finished.
constexpr double kMinFinishedShare = 0.4;
/// A node that receives no symbol of any segment for this long repairs all stripes at once.
constexpr Duration kSequenceIdleTimeout = 90ms;

// Competitors.
/// A list yields to each competitor for this multiple of its nominal duration, which omits the
/// start, the framing and the decoding. With less, it would be matched before that block exists.
constexpr double kListYieldFactor = 2;

}  // namespace blockrelay
