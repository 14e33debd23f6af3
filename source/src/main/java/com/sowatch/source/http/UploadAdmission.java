package com.sowatch.source.http;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.TicketVerifier;
import com.sowatch.source.UploadGate;
import com.sowatch.source.runtime.MonotonicClock;
import java.time.Instant;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Checks each request's ticket or access pass, and puts it through the gate. Thread-safe. */
public final class UploadAdmission {
  private final UploadGate gate;
  private final TicketVerifier ticketVerifier;
  private final LongAdder unauthorizedCount = new LongAdder();
  private volatile @Nullable AccessKeys accessKeys;
  private int peakActiveCount;
  private long ticketedCount;
  private long directCount;
  private long abortedCount;
  private long busyCount;
  private long byteCount;

  /** Creates the admission of a peer, which accepts tickets only. */
  public UploadAdmission(long incarnation, int slotCount, SessionKey sessionKey) {
    gate = new UploadGate(incarnation, slotCount);
    ticketVerifier = new TicketVerifier(sessionKey);
  }

  /** Opens the direct path and the manifests, as a server does, or adopts rotated keys. */
  public void setAccessKeys(AccessKeys newAccessKeys) {
    accessKeys = newAccessKeys;
  }

  /** See {@link TicketVerifier#setSessionKey}. */
  public void setSessionKey(SessionKey sessionKey) {
    ticketVerifier.setSessionKey(sessionKey);
  }

  public synchronized void setSlotCount(int slotCount) {
    gate.setSlotCount(slotCount);
  }

  public synchronized int getDirectLoadPercent() {
    return gate.getDirectLoadPercent();
  }

  public synchronized UploadStatistics getStatistics() {
    return new UploadStatistics(
        gate.getUploadCount(),
        peakActiveCount,
        ticketedCount,
        directCount,
        abortedCount,
        busyCount,
        unauthorizedCount.sum(),
        byteCount);
  }

  /** Returns the authentic ticket in an Authorization header, or null for a valid access pass. */
  @Nullable Ticket authenticateRequest(String authorization, int titleId) throws RefusedException {
    AccessKeys keys = accessKeys;
    try {
      if (authorization.startsWith(PieceProtocol.TICKET_PREFIX)) {
        return ticketVerifier.verifyTicket(
            authorization.substring(PieceProtocol.TICKET_PREFIX.length()));
      }
      if (keys != null && authorization.startsWith(PieceProtocol.PASS_PREFIX)) {
        keys.verifyPass(
            authorization.substring(PieceProtocol.PASS_PREFIX.length()), titleId, Instant.now());
        return null;
      }
    } catch (RejectedException e) {
      throw refuseUnauthorized(String.valueOf(e.getMessage()));
    }
    throw refuseUnauthorized(
        "Authorization holds no ticket" + (keys == null ? "" : " or access pass"));
  }

  /** Takes a slot for {@code upload}, and returns the time by which it must have ended. */
  synchronized long admitUpload(UploadGate.Upload upload, @Nullable Ticket ticket, int titleId)
      throws RefusedException {
    long nowMs = MonotonicClock.readMs();
    UploadGate.Verdict verdict =
        ticket == null
            ? gate.admitDirect(upload)
            : gate.admitTicketed(upload, ticket, titleId, nowMs);
    if (verdict == UploadGate.Verdict.INVALID_TICKET) {
      throw refuseUnauthorized("ticket has expired, or is for another title or incarnation");
    }
    if (verdict == UploadGate.Verdict.BUSY) {
      busyCount++;
      throw new RefusedException(503, "no slot is free");
    }
    peakActiveCount = Math.max(peakActiveCount, gate.getUploadCount());
    if (ticket == null) {
      directCount++;
      return nowMs + Timing.LEASE_MS;
    }
    ticketedCount++;
    return ticket.expiryMs();
  }

  /** Call once for every admitted upload. */
  synchronized void endUpload(UploadGate.Upload upload, long sentBytes, boolean isComplete) {
    gate.releaseSlot(upload);
    byteCount += sentBytes;
    abortedCount += isComplete ? 0 : 1;
  }

  RefusedException refuseUnauthorized(String message) {
    unauthorizedCount.increment();
    return new RefusedException(403, message);
  }
}
