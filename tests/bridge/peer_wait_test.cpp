#include "bridge/peer_wait.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

struct WaitResult {
  int elapsed_s = 0;
  std::uint64_t backlog_count = 0;
};

/// get_sample returns the heights and the peers after some seconds. The relay's height may exceed
/// the node's.
WaitResult measure_wait(const std::function<PeerWait::Sample(std::uint64_t)>& get_sample) {
  constexpr int kMaxElapsedSeconds = 300;
  std::optional<PeerWait> wait;
  for (int elapsed_s = 0; elapsed_s < kMaxElapsedSeconds; ++elapsed_s) {
    PeerWait::Sample sample = get_sample(elapsed_s);
    sample.time = TimePoint(elapsed_s * 1s);
    sample.common_height = std::min(sample.common_height, sample.best_height);
    if (!wait) wait.emplace(sample);
    if (wait->add_sample(sample)) return {elapsed_s, sample.get_backlog_count()};
  }
  ADD_FAILURE() << "the wait did not end";
  return {};
}

int measure_wait_s(const std::function<PeerWait::Sample(std::uint64_t)>& get_sample) {
  return measure_wait(get_sample).elapsed_s;
}

using Sample = PeerWait::Sample;

TEST(PeerWait, EndsEarlyOnlyWithAPeersBlocksAndAShortBacklog) {
  EXPECT_EQ(measure_wait_s([](auto) { return Sample{{}, 0, 3}; }), 20);
  EXPECT_EQ(measure_wait_s([](auto time_s) { return Sample{{}, 0, 100, time_s >= 4}; }), 4);
  EXPECT_EQ(measure_wait_s([](auto) { return Sample{{}, 0, 101, true}; }), 20);
}

TEST(PeerWait, PeerThatConnectsJustBeforeTheTimeoutGetsLimitedTime) {
  const auto connect_until = [](std::uint64_t end_s) {
    return [=](auto time_s) { return Sample{{}, 0, 3, false, time_s >= 19 && time_s < end_s}; };
  };
  EXPECT_EQ(measure_wait_s(connect_until(29)), 29);
  EXPECT_EQ(measure_wait_s(connect_until(1'000)), 30);
}

TEST(PeerWait, LastsWhileAPeerSuppliesCopies) {
  EXPECT_EQ(measure_wait_s([](auto time_s) {
              return Sample{{}, std::min<std::uint64_t>(time_s / 19, 3), 200, true};
            }),
            3 * 19 + 20);
}

TEST(PeerWait, CopiesOfNewBlocksDoNotProlongIt) {
  EXPECT_EQ(measure_wait_s([](auto time_s) {
              return Sample{{}, time_s / 15, time_s / 15 + 1};
            }),
            30);
}

TEST(PeerWait, LastsWhileCopiesArriveAndTheNodeSynchronises) {
  const std::function<std::uint64_t(std::uint64_t)> best_heights[] = {
      [](auto time_s) { return time_s > 0 ? 63 : 3; },
      [](auto time_s) { return time_s >= 19 ? 63 : time_s + 3; },
      [](auto time_s) { return std::min<std::uint64_t>(3 + 25 * ((time_s + 19) / 20), 103); },
      [](auto time_s) { return std::min<std::uint64_t>(3 + 2 * time_s, 150); }};
  for (const auto& get_best_height : best_heights) {
    EXPECT_LE(measure_wait([&](auto time_s) {
                return Sample{{}, time_s, get_best_height(time_s)};
              }).backlog_count,
              2U);
  }
}

TEST(PeerWait, EndsWithALongBacklogOfAGrowingChain) {
  const auto stop_copies = [](auto time_s) {
    return Sample{{}, std::min<std::uint64_t>(time_s, 30), 3 + 2 * time_s};
  };
  EXPECT_EQ(measure_wait_s(stop_copies), 50);
  // Another bridge publishes.
  EXPECT_EQ(measure_wait_s([](auto time_s) { return Sample{{}, time_s, time_s + 6}; }), 30);
}

}  // namespace
}  // namespace blockrelay
