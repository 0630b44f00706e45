// The scheduler's constants. One set serves every network size; journal/scheduler.md and
// journal/standing-trees.md have the measurements.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace blockrelay {

/// A symbol with its framing and its DTLS, UDP and IP headers.
constexpr double kSymbolWireBytes = 1'232;

// Timers. Shorter ones react sooner, and cost wake-ups and statuses. Slow links scale all three by
// a factor of up to kMaxTimerScaleFactor, because statuses would otherwise outnumber symbols.
constexpr Duration kTickInterval = 8ms;
/// Changes within this delay share one status.
constexpr Duration kStatusCoalescingDelay = 3ms;
/// Between statuses that only report progress.
constexpr Duration kStatusInterval = 32ms;
/// The position interval above which the timers are scaled.
constexpr Duration kUnscaledInterval = 4ms;
constexpr std::int64_t kMaxTimerScaleFactor = 4;

// Offers. More offers and pushes save round trips, and cost duplicates and queueing.
/// The multiple of its uplink that a node commits to subscriptions, which do not all overlap.
constexpr double kOfferBudget = 1.15;
/// The probability that an unanswered offer becomes a subscription.
constexpr double kOfferWeight = 0.2;
constexpr double kRareOfferWeight = 0.65;
/// A rare stripe follows its offer if the link or the path so far is this short.
constexpr Duration kPushLatency = 70ms;
constexpr Duration kPushPathLatency = 100ms;
/// A stripe is rare while at most this many peers, the parent included, receive it elsewhere.
constexpr std::uint32_t kRarePeerCount = 1;
/// A shorter stream is budgeted as if it took this long, which lets small blocks flood.
constexpr Duration kMinStreamDuration = 60ms;

// Send order. A short path to the subscriber implies a large subtree, so higher weights favour such
// subtrees over leaves.
constexpr double kPathWeight = 4;
constexpr double kLinkRankWeight = 0.6;
constexpr Duration kPushPenalty = 250ms;
/// Manifest positions beyond the expected ones alternate with the body. They begin at the first
/// share of the expected body, and one more manifest is spread over the second. Lower values
/// replace lost stripes sooner, and let needless requests delay the body.
constexpr double kExtensionStartShare = 0.3;
constexpr double kExtensionLengthShare = 0.5;
/// From the completion of most peers until a stream yields to newer ones. Lower values starve the
/// last peers of a fork; higher values let requests for an old block slow a new one.
constexpr Duration kStaleDelay = 1s;
/// A flow keeps the uplink for this long. Longer runs share system calls and wake-ups among more
/// packets, and delay the other flows.
constexpr Duration kRunDuration = 400us;

/// A peer that subscribes to more stripes than this has all of its flows delayed by the penalty.
/// Lower values protect other subscribers from a greedy one, and slow a node that has few parents.
constexpr int kFairStripeCount = 11;
constexpr Duration kExcessPenalty = 1s;

// Subscription limits. Higher values cost surplus symbols; lower values cost round trips.
/// The manifest symbols that a node requests at first, as a multiple of the manifest's rows.
constexpr double kManifestRedundancy = 1.2;
constexpr double kStandingManifestRedundancy = 1.05;
/// Until its deficit is known, a node requests this multiple of what a stripe has delivered, plus
/// the second one for each stripe that a parent has failed. A background stream starts at 1.
constexpr double kEarnedLimitFactor = 2;
constexpr double kFailedStripeLimitFactor = 0.25;
/// Requested symbols over missing symbols.
constexpr double kOverSubscription = 1.2;
/// Until the manifest is matched, a node expects this multiple of its need for earlier blocks.
constexpr double kNeedEstimateFactor = 1.5;
/// The need that a node assumes while it awaits a sample, and a producer without a history.
constexpr double kNominalNeedFraction = 0.055;
/// A node requests at least the body symbols that the stream carries in this time.
constexpr Duration kMinBodyDuration = 6ms;
/// A smaller body has no sample, which would cost more time on each hop than it saves.
constexpr std::uint32_t kMinSampledRowCount = 200;
/// A node whose CPU takes longer to match the manifest stops requesting symbols meanwhile.
constexpr Duration kMatchTimeout = 60ms;
/// A need above this multiple of the neighbourhood's median is left to the fetch.
constexpr double kOutlierFactor = 2.5;

// Parent switching. Lower timeouts and costs repair a slow path sooner, and cause duplicates.
/// The stripes that a peer gets before it has delivered a symbol. Higher values save a round trip
/// when one peer has many stripes first, and let a false offer delay more of them.
constexpr std::uint32_t kUnearnedStripeCount = 3;
constexpr Duration kDataTimeout = 150ms;
/// Added to the round trip that a new parent has for its first symbol.
constexpr Duration kSwitchGrace = 20ms;
constexpr Duration kSwitchMargin = 25ms;
/// Cost of a peer whose load exceeds kOfferBudget by its whole uplink.
constexpr Duration kSwitchLoadCost = 150ms;
constexpr double kSwitchRttWeight = 0.6;
constexpr double kSwitchQueueWeight = 2;
constexpr Duration kTimeoutPenalty = 200ms;

// Standing trees.
/// Shorter rounds and more moves converge sooner, but cost idle traffic and overshoot.
constexpr Duration kTreeRoundInterval = 80ms;
constexpr std::uint32_t kTreeMovePercent = 12;
/// From a node's first link until its first round, in which the roots need measured links.
constexpr Duration kTreeStartDelay = 800ms;
/// Younger trees are slower than offers.
constexpr Duration kMinTreeAge = 1500ms;
/// If more stripes change their root, the producer uses offers for kTreeRebuildTime, because the
/// paths through the old roots disappear slowly. The other stripes replace fewer at less cost.
constexpr int kMaxRebuiltStripeCount = 3;
constexpr Duration kTreeRebuildTime = 8s;
/// The sustained traffic is at most this share of the uplink, and of 50 Mbit/s. A node may save up
/// for the period, and spend its savings at the burst share.
constexpr double kTreeUplinkShare = 0.0065;
constexpr double kTreeReferenceUplinkRate = 6.25e6;
constexpr Duration kTreeBudgetPeriod = 30s;
constexpr double kTreeBurstShare = 0.15;
/// The price of a parent whose uplink is just fully used. Higher values trade path latency for
/// shorter queues.
constexpr double kTreePriceMs = 25;
constexpr double kMaxTreePriceMs = 200;
/// The gain that a move requires, and its increase with each move. Lower values give slightly
/// better trees after more rounds.
constexpr double kTreeHysteresisMs = 15;
constexpr double kTreeDampingMs = 2;
/// More stripes from one parent shorten paths, and make that parent's failure cost more.
constexpr int kMaxStandingStripeCount = 8;
/// The link latency that one more stripe at a root of mean uplink is worth.
constexpr double kRootStripeCostMs = 66;
/// The latency that one stripe of a peer's debt (see PeerHistory) is worth. Higher values avoid a
/// faulty peer sooner, and also the correct peers below it.
constexpr double kDebtCostMs = 100;
/// Bounds how long after the announcement a claimed path can make a node wait for a stripe.
constexpr Duration kMaxStandingDelay = 250ms;
/// No true path is shorter than the announcement's by more than this measurement error.
constexpr Duration kPathLatencyError = 10ms;
/// A standing stripe may be this late. Lower values repair faults sooner and cause duplicates.
constexpr Duration kOverdueMargin = 40ms;
/// Replaces kPathWeight, because the trees have balanced the load already.
constexpr double kStandingPathWeight = 1;
/// A stream that a typical uplink sends in less time is faster when it is flooded.
constexpr Duration kMinStandingDuration = 35ms;

// Producer. An earlier root or symbol avoids a wait, and may waste uplink or CPU time.
/// A stripe gets another root if it stops spreading for this long while others spread.
constexpr Duration kStallTimeout = 150ms;
/// Symbols are generated this long before the uplink can send them.
constexpr Duration kGeneratorLead = 300ms;

// Regeneration.
/// How long a holder lets a subscriber wait for its parents. Lower values cost needless encoding.
constexpr Duration kRegenerationDelay = 30ms;
/// The encoding passes that subscribers can cause per stream.
constexpr int kMaxRegenerationCount = 4;

// Fallback to the fetch, which starts only if a peer holds the block. An earlier fetch shortens a
// stall, and competes with a stream that is merely slow.
constexpr Duration kStartupTimeout = 400ms;
constexpr Duration kProgressTimeout = 200ms;
/// A node whose timer is this late is short of CPU time, which a fetch or a retry would only add
/// to. For kOverloadDuration it then requires only that symbols keep arriving.
constexpr Duration kOverloadLateness = 25ms;
constexpr Duration kOverloadDuration = 750ms;
/// Bounds how long a slow stream can postpone an overloaded node's fetch.
constexpr Duration kMaxOverloadedStreamDuration = 8s;
constexpr Duration kMaxRemainingTime = 500ms;
/// A stream that arrives at this share of the node's uplink rate is long rather than slow.
constexpr double kMinRateShare = 0.2;

}  // namespace blockrelay
