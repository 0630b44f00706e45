// The planner's constants. One set serves every network size; journal/planner-rules.md has the
// measurements.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace blockrelay {

/// A symbol with its framing and its DTLS, UDP and IP headers.
constexpr double kSymbolWireBytes = 1'232;

// Timers. Shorter ones react sooner, and cost wake-ups, statuses and duplicates.
/// The least time between two ticks. The most is kLatencyMargin, which the peers allow for.
constexpr Duration kMinTickInterval = 8ms;
/// The tick intervals between statuses that report no urgent change.
constexpr int kTicksPerStatus = 7;
/// How much an arrival may deviate from its expected time, and what a new parent must gain.
constexpr Duration kLatencyMargin = 25ms;
/// A parent, root, stripe or stream that makes no progress for this long has stalled.
constexpr Duration kDataTimeout = 150ms;

// Offers. More offers and pushes save round trips, and cost duplicates and queueing.
/// The typical latency from the producer to a root, and from a root to its peers.
constexpr Duration kRootLatency = 45ms;
/// The probability that an offer becomes a subscription falls from 1 to the minimum, at a slope of
/// 1 per kOfferDecayLatency of its path beyond kRootLatency.
constexpr Duration kOfferDecayLatency = 100ms;
constexpr double kMinOfferProbability = 0.25;
/// A rare stripe follows its offer if the path from its root to the peer is this short.
constexpr Duration kPushLatency = 140ms;
/// A peer whose answers wait this long in a queue gets every stripe unasked. Lower values take
/// jitter for a queue.
constexpr Duration kMinPushQueueDelay = 35ms;
/// A shorter stream is budgeted as if it took this long, which lets small blocks flood.
constexpr Duration kMinStreamDuration = 70ms;

// Send order.
/// A short path to the subscriber implies a large subtree, so higher values favour such subtrees
/// over leaves.
constexpr double kPathWeight = 2.5;
/// Lets a late stripe's manifest overtake the body of an early one, because the match waits for it.
constexpr Duration kManifestRankLead = 500ms;
/// A peer that subscribes to more stripes gets only idle uplink. Lower values protect other
/// subscribers from a greedy one, and slow a node that has few parents.
constexpr int kFairStripeCount = 11;
/// From the completion of most peers until a stream yields to newer ones. Lower values starve the
/// last peers of a fork; higher values let requests for an old block slow a new one.
constexpr Duration kStaleDelay = 1s;

// Concurrent streams (see StreamOrder).
/// A stream's turn follows that of its predecessor by half of the predecessor's nominal duration,
/// or this time. It covers the start, at which no symbol shows which stream has the links.
constexpr Duration kMaxTurnInterval = 250ms;
/// The share of its usual need that a node assumes if a preceding competitor will supply the rest.
constexpr double kCompetitorNeedShare = 0.15;
/// Replaces kOverSubscription and the manifest's redundancy while a surplus symbol would displace a
/// needed one.
constexpr double kExactSubscription = 1.02;

// Subscription limits. Higher values cost surplus symbols; lower values cost round trips.
/// Requested symbols over missing symbols.
constexpr double kOverSubscription = 1.2;
/// Replace that factor for the manifest. The stripes of precomputed trees arrive more evenly.
constexpr double kManifestRedundancy = 1.4;
constexpr double kPrecomputedManifestRedundancy = 1.1;
/// Bounds that redundancy beyond kExactSubscription. It saves a fixed time, which is not worth a
/// share of a long manifest.
constexpr double kMaxRedundantManifestSymbolCount = 170;
/// A stream that a typical uplink sends within its median round trip fills that time with surplus
/// symbols, up to the factor, so that its earliest stripes suffice (journal/any-traffic.md).
constexpr double kMaxSurplusFactor = 2;
/// Replaces kPushLatency at that factor. Higher values add only duplicates.
constexpr double kSurplusPushRoundTripCount = 1.2;
/// A node has enough symbols about this long plus the stream's nominal duration after its
/// announcement, so later pushes would be duplicates.
constexpr Duration kPushMargin = 30ms;
/// A stripe that has delivered some share of its expected symbols may carry this multiple of that
/// share of its expected manifest. The extension is sent this many times slower than the stripe.
constexpr double kManifestExtensionFactor = 2.5;
/// The most that a stripe carries of an estimated need or deficit, as a multiple of an equal share.
constexpr double kNeedEstimateFactor = 1.5;
/// The need that a node assumes while it awaits a sample, and a producer without a history.
constexpr double kNominalNeedFraction = 0.055;
/// A smaller body has no sample, which would cost more time on each hop than it saves.
constexpr std::uint32_t kMinSampledRowCount = 200;
/// A need above this multiple of the neighbourhood's median is left to the fetch.
constexpr double kOutlierFactor = 2.5;

// Parents and roots.
/// The stripes that a peer gets before it has delivered a symbol. Higher values save a round trip
/// when one peer has many stripes first, and let a false offer delay more of them.
constexpr std::uint32_t kInitialStripeQuota = 3;
/// The weight of a new parent's queue, which its other neighbours are about to lengthen too.
constexpr int kSwitchQueueWeight = 2;
/// The weight of a standing queue on a root's link. It delays the whole stripe, and the flow that
/// keeps it filled takes half of the uplink.
constexpr int kRootQueueWeight = 4;
/// The latency that one stripe is worth, as a root's load or as a peer's failure score (see
/// PeerHistory).
constexpr double kStripeCostMs = 80;
/// A downlink is the bottleneck if it has been full below this multiple of the stream's rate.
constexpr double kBottleneckRateFactor = 1.2;
/// Bounds how long after the announcement a claimed path can make a node wait for a stripe.
constexpr Duration kMaxPrecomputedDelay = 250ms;

// Precomputed trees.
/// Shorter rounds and more moves converge sooner, but cost idle traffic and overshoot.
constexpr Duration kTreeRoundInterval = 80ms;
constexpr std::uint32_t kTreeMovePercent = 12;
/// Younger trees are slower than offers. Each stripe that later changes its root adds half of this
/// time, because the paths through the old roots disappear slowly.
constexpr Duration kMinTreeAge = 1300ms;
/// The sustained traffic is at most this share of the uplink, and of 50 Mbit/s. The token bucket
/// holds the traffic of the period.
constexpr double kTreeUplinkShare = 0.0065;
constexpr double kTreeReferenceUplinkRate = 6.25e6;
constexpr Duration kTreeBudgetPeriod = 30s;
/// The load cost of a parent whose uplink is just fully used. Higher values trade path latency for
/// shorter queues.
constexpr double kLoadCostMs = 25;
/// More stripes from one parent shorten paths, and make that parent's failure cost more.
constexpr int kMaxPrecomputedStripeCount = 8;

// Holders as sources.
/// A smaller body spreads within a round trip of its first holders, so they would add only
/// duplicates.
constexpr std::uint32_t kMinRegeneratedRowCount = 2'048;
/// The producer signs this multiple of the expected body positions, which bounds what holders can
/// regenerate.
constexpr double kSignedPositionFactor = 1.6;
/// Each stripe carries the descriptor of one round in this many ahead of its symbols. Lower values
/// make signatures arrive sooner, and cost descriptors whose symbols nobody requests.
constexpr std::uint32_t kLeadDescriptorStride = 4;
/// A holder regenerates symbols for a peer that needs this multiple of the holder's own need, and
/// that will be incomplete after this many round trips.
constexpr double kRegenerationNeedFactor = 1.2;
constexpr double kRegenerationRoundTripCount = 1.5;
/// The share of a subscriber's deficit that a holder sends on each stripe, even beyond the limit.
constexpr double kHolderShare = 0.25;
/// The most that it sends on all of them, because the subscriber has other parents too.
constexpr double kMaxHolderTotalShare = 0.75;
/// An arriving stripe moves to a holder if the deficit would last this many of its round trips.
constexpr double kHolderSwitchRoundTripCount = 2.5;
constexpr int kMaxHolderStripeCount = 4;
/// The time that one more stripe at the same holder costs.
constexpr Duration kHolderStripeCost = 20ms;

/// The producer generates symbols this long before its uplink can send them.
constexpr Duration kGeneratorLead = 300ms;

// Fallback to the fetch, which starts only if a peer holds the block. An earlier fetch shortens a
// stall, and competes with a stream that is merely slow.
/// A fetch replaces no stream that is younger than this, or that will complete within this time.
constexpr Duration kFetchDuration = 400ms;
/// The stall after which an overloaded node fetches, which adds to its load.
constexpr Duration kOverloadedDataTimeout = 750ms;
/// Bounds how long a slow stream can postpone an overloaded node's fetch.
constexpr Duration kMaxOverloadedStreamDuration = 8s;
/// A stream that arrives at this share of the node's uplink rate is long rather than slow.
constexpr double kMinRateShare = 0.2;

}  // namespace blockrelay
