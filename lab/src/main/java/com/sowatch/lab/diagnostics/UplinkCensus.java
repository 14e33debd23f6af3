package com.sowatch.lab.diagnostics;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Measures how much of the peers' uplinks that could serve a waiting viewer is in use. A viewer
 * waits for a peer while it fetches from a server. An uplink could serve it if its peer is usable
 * and holds the viewer's next piece; its idle part counts only up to the bitrates of those viewers.
 */
public final class UplinkCensus {
  /** Sums of bytes for each millisecond. */
  public record Use(double usedRate, double idleRate) {
    public static final Use NONE = new Use(0, 0);

    public Use plus(Use other) {
      return new Use(usedRate + other.usedRate, idleRate + other.idleRate);
    }
  }

  private static final class Waiter {
    final int titleId;
    final int piece;
    final RouterKind router;
    double unmetRate;

    Waiter(int titleId, int piece, RouterKind router, double rate) {
      this.router = router;
      this.titleId = titleId;
      this.piece = piece;
      unmetRate = rate;
    }
  }

  private record Holding(int titleId, RangeSet pieces) {}

  private record Uplink(
      double usedRate, double idleRate, RouterKind router, List<Holding> holdings) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private final List<Uplink> uplinks = new ArrayList<>();

  public void addWaiter(Title title, int piece, RouterKind router) {
    waiters.add(
        new Waiter(
            title.id(), piece, router, (double) title.pieceBytes() / title.pieceDurationMs()));
  }

  /** {@code titleIds} are those of {@code inventory} that the peer may serve. */
  public void addUplink(
      double capacity,
      double usedRate,
      RouterKind router,
      PieceInventory inventory,
      List<Integer> titleIds) {
    uplinks.add(
        new Uplink(
            usedRate,
            Math.max(0, capacity - usedRate),
            router,
            titleIds.stream()
                .map(id -> new Holding(id, inventory.getReportedPieces(id)))
                .toList()));
  }

  /** Consumes the censuses of all host groups at one instant. */
  public static Use computeUse(List<UplinkCensus> censuses) {
    Map<Integer, SortedMap<Integer, List<Waiter>>> waitersByTitle =
        censuses.stream()
            .flatMap(census -> census.waiters.stream())
            .collect(
                Collectors.groupingBy(
                    waiter -> waiter.titleId,
                    Collectors.groupingBy(
                        waiter -> waiter.piece, TreeMap::new, Collectors.toList())));
    Use use = Use.NONE;
    for (UplinkCensus census : censuses) {
      for (Uplink uplink : census.uplinks) {
        use = use.plus(assignIdleRate(uplink, waitersByTitle));
      }
    }
    return use;
  }

  private static Use assignIdleRate(
      Uplink uplink, Map<Integer, SortedMap<Integer, List<Waiter>>> waitersByTitle) {
    boolean couldServe = false;
    double assignedRate = 0;
    for (Holding holding : uplink.holdings()) {
      SortedMap<Integer, List<Waiter>> waitersByPiece = waitersByTitle.get(holding.titleId());
      RangeSet pieces = holding.pieces();
      for (int range = 0; waitersByPiece != null && range < pieces.getRangeCount(); range++) {
        for (List<Waiter> group :
            waitersByPiece.subMap(pieces.getStart(range), pieces.getEnd(range)).values()) {
          // The search ends with the idle rate, so that a crowd is not scanned by each of its
          // holders.
          for (int i = 0;
              i < group.size() && !(couldServe && assignedRate >= uplink.idleRate());
              i++) {
            Waiter waiter = group.get(i);
            if (uplink.router().canServe(waiter.router)) {
              couldServe = true;
              double rate = Math.min(waiter.unmetRate, uplink.idleRate() - assignedRate);
              waiter.unmetRate -= rate;
              assignedRate = waiter.unmetRate > 0 ? uplink.idleRate() : assignedRate + rate;
            }
          }
        }
      }
    }
    return couldServe ? new Use(uplink.usedRate(), assignedRate) : Use.NONE;
  }
}
