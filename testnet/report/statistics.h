// Arithmetic on measured values.
#pragma once

#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// The size of a short ID in the definition of a node's required bytes.
constexpr std::uint64_t kRequiredBytesPerTransaction = 6;

double round_to_thousandths(double value);
/// Returns infinity if end is kNoDeadline.
double get_elapsed_ms(TimePoint start, TimePoint end);

/// Returns the smallest value that at least percent of values, rounded up, do not exceed, or NaN if
/// there are none.
double compute_percentile(std::vector<double> values, std::size_t percent);
/// Returns the mean of the two middle values of an even count, or NaN if there are none.
double compute_median(std::vector<double> values);
/// Returns the upper bound of the percentile's bucket in milliseconds, or NaN if counts is empty.
double compute_percentile_ms(const DurationCounts& counts, std::size_t percent);

/// Returns time as a percentage of usage.host_total_time.
double compute_host_percent(Duration time, const ResourceUsage& usage);
/// Adds the growth from initial to final to total.
void add_usage_difference(ResourceUsage& total, const ResourceUsage& initial,
                          const ResourceUsage& final);

/// Milliseconds from a block's publish call. Infinity means never.
struct BlockCoverage {
  /// One element per node.
  std::vector<bool> is_eligible;
  std::vector<double> held_ms;
  /// The elements of held_ms that belong to eligible nodes.
  std::vector<double> eligible_held_ms;
};

BlockCoverage compute_coverage(const Plan& plan, const RunRecord& record, BlockOrdinal block);

/// Returns text such as "712 ms", "never" for infinity and "n/a" for NaN.
std::string format_milliseconds(double milliseconds);

}  // namespace blockrelay::testnet
