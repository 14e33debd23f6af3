package com.sowatch.tracker.admin;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rates over the last few seconds, of one tracker or summed over several. Bytes and pieces are as
 * viewers report them.
 *
 * @param rates per second, by counter name
 * @param ispRates bytes per second, by the source's ISP and then the viewer's
 */
record Traffic(Map<String, Double> rates, Map<String, Map<String, Double>> ispRates) {
  static final Traffic NONE = new Traffic(Map.of(), Map.of());

  static Traffic sumTraffic(Collection<Traffic> parts) {
    Traffic sum = new Traffic(new TreeMap<>(), new TreeMap<>());
    for (Traffic part : parts) {
      addRates(sum.rates, part.rates);
      part.ispRates.forEach(
          (isp, row) -> addRates(sum.ispRates.computeIfAbsent(isp, _ -> new TreeMap<>()), row));
    }
    return sum;
  }

  private static void addRates(Map<String, Double> sum, Map<String, Double> rates) {
    rates.forEach((name, rate) -> sum.merge(name, rate, Double::sum));
  }
}
