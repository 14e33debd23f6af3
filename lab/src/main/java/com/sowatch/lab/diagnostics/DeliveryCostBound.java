package com.sowatch.lab.diagnostics;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.IntArrayList;

/**
 * A lower bound on server bytes plus cross-ISP bytes for any policy that starts from the same
 * caches and plays every piece on time, even one that copies pieces and knows the future.
 *
 * <p>A byte costs at least 1 unless a peer in the receiver's ISP sends it. Each ISP therefore pays
 * at least for one copy of every needed piece that none of its uploaders brought, and at least for
 * the needed bytes beyond its uplinks' capacity. A piece that no uploader brought anywhere starts
 * at a server, which costs 1 more unless that server is in an ISP that needs the piece.
 */
public final class DeliveryCostBound {
  private DeliveryCostBound() {}

  /**
   * Returns the bound, in bytes.
   *
   * @param pieceBytesOfTitle takes a title id
   * @param hasServer whether a server with the title (first) is ever in the ISP (second)
   */
  public static double computeBytes(
      List<DemandLog> logs,
      IntUnaryOperator pieceBytesOfTitle,
      BiPredicate<Integer, Integer> hasServer) {
    Map<Integer, Map<Integer, BitSet>> supplied = unitePieces(logs, log -> log.suppliedRanges);
    Map<Integer, Double> enteringBytesByIsp = new HashMap<>();
    double byteCount = 0;
    for (var title : unitePieces(logs, log -> log.neededRanges).entrySet()) {
      double pieceBytes = pieceBytesOfTitle.applyAsInt(title.getKey());
      Map<Integer, BitSet> suppliedByIsp = supplied.getOrDefault(title.getKey(), Map.of());
      var fromRemoteServer = new BitSet();
      title.getValue().values().forEach(fromRemoteServer::or);
      suppliedByIsp.values().forEach(fromRemoteServer::andNot);
      title
          .getValue()
          .forEach((isp, pieces) -> {
            pieces.andNot(suppliedByIsp.getOrDefault(isp, new BitSet()));
            enteringBytesByIsp.merge(isp, pieceBytes * pieces.cardinality(), Double::sum);
            if (hasServer.test(title.getKey(), isp)) {
              fromRemoteServer.andNot(pieces);
            }
          });
      byteCount += pieceBytes * fromRemoteServer.cardinality();
    }
    computeDeficits(logs, pieceBytesOfTitle)
        .forEach((isp, deficitBytes) ->
            enteringBytesByIsp.merge(isp, Math.max(0, deficitBytes), Math::max));
    return byteCount + enteringBytesByIsp.values().stream().mapToDouble(bytes -> bytes).sum();
  }

  /** Returns, by ISP, the needed bytes minus the capacity of the uplinks. */
  private static Map<Integer, Double> computeDeficits(
      List<DemandLog> logs, IntUnaryOperator pieceBytesOfTitle) {
    Map<Integer, Double> deficits = new HashMap<>();
    for (DemandLog log : logs) {
      IntArrayList ranges = log.neededRanges;
      for (int i = 0; i < ranges.size(); i += DemandLog.FIELD_COUNT) {
        double pieceCount = ranges.getInt(i + DemandLog.END) - ranges.getInt(i + DemandLog.START);
        deficits.merge(
            ranges.getInt(i + DemandLog.ISP),
            pieceCount * pieceBytesOfTitle.applyAsInt(ranges.getInt(i + DemandLog.TITLE_ID)),
            Double::sum);
      }
      log.uplinkBytesByIsp.forEach((isp, bytes) -> deficits.merge(isp, -bytes, Double::sum));
    }
    return deficits;
  }

  /** Returns the union of the ranges, by title id and then by ISP. */
  private static Map<Integer, Map<Integer, BitSet>> unitePieces(
      List<DemandLog> logs, Function<DemandLog, IntArrayList> getRanges) {
    Map<Integer, Map<Integer, BitSet>> pieces = new HashMap<>();
    for (DemandLog log : logs) {
      IntArrayList ranges = getRanges.apply(log);
      for (int i = 0; i < ranges.size(); i += DemandLog.FIELD_COUNT) {
        pieces
            .computeIfAbsent(ranges.getInt(i + DemandLog.TITLE_ID), _ -> new HashMap<>())
            .computeIfAbsent(ranges.getInt(i + DemandLog.ISP), _ -> new BitSet())
            .set(ranges.getInt(i + DemandLog.START), ranges.getInt(i + DemandLog.END));
      }
    }
    return pieces;
  }
}
