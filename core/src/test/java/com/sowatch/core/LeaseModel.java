package com.sowatch.core;

import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.SlotTime;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Checks a shard's lists against what sources have offered, from the messages and the log. */
final class LeaseModel {
  /** Every lease from before a change has been renewed or has expired by then. */
  private static final int SETTLING_MS = Timing.LEASE_MS + 10_000;

  private static final int MAX_UNCOVERED_CELL_COUNT = 3;

  private record Lease(
      long viewerId, long sourceId, long cells, long expiryMs, boolean isOnRelay) {}

  private static final class Source {
    Endpoint endpoint;
    SlotTime budget;
    long messageMs;
    int relaySlotCount;
    long relaySlotChangeMs;
    long clockOffsetMs;
    int steadyOfferCount;
  }

  private final Map<Long, Source> sourcesById = new HashMap<>();

  /** The leases that viewers have received, and may still use. */
  private final Map<Long, Lease> leasesById = new HashMap<>();

  /** The logged windows, which may be wider than the tickets', before and after an exchange. */
  private Map<Long, Long> formerCellsByLeaseId = Map.of();

  private Map<Long, Long> cellsByLeaseId = Map.of();

  int listCount;
  int relayedCount;
  int sharedEndpointCount;

  void recordElection() {
    sourcesById.values().forEach(source -> source.steadyOfferCount = 0);
  }

  /** Call after each exchange, before {@link #checkReply}. */
  void readLeases(ShardTable table) {
    formerCellsByLeaseId = cellsByLeaseId;
    cellsByLeaseId = new HashMap<>();
    table.forEachRecord(
        ShardTable.Kind.LEASE,
        (id, value) -> {
          value.position(value.position() + 4 * Long.BYTES);
          cellsByLeaseId.put(id, new LeaseWindow(value.get(), value.get()).getCells());
        });
  }

  void checkReply(Sender sender, Exchange exchange, Reply reply, boolean isReceived, long nowMs) {
    long peerId = sender.getPeerId();
    List<Long> heldIds = exchange.usage().leases().stream().map(HeldLease::leaseId).toList();
    leasesById
        .entrySet()
        .removeIf(entry ->
            entry.getValue().expiryMs <= nowMs
                || (entry.getValue().viewerId == peerId && !heldIds.contains(entry.getKey())));
    if (reply.acknowledgement() != null) {
      recordSource(sender, exchange, reply.acknowledgement().isEchoFresh(), nowMs);
    }
    if (reply.list() == null) {
      return;
    }
    listCount++;
    assertThat(reply.list().assignments()).isNotEmpty();
    leasesById.values().removeIf(lease -> lease.viewerId == peerId);
    for (Assignment assignment : reply.list().assignments()) {
      checkTicket(peerId, assignment.sourceId(), assignment.ticket(), false, nowMs);
      if (assignment.relay() != null) {
        relayedCount++;
        checkTicket(peerId, assignment.relay().relayId(), assignment.relay().ticket(), true, nowMs);
        checkAlignment(assignment);
      }
    }
    if (!isReceived) {
      leasesById.values().removeIf(lease -> lease.viewerId == peerId);
    }
  }

  private void recordSource(Sender sender, Exchange exchange, boolean isEchoFresh, long nowMs) {
    Source source = sourcesById.computeIfAbsent(sender.getPeerId(), _ -> new Source());
    // The shard may have removed the source, and so its clock.
    if (nowMs - source.messageMs > Timing.STAMP_VALIDITY_MS) {
      source.steadyOfferCount = 0;
    }
    source.messageMs = nowMs;
    int relaySlotCount =
        exchange.connectivity() == null ? 0 : exchange.connectivity().relaySlotCount();
    source.relaySlotChangeMs =
        relaySlotCount == source.relaySlotCount ? source.relaySlotChangeMs : nowMs;
    source.relaySlotCount = relaySlotCount;
    Offer offer = exchange.offer();
    if (offer != null && isEchoFresh) {
      source.endpoint = sender.getAddress().withPort(offer.port());
      source.budget = SlotTime.of(offer.budget(), offer.budgetCells());
      long offsetMs = offer.clockMs() - nowMs;
      source.steadyOfferCount = offsetMs == source.clockOffsetMs ? source.steadyOfferCount + 1 : 1;
      source.clockOffsetMs = offsetMs;
    }
  }

  private void checkTicket(
      long viewerId, long sourceId, Ticket ticket, boolean isOnRelay, long nowMs) {
    Source source = sourcesById.get(sourceId);
    assertThat(sourceId).isNotEqualTo(viewerId);
    assertThat(nowMs - source.messageMs).as("silence of source %d", sourceId).isLessThan(20_000);
    long cells = ticket.window().getCells();
    long addedCells = cells & ~formerCellsByLeaseId.getOrDefault(ticket.leaseId(), 0L);
    assertThat(cells & ~cellsByLeaseId.get(ticket.leaseId()))
        .as("cells that are not logged")
        .isZero();
    leasesById.put(
        ticket.leaseId(), new Lease(viewerId, sourceId, cells, nowMs + Timing.LEASE_MS, isOnRelay));

    SlotTime leased =
        sumLeases(lease -> sourcesById.get(lease.sourceId).endpoint.equals(source.endpoint));
    sharedEndpointCount += leased.equals(sumLeases(lease -> lease.sourceId == sourceId)) ? 0 : 1;
    assertThat(leased.findCellsAbove(source.budget) & addedCells)
        .as(
            "leases %s on the endpoint of source %d, whose budget is %s",
            leased, sourceId, source.budget)
        .isZero();
    if (isOnRelay) {
      SlotTime relayed = sumLeases(lease -> lease.isOnRelay && lease.sourceId == sourceId);
      long checkedCells = nowMs - source.relaySlotChangeMs > SETTLING_MS ? cells : addedCells;
      assertThat(relayed.findCellsAbove(source.relaySlotCount) & checkedCells)
          .as("leases %s on relay %d with %d slots", relayed, sourceId, source.relaySlotCount)
          .isZero();
    }
  }

  private void checkAlignment(Assignment assignment) {
    Source source = sourcesById.get(assignment.sourceId());
    Source relay = sourcesById.get(assignment.relay().relayId());
    if (source.steadyOfferCount >= 2 && relay.steadyOfferCount >= 2) {
      int shift =
          Math.floorMod(
              Math.ceilDiv(relay.clockOffsetMs - source.clockOffsetMs, 125), CELLS_PER_FRAME);
      long expectedCells = Long.rotateLeft(assignment.ticket().window().getCells(), shift);
      assertThat(Long.bitCount(expectedCells & ~assignment.relay().ticket().window().getCells()))
          .as("cells of %s that its relay lacks", assignment)
          .isLessThanOrEqualTo(MAX_UNCOVERED_CELL_COUNT);
    }
  }

  private SlotTime sumLeases(Predicate<Lease> filter) {
    SlotTime sum = SlotTime.NONE;
    for (Lease lease : leasesById.values()) {
      sum = filter.test(lease) ? sum.plusCells(lease.cells) : sum;
    }
    return sum;
  }
}
