package com.sowatch.lab.network;

import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.lab.network.TransferMessage.Request;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Ticket;

/**
 * A relay's part of one transfer: a download on its downlink, and an upload on its uplink that
 * starts with the source's first byte. Each hop's rate limits the other, as TCP's flow control
 * would.
 */
final class RelayFlow extends Alarm {
  private final ViewerHost relay;
  private final Request request;
  private final Ticket ticket;

  /** The relay's number for its request to the source. */
  private final int transferId;

  private final long requestArrivalMs;
  private Outcome outcome = Outcome.CONNECTING;
  private boolean isUploading;
  private boolean isEnded;
  private double viewerLimit;
  private double downlinkLevel = Double.POSITIVE_INFINITY;
  private double uplinkLevel = Double.POSITIVE_INFINITY;

  // The limit that the source was last sent, and the rate that it last reported.
  private double sourceLimit;
  private double sourceBytesPerMs;

  private RelayFlow(ViewerHost relay, TransferMessage.RelayRequest relayed, long nowMs) {
    this.relay = relay;
    request = relayed.request();
    ticket = relayed.ticket();
    transferId = relay.group.takeTransferId();
    viewerLimit = request.maxBytesPerMs();
    sourceLimit = getMaxBytesPerMs();
    int roundTripMs = getSourceRoundTripMs();
    requestArrivalMs = nowMs + 2L * roundTripMs - roundTripMs / 2;
  }

  /** Passes a viewer's request on to its source, unless the relay is absent or faulty. */
  static void forwardRequest(ViewerHost relay, TransferMessage.RelayRequest relayed, long nowMs) {
    Request request = relayed.request();
    if (relayed.endpointHash() != relay.getEndpointHash() || relay.isPartitionedFromPeers(nowMs)) {
      return;
    }
    var flow = new RelayFlow(relay, relayed, nowMs);
    relay.downlink.addRelayFlow(flow, nowMs);
    relay.group.sendTransferMessage(
        new Request(
            request.recipientId(),
            flow.requestArrivalMs,
            flow.transferId,
            relay.peerId,
            request.endpointHash(),
            request.titleId(),
            request.piece(),
            request.byteCount(),
            flow.sourceLimit,
            request.ticket()));
  }

  boolean isTarget(TransferMessage message) {
    return message instanceof TransferMessage.Limit limit
        ? limit.viewerId() == request.viewerId() && limit.transferId() == request.transferId()
        : message.transferId() == transferId;
  }

  /** Returns the rate that the flow would take of an unlimited downlink. */
  double getDemand() {
    return Math.min(
        Math.min(Math.min(viewerLimit, uplinkLevel), Relay.getBytesPerMs(ticket)),
        getSourceDemand());
  }

  void applyProgress(TransferMessage.Progress progress, long nowMs) {
    boolean isFirst = outcome == Outcome.CONNECTING;
    outcome = progress.outcome();
    sourceBytesPerMs = progress.bytesPerMs();
    if (!outcome.isRunningAtSource()) {
      fail(outcome, nowMs);
    } else if (isFirst && relay.decideCorruption()) {
      fail(Outcome.RESET, nowMs); // The viewer's TLS rejects the altered record.
    } else {
      onAlarm(nowMs);
    }
  }

  void applyLimit(TransferMessage.Limit limit, long nowMs) {
    viewerLimit = limit.maxBytesPerMs();
    if (viewerLimit > 0) {
      onAlarm(nowMs);
    } else {
      relay.uplink.applyLimit(limit, nowMs);
      end(false, nowMs);
    }
  }

  void setDownlinkLevel(double level, long nowMs) {
    scheduleUpdate(downlinkLevel, level, nowMs);
    downlinkLevel = level;
  }

  void setUplinkLevel(double level, long nowMs) {
    scheduleUpdate(uplinkLevel, level, nowMs);
    uplinkLevel = level;
  }

  /** Leaves the relay's downlink, and cancels the source's upload unless it is complete. */
  void end(boolean isComplete, long nowMs) {
    if (!isEnded) {
      isEnded = true;
      cancelAlarm();
      relay.downlink.removeRelayFlow(this, nowMs);
      if (!isComplete && outcome.isRunningAtSource()) {
        sendLimit(0, nowMs);
      }
    }
  }

  @Override
  void onAlarm(long nowMs) {
    if (isEnded || relay.listIndex < 0) {
      return;
    }
    double limit = Math.min(getMaxBytesPerMs(), uplinkLevel);
    if (Math.abs(limit - sourceLimit) > FairShare.TOLERANCE * limit && limit > 0) {
      sendLimit(limit, nowMs);
    }
    double bytesPerMs = Math.min(getMaxBytesPerMs(), getSourceDemand());
    if (isUploading) {
      relay.uplink.setRelayedRate(this, bytesPerMs, nowMs);
    } else if (outcome != Outcome.CONNECTING) {
      startUpload(bytesPerMs, nowMs);
    }
    relay.downlink.allocateRates(nowMs);
  }

  private void startUpload(double bytesPerMs, long nowMs) {
    int waitMs = Relay.findWaitMs(ticket, relay.getLocalTime(nowMs));
    if (waitMs > 0) {
      setAlarm(relay.group.wheel, nowMs + waitMs);
      return;
    }
    var forwarded =
        new Request(
            relay.peerId,
            nowMs,
            request.transferId(),
            request.viewerId(),
            0,
            Relay.VIEWER_END,
            request.piece(),
            request.byteCount(),
            bytesPerMs,
            ticket);
    isUploading = relay.uplink.admitRelayed(forwarded, outcome, this, nowMs);
    if (!isUploading) {
      fail(Outcome.RESET, nowMs);
    }
  }

  private void fail(Outcome failure, long nowMs) {
    if (isUploading) {
      relay.uplink.interruptRelayed(this, failure, nowMs);
    } else {
      relay.group.sendProgress(
          relay.peerId, request.viewerId(), request.transferId(), failure, 0, 0, nowMs);
      end(false, nowMs);
    }
  }

  /** A link's allocation is in progress, so the flow adapts after it. */
  private void scheduleUpdate(double oldLevel, double newLevel, long nowMs) {
    double maxBytesPerMs = Relay.getBytesPerMs(ticket);
    if (Math.abs(Math.min(oldLevel, maxBytesPerMs) - Math.min(newLevel, maxBytesPerMs))
        > FairShare.TOLERANCE * maxBytesPerMs) {
      setAlarm(relay.group.wheel, nowMs + 1);
    }
  }

  private double getMaxBytesPerMs() {
    return Math.min(Math.min(viewerLimit, downlinkLevel), Relay.getBytesPerMs(ticket));
  }

  /** Returns the source's rate; unlimited if the relay is what limits it. */
  private double getSourceDemand() {
    return outcome == Outcome.CONNECTING
            || sourceBytesPerMs >= sourceLimit * (1 - FairShare.TOLERANCE)
        ? Double.POSITIVE_INFINITY
        : sourceBytesPerMs;
  }

  private void sendLimit(double limit, long nowMs) {
    sourceLimit = limit;
    long arrivalMs = Math.max(nowMs + getSourceRoundTripMs() / 2, requestArrivalMs);
    relay.group.sendTransferMessage(
        new TransferMessage.Limit(
            request.recipientId(), arrivalMs, transferId, relay.peerId, limit));
  }

  private int getSourceRoundTripMs() {
    return relay.group.getRoundTripMs(relay.peerId, request.recipientId());
  }
}
