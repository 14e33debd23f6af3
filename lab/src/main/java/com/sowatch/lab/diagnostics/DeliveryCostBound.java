package com.sowatch.lab.diagnostics;

import com.sowatch.lab.diagnostics.RangeLog.Range;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Title;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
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
 *     unless its router can reach one of them or a cache
 */
public record DeliveryCostBound(double withCopies, double withoutCopies) {
  /** When each piece of one title first arrived in a set of caches, by their kind of router. */
  private static final class Supply {
    private final Map<RouterKind, int[]> arrivalTimesMs = new EnumMap<>(RouterKind.class);

    Supply(Title title, List<Range> ranges) {
      for (Range range : ranges) {
        int[] timesMs = arrivalTimesMs.computeIfAbsent(range.router(), _ -> createTimes(title));
        for (int piece = range.start(); piece < range.end(); piece++) {
          timesMs[piece] = Math.min(timesMs[piece], (int) range.timeMs());
        }
      }
    }

    /** Returns the pieces of {@code need} that no source of a {@code viewer} router had in time. */
    BitSet findMissingPieces(Title title, Range need, RouterKind viewer) {
      var missing = new BitSet();
      missing.set(need.start(), need.end());
      arrivalTimesMs.forEach((router, timesMs) -> {
        long deadlineMs = need.timeMs();
        for (int piece = need.start(); router.canServe(viewer) && piece < need.end(); piece++) {
          if (timesMs[piece] <= deadlineMs) {
            missing.clear(piece);
          }
          deadlineMs += title.pieceDurationMs();
        }
      });
      return missing;
    }

    private static int[] createTimes(Title title) {
      int[] timesMs = new int[title.getPieceCount()];
      Arrays.fill(timesMs, Integer.MAX_VALUE);
      return timesMs;
    }
  }

  /** {@code hasServer} is whether a server with the title (first) is ever in the ISP (second). */
  public static DeliveryCostBound computeBound(
      List<DemandLog> logs, IntFunction<Title> titles, BiPredicate<Integer, Integer> hasServer) {
    Map<Integer, DeliveryCostBound> enteringBytesByIsp = new HashMap<>();
    Map<Integer, Double> deficitBytesByIsp = new HashMap<>();
    logs.forEach(log ->
        log.uplinkBytesByIsp.forEach(
            (isp, bytes) -> deficitBytesByIsp.merge(isp, -bytes, Double::sum)));
    double remoteServerBytes = 0;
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
      var globalSupply =
          new Supply(title, supplies.values().stream().flatMap(List::stream).toList());
      var fromServer = new BitSet();
      var nearServer = new BitSet();
      groupByIsp(logs, log -> log.needs.listRanges(titleId))
          .forEach((isp, needs) -> {
            var supply = new Supply(title, supplies.getOrDefault(isp, List.of()));
            enteringBytesByIsp.merge(
                isp,
                computeEnteringBytes(title, needs, supply, relays.getOrDefault(isp, List.of())),
                DeliveryCostBound::addBound);
            boolean isServerLocal = hasServer.test(titleId, isp);
            for (Range need : needs) {
              fromServer.or(globalSupply.findMissingPieces(title, need, RouterKind.OPEN));
              nearServer.set(need.start(), isServerLocal ? need.end() : need.start());
              deficitBytesByIsp.merge(
                  isp, (double) (need.end() - need.start()) * title.pieceBytes(), Double::sum);
            }
          });
      fromServer.andNot(nearServer);
      remoteServerBytes += (double) fromServer.cardinality() * title.pieceBytes();
    }
    enteringBytesByIsp.replaceAll((isp, bytes) -> {
      double deficitBytes = deficitBytesByIsp.getOrDefault(isp, 0.0);
      return new DeliveryCostBound(
          Math.max(bytes.withCopies, deficitBytes), Math.max(bytes.withoutCopies, deficitBytes));
    });
    return enteringBytesByIsp.values().stream()
        .reduce(
            new DeliveryCostBound(remoteServerBytes, remoteServerBytes),
            DeliveryCostBound::addBound);
  }

  /** Returns what must enter one ISP. An open peer can fetch from every uploader, and serve all. */
  private static DeliveryCostBound computeEnteringBytes(
      Title title, List<Range> needs, Supply supply, List<Range> relays) {
    List<RouterKind> relayRouters = relays.stream().map(Range::router).distinct().toList();
    var absent = new BitSet();
    var shared = new BitSet();
    var unshared = new BitSet();
    long unsharedCount = 0;
    for (Range need : needs) {
      absent.or(supply.findMissingPieces(title, need, RouterKind.OPEN));
      RouterKind router = relayRouters.contains(RouterKind.OPEN) ? RouterKind.OPEN : need.router();
      BitSet missing = supply.findMissingPieces(title, need, router);
      if (relayRouters.stream().anyMatch(relay -> relay.canServe(router))) {
        shared.or(missing);
      } else {
        unshared.or(missing);
        unsharedCount += missing.cardinality();
      }
    }
    shared.andNot(unshared); // A viewer that paid by itself may be the relay.
    return new DeliveryCostBound(
        (double) absent.cardinality() * title.pieceBytes(),
        (double) (shared.cardinality() + unsharedCount) * title.pieceBytes());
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
