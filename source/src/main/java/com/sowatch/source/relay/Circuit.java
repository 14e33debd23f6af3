package com.sowatch.source.relay;

import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Ticket;
import com.sowatch.source.UploadGate;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.runtime.SourceInterceptor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The two connections of one lease at its relay. The source's bytes pass in the lease's window, at
 * its rate, in an upload slot. Handshakes and requests pass at any time, within a small allowance.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a channel to close.
final class Circuit implements UploadGate.Upload {
  private static final int PAIRING_TIMEOUT_MS = 5_000;
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  /** The slot is freed after this long without bytes. */
  private static final int IDLE_MS = 100;

  private final UploadAdmission admission;
  private final SourceInterceptor interceptor;
  private final LeaseAllowance allowance;
  private final EventLoop eventLoop;
  private final Runnable onClosed;
  private final Queue<ByteBuf> toViewer = new ArrayDeque<>();
  private final Queue<ByteBuf> toSource = new ArrayDeque<>();
  private final long pairingEndMs = MonotonicClock.readMs() + PAIRING_TIMEOUT_MS;
  private @Nullable Channel viewer;
  private @Nullable Channel source;

  /** The viewer's latest. */
  private @Nullable Ticket ticket;

  private @Nullable Future<?> timer;
  private boolean isClosed;
  private int queuedBytes;

  // The upload, if there is one.
  private boolean hasSlot;
  private long uploadEndMs;
  private long uploadedBytes;

  private long forwardedMs;

  Circuit(
      UploadAdmission admission,
      SourceInterceptor interceptor,
      LeaseAllowance allowance,
      EventLoop eventLoop,
      Runnable onClosed) {
    this.admission = admission;
    this.interceptor = interceptor;
    this.allowance = allowance;
    this.eventLoop = eventLoop;
    this.onClosed = onClosed;
  }

  /** Returns whether the end that {@code endTicket} is for has connected. */
  boolean hasEnd(Ticket endTicket) {
    return (endTicket.titleId() == Relay.VIEWER_END ? viewer : source) != null;
  }

  /** Adds an end, or takes its renewed ticket. */
  void acceptTicket(Channel end, Ticket endTicket) {
    if (endTicket.titleId() == Relay.SOURCE_END) {
      source = end;
    } else {
      viewer = end;
      ticket = ticket == null || endTicket.expiryMs() >= ticket.expiryMs() ? endTicket : ticket;
    }
    forwardQueues();
  }

  /** Takes over {@code data}. */
  @SuppressWarnings("ReferenceEquality")
  void acceptData(Channel end, ByteBuf data) {
    if (isClosed) {
      data.release();
      return;
    }
    allowance.restoreBytes(MonotonicClock.readMs());
    if (end == source) {
      toViewer.add(data);
      queuedBytes += data.readableBytes();
    } else {
      toSource.add(data);
      allowance.chargeViewer(data.readableBytes());
    }
    forwardQueues();
  }

  /** Forwards what may pass now, and sets the timer for the rest. */
  void forwardQueues() {
    if (isClosed) {
      return;
    }
    long nowMs = MonotonicClock.readMs();
    allowance.restoreBytes(nowMs);
    long nextMs = pairingEndMs;
    if (viewer != null && source != null && ticket != null) {
      nextMs = Math.min(ticket.expiryMs(), forwardToViewer(viewer, ticket, nowMs));
      viewer.flush();
      if (allowance.isViewerExhausted() || !source.isWritable()) {
        nextMs = nowMs;
      } else if (!toSource.isEmpty()) {
        while (!toSource.isEmpty()) {
          var unused = source.write(toSource.remove());
        }
        source.flush();
      }
    }
    if (nextMs <= nowMs || allowance.isViewerExhausted()) {
      close();
    } else if (!isClosed) {
      if (source != null) {
        source.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
      }
      cancelTimer();
      timer = eventLoop.schedule(this::forwardQueues, nextMs - nowMs, TimeUnit.MILLISECONDS);
    }
  }

  /** The gate has given the slot away. The next bytes ask for one again. */
  @Override
  public void abort() {
    releaseSlot(false);
  }

  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    cancelTimer();
    releaseSlot(toViewer.isEmpty());
    for (Queue<ByteBuf> queue : List.of(toViewer, toSource)) {
      queue.forEach(ByteBuf::release);
      queue.clear();
    }
    Stream.of(viewer, source).filter(Objects::nonNull).forEach(Channel::close);
    onClosed.run();
  }

  /** Returns when to go on; no later than {@code nowMs} if the circuit must end. */
  private long forwardToViewer(Channel target, Ticket current, long nowMs) {
    if (nowMs >= uploadEndMs || (toViewer.isEmpty() && nowMs >= forwardedMs + IDLE_MS)) {
      releaseSlot(true);
    }
    long nextMs = Long.MAX_VALUE;
    while (!toViewer.isEmpty() && target.isWritable() && nextMs == Long.MAX_VALUE) {
      int length = toViewer.element().readableBytes();
      int waitMs = Relay.findWaitMs(current, nowMs);
      if (hasSlot || !allowance.tryChargeSource(length)) {
        if (!hasSlot && (waitMs != 0 || !tryTakeSlot(current))) {
          nextMs = nowMs + Math.max(0, waitMs);
          continue;
        }
        if (allowance.getNextSendMs() > nowMs) {
          nextMs = allowance.getNextSendMs();
          continue;
        }
        allowance.chargeRate(length / Relay.getBytesPerMs(current), nowMs);
        uploadedBytes += length;
        forwardedMs = nowMs;
        // Pieces have no visible end inside TLS, so the quota cannot wait for one.
        nextMs = admission.chargeQuota(length) ? nextMs : nowMs;
      }
      queuedBytes -= length;
      var unused = target.write(toViewer.remove());
    }
    return hasSlot ? Math.min(nextMs, Math.min(uploadEndMs, nowMs + IDLE_MS)) : nextMs;
  }

  private boolean tryTakeSlot(Ticket current) {
    uploadEndMs = admission.admitCircuit(this, current);
    hasSlot = uploadEndMs != Long.MIN_VALUE;
    uploadedBytes = 0;
    if (hasSlot) {
      interceptor.onForwardingStarted();
    }
    return hasSlot;
  }

  private void releaseSlot(boolean isComplete) {
    if (hasSlot) {
      hasSlot = false;
      interceptor.onUploadEnded();
      admission.endUpload(this, uploadedBytes, isComplete);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
