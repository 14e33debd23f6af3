package com.sowatch.lab.check;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.source.TrackerTransport;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sits between a viewer's or a server's logic and the network. It records the client as a source,
 * and checks its uploads and the durability of its holdings.
 */
public abstract sealed class ClientRecorder permits ViewerRecorder, ServerRecorder {
  /** An end is exclusive, and a drifting clock converts to within a millisecond. */
  private static final int CLOCK_ROUNDING_MS = 2;

  /** A client whose clock is slow accepts a reply for a little longer. */
  private static final int REPLY_TIMEOUT_MS = Timing.REPLY_TIMEOUT_MS * 105 / 100;

  /** A source that sends nothing to a shard for this long has left it. */
  private static final int MAX_LIVE_INTERVAL_MS = 10_000;

  final PartitionRecorder partition;
  final Measurements measurements;
  final long id;
  final ClientKind kind;
  int partitionSlot;

  private final TrackerTransport network;
  private final RecordList<ShardLink> links = new RecordList<>(1, ShardLink::new);
  private int slotCount;
  private int uploadCount;
  private int auditRequestCount;
  private boolean isClosed;

  ClientRecorder(PartitionRecorder partition, long id, ClientKind kind, TrackerTransport network) {
    this.partition = partition;
    this.id = id;
    this.kind = kind;
    this.network = network;
    measurements = partition.measurements;
  }

  /** Records an exchange of the client's logic, and sends it unless an audit is running. */
  public final void sendExchange(Endpoint tracker, Exchange exchange, long nowMs) {
    ShardLink link = getLink(exchange.shardId());
    if (link.auditedFaultCount < partition.getTrackerFaultCount()) {
      link.auditedFaultCount = partition.getTrackerFaultCount();
      if (link.audit == null
          && link.hasAcknowledgedHoldings()
          && partition.settings.isAudited(id)) {
        link.audit = new Audit(link, tracker, exchange);
        measurements.add(Metric.STARTED_AUDITS, nowMs, 1);
      }
    }
    partition.answers.onExchangeSent(link, nowMs);
    List<Holding> changes = List.of();
    if (exchange.sequence() > link.latestSequence) {
      if (exchange.offer() == null || nowMs - link.firstSentMs >= MAX_LIVE_INTERVAL_MS) {
        link.setEchoFresh(false);
      }
      link.onExchangeBegun(exchange, nowMs);
      link.firstSentLagMs = partition.getClockLagMs() + partition.getHostLagMs();
      if (exchange.offer() != null) {
        changes = link.listChanges(exchange.offer().update());
        link.onChangesSent(changes);
      }
      onExchangeBegun(exchange, nowMs);
    }
    onExchangeSent(link, exchange, nowMs);
    if (exchange.offer() != null) {
      partition.recordObservation(
          new Observation.MessageSent(nowMs, id, link.shardId, changes, partition.getClockLagMs()));
    }
    if (link.audit == null) {
      transmit(tracker, exchange, nowMs);
    } else {
      link.audit.tracker = tracker;
      link.audit.withheldExchange = exchange;
      sendAuditRequest(link.audit, nowMs);
    }
  }

  /** Records a reply, and returns what the client's logic is to receive, if anything. */
  public final @Nullable Reply receiveReply(Reply reply, long nowMs) {
    measurements.add(Metric.TRACKER_MESSAGES, nowMs, 1);
    ShardLink link = getLink(reply.shardId());
    if (reply.sequence() >= Audit.FIRST_SEQUENCE) {
      return link.audit != null && link.audit.requestSequence == reply.sequence()
          ? continueAudit(link, link.audit, reply, nowMs)
          : null;
    }
    Exchange exchange = link.pendingExchange;
    if (reply.refusal() != null && reply.refusal().reason().isFromNonLeader()) {
      return reply;
    }
    if (exchange == null
        || exchange.sequence() != reply.sequence()
        || exchange.incarnation() != reply.incarnation()) {
      onStaleReply(reply, nowMs);
      return reply;
    }
    if (reply.acknowledgement() != null && exchange.offer() != null) {
      countExpiry(link, reply.acknowledgement(), nowMs);
      onOfferAcknowledged(link, exchange.offer().update(), reply.acknowledgement(), nowMs);
    }
    if (nowMs - link.firstSentMs < REPLY_TIMEOUT_MS) {
      link.pendingExchange = null;
      partition.answers.onAnswered(link, exchange, reply, this instanceof ServerRecorder, nowMs);
      onAnswered(link, exchange, reply, nowMs);
    } else {
      onStaleReply(reply, nowMs);
    }
    return reply;
  }

  /**
   * Records a reply that the network will delay beyond the reply timeout, at the time at which it
   * would normally arrive: a list is judged by when it was issued. Do not record its arrival.
   */
  public final void recordOverdueReply(Reply reply, long nowMs) {
    measurements.add(Metric.TRACKER_MESSAGES, nowMs, 1);
    onStaleReply(reply, nowMs);
  }

  /** Call after any uploads beyond {@code newSlotCount} have ended. */
  public final void onSlotCountChanged(int newSlotCount, long nowMs) {
    if (newSlotCount > 0 || slotCount > 0) {
      partition.recordObservation(
          new Observation.SlotsReported(nowMs, id, this instanceof ServerRecorder, newSlotCount));
    }
    slotCount = newSlotCount;
    for (int i = 0; i < links.size(); i++) {
      ShardLink link = links.get(i);
      link.slotsChangedSequence = link.latestSequence;
    }
    onCapacityChanged(nowMs);
  }

  /** Call after the upload that this one preempts, if any, has ended. */
  public final void onUploadStarted(int titleId, int piece, long nowMs) {
    if (!holdsPiece(titleId, piece)) {
      recordViolation(
          Promise.HASH,
          nowMs,
          "serves piece %d of title %d without a verified copy".formatted(piece, titleId));
    }
    onSlotTaken(nowMs);
  }

  /** An upload has started, of the client's own piece or of bytes that it relays. */
  public final void onSlotTaken(long nowMs) {
    if (++uploadCount > slotCount) {
      recordViolation(
          Promise.SLOTS, nowMs, "runs %d uploads with %d slots".formatted(uploadCount, slotCount));
    }
    onCapacityChanged(nowMs);
  }

  /** Checks that an upload sent bytes only in its ticket's window. Both times are the source's. */
  public final void checkUploadWindow(Ticket ticket, long startMs, long endMs, long nowMs) {
    long cells = ticket.window().getCells();
    long lastCell =
        Math.floorDiv(Math.max(startMs, endMs - CLOCK_ROUNDING_MS), LeaseWindow.CELL_MS);
    for (long cell = Math.floorDiv(startMs, LeaseWindow.CELL_MS); cell <= lastCell; cell++) {
      if ((cells >>> Math.floorMod(cell, Long.SIZE) & 1) == 0) {
        recordViolation(
            Promise.SLOTS,
            nowMs,
            "serves lease %d from %d to %d ms, outside its %s"
                .formatted(ticket.leaseId(), startMs, endMs, ticket.window()));
        return;
      }
    }
  }

  public final void onUploadEnded(long nowMs) {
    uploadCount--;
    onCapacityChanged(nowMs);
  }

  /** The client left, crashed or failed. Further calls of this method have no effect. */
  public final void close(long nowMs) {
    if (!isClosed) {
      isClosed = true;
      for (int i = 0; i < links.size(); i++) {
        partition.answers.onClosed(links.get(i), nowMs);
      }
      onClosed(nowMs);
      partition.removeClient(this);
    }
  }

  /** Sets whether a network partition separates servers and viewers on this client's side. */
  public abstract void setIsolated(boolean isIsolated, long nowMs);

  abstract boolean holdsPiece(int titleId, int piece);

  abstract void onClosed(long nowMs);

  void onCapacityChanged(long nowMs) {}

  /** The client sends {@code exchange} for the first time. */
  void onExchangeBegun(Exchange exchange, long nowMs) {}

  /** The client sends {@code exchange}, perhaps again. */
  void onExchangeSent(ShardLink link, Exchange exchange, long nowMs) {}

  /** A leader's first reply to the link's latest exchange arrived in time. */
  void onAnswered(ShardLink link, Exchange exchange, Reply reply, long nowMs) {}

  /** A reply arrived that the client must ignore. */
  void onStaleReply(Reply reply, long nowMs) {}

  final boolean hasFreeSlot() {
    return uploadCount < slotCount;
  }

  final void recordViolation(Promise promise, long nowMs, String description) {
    String role =
        switch (kind) {
          case FULL_VIEWER -> "viewer ";
          case PROTOCOL_VIEWER -> "protocol viewer ";
          case SERVER -> "server ";
        };
    measurements.recordViolation(promise, nowMs, role + id + " " + description);
  }

  private void countExpiry(ShardLink link, Acknowledgement acknowledgement, long nowMs) {
    if (link.isFreshEchoExpired(acknowledgement.stamp())) {
      measurements.add(Metric.EXPIRED_LIVE_SOURCES, nowMs, 1);
    }
    link.setEchoFresh(acknowledgement.isEchoFresh());
  }

  private void onOfferAcknowledged(
      ShardLink link, HoldingsUpdate update, Acknowledgement acknowledgement, long nowMs) {
    if (acknowledgement.holdingsSequence() < link.getAcknowledgedSequence()) {
      recordLoss(link, link.findSequenceLoss(acknowledgement.holdingsSequence(), nowMs), nowMs);
      link.resetHoldings();
      link.audit = null;
    }
    if (acknowledgement.holdingsSequence() == update.sequence()) {
      List<Holding> changes = link.listChanges(update);
      link.onUpdateAcknowledged(update, changes);
      if (!changes.isEmpty()) {
        partition.recordObservation(
            new Observation.HoldingsAcknowledged(nowMs, id, link.shardId, changes));
      }
    }
    if (link.latestSequence > link.slotsChangedSequence && acknowledgement.isEchoFresh()) {
      link.slotsChangedSequence = Long.MAX_VALUE;
      partition.recordObservation(new Observation.SlotsAcknowledged(nowMs, id, link.shardId));
    }
  }

  private @Nullable Reply continueAudit(ShardLink link, Audit audit, Reply reply, long nowMs) {
    Acknowledgement acknowledgement = reply.acknowledgement();
    if (acknowledgement == null) {
      Refusal refusal = Objects.requireNonNull(reply.refusal());
      if (refusal.reason() == RefusalReason.ECHO_REQUIRED) {
        audit.echo = refusal.stamp();
        sendAuditRequest(audit, nowMs);
      } else if (refusal.reason() == RefusalReason.OVERLOADED
          && audit.isWithheldExchangeReadOnly()) {
        transmit(audit.tracker, audit.withheldExchange, nowMs);
      }
      // After any other refusal, the client's next retransmission repeats the request.
      return refusal.reason().isFromNonLeader()
          ? Reply.refuse(audit.withheldExchange, refusal, reply.route())
          : null;
    }
    List<Holding> page = acknowledgement.storedHoldings();
    audit.stored.addAll(page);
    if (!page.isEmpty() && page.getLast().scope() < Limits.MAX_TITLE_ID) {
      sendAuditRequest(audit, nowMs);
      return null;
    }
    link.audit = null;
    measurements.add(Metric.AUDITS, nowMs, 1);
    String loss =
        audit.expected.findHoldingsLoss(audit.stored, acknowledgement.holdingsSequence(), nowMs);
    if (loss != null) {
      recordLoss(link, loss, nowMs);
      link.resetHoldings();
    }
    transmit(audit.tracker, audit.withheldExchange, nowMs);
    return null;
  }

  private void recordLoss(ShardLink link, @Nullable String loss, long nowMs) {
    if (loss != null) {
      recordViolation(Promise.DURABILITY, nowMs, "in shard " + link.shardId + ": " + loss);
    }
  }

  private void sendAuditRequest(Audit audit, long nowMs) {
    transmit(audit.tracker, audit.buildRequest(Audit.FIRST_SEQUENCE + auditRequestCount++), nowMs);
  }

  private void transmit(Endpoint tracker, Exchange exchange, long nowMs) {
    partition.countExchange(kind, exchange.purpose(), tracker, nowMs);
    network.send(tracker, exchange);
  }

  private ShardLink getLink(int shardId) {
    for (int i = 0; i < links.size(); i++) {
      if (links.get(i).shardId == shardId) {
        return links.get(i);
      }
    }
    // No link is ever removed, so the record is new.
    ShardLink link = links.appendRecord();
    link.shardId = shardId;
    link.auditedFaultCount = partition.getTrackerFaultCount();
    return link;
  }
}
