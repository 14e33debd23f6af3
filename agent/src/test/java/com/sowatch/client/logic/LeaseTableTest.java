package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LeaseTableTest {
  private static final int TITLE_ID = 1;

  private final LeaseTable table = new LeaseTable(new PathTable(new PathEnvironment() {}));

  @Test
  void leaseCountsFromFirstSendAndStartsNoTransferThatCouldOutliveIt() {
    table.applyList(0, createList(1, 1), 1_000, 1_000);
    long expiryMs = 1_000 + Timing.LEASE_MS;

    assertThat(acquireSource(expiryMs - Timing.PIECE_DEADLINE_MS + 1)).isNull();
    assertThat(table.takeUsage(0, Usage.NONE, List.of(), expiryMs - 1).leases()).hasSize(1);
    assertThat(table.takeUsage(0, Usage.NONE, List.of(), expiryMs).leases()).isEmpty();
  }

  @Test
  void renewalIsOneLeaseWithOneTransferAtATime() {
    table.applyList(0, createList(1, 1), 0, 0);
    assertThat(acquireSource(0)).isNotNull();

    table.applyList(0, createList(1, 1), 0, 0);

    assertThat(acquireSource(0)).isNull();
    assertThat(table.takeUsage(0, Usage.NONE, List.of(), 0).leases()).hasSize(1);
  }

  @Test
  void replacedLeaseIsHeldUntilItsTransferEnds() {
    table.applyList(0, createList(1, 1), 0, 0);
    Source source = requireNonNull(acquireSource(0));
    table.applyList(0, createList(2, 1), 0, 0);
    assertThat(table.takeUsage(0, Usage.NONE, List.of(), 0).leases())
        .extracting(HeldLease::leaseId)
        .containsExactly(1L, 2L);

    table.releaseSource(source, 0, 0);

    assertThat(table.takeUsage(0, Usage.NONE, List.of(), 0).leases())
        .extracting(HeldLease::leaseId)
        .containsExactly(2L);
  }

  @Test
  void heldLeasesFitInOneExchange() {
    for (int round = 0; round < 3; round++) {
      table.applyList(0, createList(10 * round, Limits.MAX_LIST_SIZE), 0, 0);
      IntStream.range(0, Limits.MAX_LIST_SIZE - 1).forEach(_ -> acquireSource(0));
    }

    assertThat(table.takeUsage(0, Usage.NONE, List.of(), 0).leases())
        .hasSize(Limits.MAX_HELD_LEASE_COUNT);
  }

  @Test
  void unreportedFailureExcludesSourceOnlyFromListsOfItsShard() {
    table.applyList(0, createList(1, 1), 0, 0);
    Source source = requireNonNull(acquireSource(0));
    table.discardSource(source, FailureKind.SLOW, 0);
    table.releaseSource(source, 0, 0);

    table.applyList(0, createList(1, 1), 0, 0);
    assertThat(acquireSource(0)).isNull();
    table.applyList(1, createList(1, 1), 0, 0);
    assertThat(acquireSource(0)).isNotNull();

    table.beginPoll();
    assertThat(acquireSource(0)).isNull();
    assertThat(table.getBlockedPiece()).as("a busy lease calls for no repair").isNegative();
  }

  @Test
  void transfersThatOverrunTheirWindowsTogetherAreNotTheSourcesFault() {
    var window = new LeaseWindow(0, 16);
    table.applyList(0, createListOfOneSource(window, 1, 2), 0, 0);
    Transfer first = startTransfer(0);
    Transfer second = startTransfer(0);

    assertThat(missWindow(first, 2_000)).isTrue();
    // The repair that this causes may give the other lease another window.
    table.applyList(0, createListOfOneSource(LeaseWindow.WHOLE, 2), 0, 0);
    assertThat(missWindow(second, 2_005)).isTrue();

    table.applyList(0, createListOfOneSource(window, 3), 0, 0);
    assertThat(missWindow(startTransfer(8_000), 10_000)).as("a further miss, alone").isFalse();
  }

  private Transfer startTransfer(long nowMs) {
    Source source = requireNonNull(acquireSource(nowMs));
    return new Transfer(ClusterFixture.TITLE, 0, 0, source, null, nowMs);
  }

  private boolean missWindow(Transfer transfer, long nowMs) {
    boolean isExcused = table.handleWindowMiss(transfer, FailureKind.UNREACHABLE, nowMs);
    table.releaseSource(transfer.getSource(), 0, nowMs);
    return isExcused;
  }

  /** The source's clock is the viewer's, if the list is received at 0. */
  private static SourceList createListOfOneSource(LeaseWindow window, int... leaseIds) {
    return new SourceList(
        1,
        TITLE_ID,
        0,
        IntStream.of(leaseIds)
            .mapToObj(id -> new Ticket(id, 0, TITLE_ID, 0, Timing.LEASE_MS, window, 0, 0))
            .map(ticket -> new Assignment(1, false, Endpoint.fromIpv4(1, 1), 100, ticket))
            .toList());
  }

  private @Nullable Source acquireSource(long nowMs) {
    return table.acquireSource(TITLE_ID, 0, SourceSelector.Urgency.DUE, nowMs, nowMs);
  }

  /** Each lease has the id of its source. */
  private static SourceList createList(int firstSourceId, int sourceCount) {
    return new SourceList(
        1,
        TITLE_ID,
        0,
        IntStream.range(firstSourceId, firstSourceId + sourceCount)
            .mapToObj(id ->
                new Assignment(
                    id,
                    false,
                    Endpoint.fromIpv4(id, 1),
                    100,
                    new Ticket(id, 0, TITLE_ID, 0, 0, 0, 0)))
            .toList());
  }
}
