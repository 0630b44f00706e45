#include "testnet/scenario/geography.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

namespace blockrelay::testnet {
namespace {

enum class Continent { kEurope, kNorthAmerica, kAsia, kOther };

struct City {
  Continent continent;
  double latitude, longitude, node_percent;
};

constexpr auto kCities = std::to_array<City>({
    {Continent::kEurope, 50.1, 8.7, 16},          // Frankfurt
    {Continent::kEurope, 48.9, 2.4, 6},           // Paris
    {Continent::kEurope, 52.4, 4.9, 5},           // Amsterdam
    {Continent::kEurope, 51.5, -0.1, 5},          // London
    {Continent::kEurope, 60.2, 24.9, 5},          // Helsinki
    {Continent::kEurope, 52.2, 21.0, 3},          // Warsaw
    {Continent::kEurope, 40.4, -3.7, 3},          // Madrid
    {Continent::kEurope, 55.8, 37.6, 2},          // Moscow
    {Continent::kNorthAmerica, 39.0, -77.5, 12},  // Ashburn
    {Continent::kNorthAmerica, 43.7, -79.4, 4},   // Toronto
    {Continent::kNorthAmerica, 41.9, -87.6, 5},   // Chicago
    {Continent::kNorthAmerica, 32.8, -96.8, 4},   // Dallas
    {Continent::kNorthAmerica, 37.3, -121.9, 6},  // San Jose
    {Continent::kNorthAmerica, 47.6, -122.3, 4},  // Seattle
    {Continent::kAsia, 35.7, 139.7, 4},           // Tokyo
    {Continent::kAsia, 1.4, 103.8, 4},            // Singapore
    {Continent::kAsia, 22.3, 114.2, 3},           // Hong Kong
    {Continent::kAsia, 37.6, 127.0, 2},           // Seoul
    {Continent::kAsia, 19.1, 72.9, 1},            // Mumbai
    {Continent::kOther, -33.9, 151.2, 3},         // Sydney
    {Continent::kOther, -23.6, -46.6, 2},         // Sao Paulo
    {Continent::kOther, -26.2, 28.0, 1},          // Johannesburg
});

double compute_backbone_rtt_ms(const City& first, const City& second) {
  constexpr double kEarthRadiusKm = 6'371, kFibreKmPerMs = 200, kRadians = std::numbers::pi / 180;
  const double cosine = std::sin(first.latitude * kRadians) * std::sin(second.latitude * kRadians) +
                        std::cos(first.latitude * kRadians) * std::cos(second.latitude * kRadians) *
                            std::cos((first.longitude - second.longitude) * kRadians);
  const bool is_europe_to_asia =
      std::min(first.continent, second.continent) == Continent::kEurope &&
      std::max(first.continent, second.continent) == Continent::kAsia;
  const double path_km =
      kEarthRadiusKm * std::acos(std::min(cosine, 1.0)) * (is_europe_to_asia ? 1.9 : 1.5);
  return 2 * path_km / kFibreKmPerMs;
}

const City& draw_city(Random& random) {
  double percent = random.draw_uniform(0, 100);
  for (const City& city : kCities) {
    if ((percent -= city.node_percent) < 0) return city;
  }
  return kCities.back();
}

}  // namespace

double compute_city_rtt_ms(std::uint64_t seed, NodeIndex first, NodeIndex second) {
  Random first_random(derive_seed(seed, "location", std::min(first, second)));
  Random second_random(derive_seed(seed, "location", std::max(first, second)));
  const double access_rtt_ms = first_random.draw_uniform(2, 20) + second_random.draw_uniform(2, 20);
  return access_rtt_ms + compute_backbone_rtt_ms(draw_city(first_random), draw_city(second_random));
}

}  // namespace blockrelay::testnet
