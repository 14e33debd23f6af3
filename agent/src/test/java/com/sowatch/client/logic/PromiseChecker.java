package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the promises on slots and silence, from the messages alone. */
final class PromiseChecker {
  private static final int MAX_SILENCE_MS = 20_000;

  private record Link(long peerId, int shardId) {}

  private record SentExchange(Exchange exchange, long firstSentMs) {}

  private record UsableLease(
      Link link, long viewerIncarnation, long sourceId, long expiryMs, long cells) {}

  private final Map<Link, SentExchange> latestExchanges = new HashMap<>();
  private final Map<Long, Long> lastSendTimes = new HashMap<>();
  private final Map<Long, UsableLease> usableLeases = new HashMap<>();
  private final Map<Long, Integer> slotCounts = new HashMap<>();

  void onExchangeSent(TestNode sender, Exchange exchange, long nowMs) {
    lastSendTimes.put(sender.getPeerId(), nowMs);
    slotCounts.merge(sender.getPeerId(), sender.slotCount, Math::max);
    Link link = new Link(sender.getPeerId(), exchange.shardId());
    SentExchange latest = latestExchanges.get(link);
    if (latest == null
        || latest.exchange().incarnation() != exchange.incarnation()
        || latest.exchange().sequence() != exchange.sequence()) {
      latestExchanges.put(link, new SentExchange(exchange, nowMs));
      List<Long> heldIds = exchange.usage().leases().stream().map(HeldLease::leaseId).toList();
      usableLeases
          .entrySet()
          .removeIf(lease ->
              lease.getValue().link().equals(link)
                  && lease.getValue().viewerIncarnation() == exchange.incarnation()
                  && !heldIds.contains(lease.getKey()));
    }
  }

  void onReplySent(Reply reply, long nowMs) {
    for (Assignment assignment : getAssignments(reply)) {
      assertThat(lastSendTimes.get(assignment.sourceId()))
          .as("last message of a listed source")
          .isGreaterThan(nowMs - MAX_SILENCE_MS);
    }
  }

  void onReplyReceived(TestNode viewer, Reply reply, long nowMs) {
    Link link = new Link(viewer.getPeerId(), reply.shardId());
    SentExchange latest = requireNonNull(latestExchanges.get(link));
    if (latest.exchange().incarnation() != reply.incarnation()
        || latest.exchange().sequence() != reply.sequence()
        || nowMs - latest.firstSentMs() >= Timing.REPLY_TIMEOUT_MS) {
      return;
    }
    usableLeases.values().removeIf(lease -> nowMs >= lease.expiryMs());
    for (Assignment assignment : getAssignments(reply)) {
      long sourceId = assignment.sourceId();
      usableLeases.put(
          assignment.ticket().leaseId(),
          new UsableLease(
              link,
              reply.incarnation(),
              sourceId,
              latest.firstSentMs() + Timing.LEASE_MS,
              assignment.ticket().window().getCells()));
      int[] counts = new int[LeaseWindow.CELLS_PER_FRAME];
      for (UsableLease lease : usableLeases.values()) {
        for (int cell = 0; lease.sourceId() == sourceId && cell < counts.length; cell++) {
          counts[cell] += (int) (lease.cells() >>> cell & 1);
        }
      }
      assertThat(Arrays.stream(counts).max().orElseThrow())
          .as("usable leases in one cell of source %d at %d ms", sourceId, nowMs)
          .isLessThanOrEqualTo(slotCounts.get(sourceId));
    }
  }

  /** Fails unless a transfer may run under {@code ticket} now. */
  void checkTicket(Ticket ticket, long nowMs) {
    assertThat(usableLeases).containsKey(ticket.leaseId());
    assertThat(requireNonNull(usableLeases.get(ticket.leaseId())).expiryMs()).isGreaterThan(nowMs);
  }

  private static List<Assignment> getAssignments(Reply reply) {
    return reply.list() == null ? List.of() : reply.list().assignments();
  }
}
