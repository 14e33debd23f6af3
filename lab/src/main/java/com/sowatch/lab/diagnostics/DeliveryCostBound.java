package com.sowatch.lab.diagnostics;

import com.sowatch.lab.diagnostics.RangeLog.Range;
import com.sowatch.protocol.Title;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Lower bounds on server bytes plus cross-ISP bytes for any policy that starts from the same caches
 * and plays every piece on time, even one that knows the future and never evicts.
 *
 * <p>A byte costs at least 1 unless a peer in the receiver's ISP sends it. Each ISP therefore pays
 * at least for one copy of every needed piece that none of its uploaders brought in time, and at
 * least for the needed bytes beyond its uplinks' capacity. A piece that no uploader brought
 * anywhere starts at a server, which costs 1 more unless that server is in an ISP that needs it.
 *
 * @param withCopies in bytes; any uploader may fetch any piece
 * @param withoutCopies in bytes; only a title's own viewers fetch it, so a viewer pays by itself
 *     unless it can connect to one of them or a cache
 */
public record DeliveryCostBound(double withCopies, double withoutCopies) {
  /**
   * Returns the bounds for the viewers of {@code logs}.
   *
   * @param hasServer whether a server with the title (first) is ever in the ISP (second)
   * @param canConnect takes the ids of a source and of a viewer
   */
  public static DeliveryCostBound computeBound(
      List<DemandLog> logs,
      IntFunction<Title> titles,
      BiPredicate<Integer, Integer> hasServer,
      BiPredicate<Long, Long> canConnect) {
    Map<Integer, DeliveryCostBound> enteringBytesByIsp = new HashMap<>();
    Map<Integer, Double> deficitBytesByIsp = new HashMap<>();
    logs.forEach(log ->
        log.uplinkBytesByIsp.forEach(
            (isp, bytes) -> deficitBytesByIsp.merge(isp, -bytes, Double::sum)));
    var remoteServerBytes = new DeliveryCostBound(0, 0);
    for (int titleId :
        logs.stream()
            .flatMap(log -> log.needs.wordsByTitle.keySet().stream())
            .distinct()
            .sorted()
            .toList()) {
      Title title = titles.apply(titleId);
      Map<Integer, List<Range>> supplies =
          groupByIsp(logs, log -> log.supplies.listRanges(titleId));
      Map<Integer, List<Range>> relays = groupByIsp(logs, log -> log.relays.listRanges(titleId));
      var global = new Shortage(title, joinLists(supplies), joinLists(relays), canConnect);
      var nearServer = new BitSet();
      groupByIsp(logs, log -> log.needs.listRanges(titleId))
          .forEach((isp, needs) -> {
            var local =
                new Shortage(
                    title,
                    supplies.getOrDefault(isp, List.of()),
                    relays.getOrDefault(isp, List.of()),
                    canConnect);
            boolean isServerLocal = hasServer.test(titleId, isp);
            for (Range need : needs) {
              local.addNeed(need);
              if (isServerLocal) {
                nearServer.set(need.start(), need.end());
              } else {
                global.addNeed(need);
              }
              deficitBytesByIsp.merge(
                  isp, (double) (need.end() - need.start()) * title.pieceBytes(), Double::sum);
            }
            enteringBytesByIsp.merge(isp, countBytes(title, local), DeliveryCostBound::addBound);
          });
      global.excludePieces(nearServer);
      remoteServerBytes = remoteServerBytes.addBound(countBytes(title, global));
    }
    enteringBytesByIsp.replaceAll((isp, bytes) -> {
      double deficitBytes = deficitBytesByIsp.getOrDefault(isp, 0.0);
      return new DeliveryCostBound(
          Math.max(bytes.withCopies, deficitBytes), Math.max(bytes.withoutCopies, deficitBytes));
    });
    return enteringBytesByIsp.values().stream()
        .reduce(remoteServerBytes, DeliveryCostBound::addBound);
  }

  private static DeliveryCostBound countBytes(Title title, Shortage shortage) {
    return new DeliveryCostBound(
        (double) shortage.absent.cardinality() * title.pieceBytes(),
        (double) shortage.countTransfersWithoutCopies() * title.pieceBytes());
  }

  private static List<Range> joinLists(Map<Integer, List<Range>> rangesByIsp) {
    return rangesByIsp.values().stream().flatMap(List::stream).toList();
  }

  private static Map<Integer, List<Range>> groupByIsp(
      List<DemandLog> logs, Function<DemandLog, List<Range>> getRanges) {
    return logs.stream()
        .flatMap(log -> getRanges.apply(log).stream())
        .collect(Collectors.groupingBy(Range::isp));
  }

  private DeliveryCostBound addBound(DeliveryCostBound other) {
    return new DeliveryCostBound(
        withCopies + other.withCopies, withoutCopies + other.withoutCopies);
  }
}
