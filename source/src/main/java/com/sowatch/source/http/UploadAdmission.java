package com.sowatch.source.http;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.TicketSubjects;
import com.sowatch.protocol.auth.TicketVerifier;
import com.sowatch.source.UploadGate;
import com.sowatch.source.runtime.MonotonicClock;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks each request's ticket or access pass, and puts it through the gate. Thread-safe. */
public final class UploadAdmission {
  /** The bearer of an authentic pass, or of a ticket, for which {@code viewerId} is 0. */
  record Requester(long viewerId, @Nullable Ticket ticket, @Nullable ContentTag passTag) {
    boolean opensContent(String digest) {
      ContentTag tag = ContentTag.fromDigest(digest);
      return ticket != null
          ? TicketSubjects.opensContent(ticket.subject(), tag)
          : passTag == null || passTag.equals(tag);
    }
  }

  /** {@code network} is an IPv4 address, or the /56 prefix of an IPv6 subscriber. */
  private record DirectRequester(long viewerId, long network) {}

  /** The most concurrent transfers that any bitrate needs. */
  private static final int MAX_DIRECT_UPLOADS_PER_VIEWER = Limits.MAX_LIST_SIZE;

  private static final String INVALID_TICKET_MESSAGE =
      "ticket has expired, is outside its window, or is for another title or incarnation";

  final AnnouncedAddresses announcedAddresses = new AnnouncedAddresses();
  private final UploadGate gate;

  /** Oldest first. */
  private final Map<UploadGate.Upload, DirectRequester> directUploads = new LinkedHashMap<>();

  private final Map<Long, Integer> directCountsByNetwork = new HashMap<>();
  private final TicketVerifier ticketVerifier;
  private final LongAdder unauthorizedCount = new LongAdder();
  private volatile @Nullable AccessKeys accessKeys;
  private volatile IntFunction<TitleStatus> statusReader = titleId -> TitleStatus.UNKNOWN;
  private volatile Supplier<RevokedSubjects> revokedSubjects = () -> RevokedSubjects.NONE;
  private volatile Supplier<SubjectStates> subjectStates = () -> SubjectStates.NONE;
  private volatile InstantSource clock = InstantSource.system();
  private int peakActiveCount;
  private long ticketedCount;
  private long directCount;
  private long abortedCount;
  private long busyCount;
  private long byteCount;
  private long busyMs;
  private long busySinceMs;
  private int runningCount;

  /** Creates the admission of a peer, which accepts tickets only. */
  public UploadAdmission(long incarnation, int slotCount, SessionKey sessionKey) {
    gate = new UploadGate(incarnation, slotCount);
    ticketVerifier = new TicketVerifier(sessionKey);
  }

  /** Opens the direct path and the manifests, as a server does, or adopts rotated keys. */
  public void setAccessKeys(AccessKeys newAccessKeys) {
    accessKeys = newAccessKeys;
  }

  /** Every ticket and pass for an unavailable title is refused. {@code reader} must not block. */
  public void setStatusReader(IntFunction<TitleStatus> reader) {
    statusReader = reader;
  }

  /** The passes and tickets of these subjects are refused. {@code supplier} must not block. */
  public void setRevokedSubjects(Supplier<RevokedSubjects> supplier) {
    revokedSubjects = supplier;
  }

  /** Sets what account services can fetch. {@code supplier} must not block. */
  public void setSubjectStates(Supplier<SubjectStates> supplier) {
    subjectStates = supplier;
  }

  SubjectStates getSubjectStates() {
    return subjectStates.get();
  }

  /** Sets the clock by which passes expire. */
  public void setClock(InstantSource newClock) {
    clock = newClock;
  }

  /** See {@link TicketVerifier#setSessionKey}. */
  public void setSessionKey(SessionKey sessionKey) {
    ticketVerifier.setSessionKey(sessionKey);
  }

  /** See {@link UploadGate#setIncarnation}. */
  public synchronized void setIncarnation(long incarnation) {
    gate.setIncarnation(incarnation);
  }

  public synchronized void setSlotCount(int slotCount) {
    gate.setSlotCount(slotCount);
  }

  /** See {@link UploadGate#setQuotaBytes}. */
  public synchronized void setQuotaBytes(long quotaBytes) {
    gate.setQuotaBytes(quotaBytes);
  }

  public synchronized boolean isQuotaExhausted() {
    return gate.isQuotaExhausted();
  }

  public synchronized int getLoadPercent() {
    return gate.getLoadPercent(MonotonicClock.readMs());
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

  /** Returns the time in which at least one upload ran, up to the end of the latest one. */
  public synchronized long getBusyMs() {
    return busyMs;
  }

  boolean isServer() {
    return accessKeys != null;
  }

  /** Returns the status of an available title. Call it only for an authenticated request. */
  TitleStatus checkAvailability(int titleId) throws RefusedException {
    TitleStatus status = statusReader.apply(titleId);
    if (!status.isAvailable()) {
      unauthorizedCount.increment();
      throw new RefusedException(
          410,
          status.isDeleted() ? PieceProtocol.DELETED_MESSAGE : "the title is withdrawn",
          status);
    }
    return status;
  }

  /** Verifies the ticket or access pass in an Authorization header. */
  Requester authenticateRequest(String authorization, int titleId) throws RefusedException {
    AccessKeys keys = accessKeys;
    try {
      if (authorization.startsWith(PieceProtocol.TICKET_PREFIX)) {
        Ticket ticket =
            ticketVerifier.verifyTicket(
                authorization.substring(PieceProtocol.TICKET_PREFIX.length()));
        checkTicket(ticket, titleId);
        if (revokedSubjects.get().containsPeer(TicketSubjects.findViewerId(ticket.subject()))) {
          throw refuseUnauthorized("the ticket is of a revoked subject");
        }
        return new Requester(0, ticket, null);
      }
      if (keys != null && authorization.startsWith(PieceProtocol.PASS_PREFIX)) {
        String pass = authorization.substring(PieceProtocol.PASS_PREFIX.length());
        AccessKeys.Grant grant = keys.verifyPass(pass, titleId, clock.instant());
        if (revokedSubjects.get().containsPeer(grant.viewerId())) {
          throw refuseUnauthorized("the access pass is of a revoked subject");
        }
        return new Requester(grant.viewerId(), null, grant.contentTag());
      }
    } catch (RejectedException e) {
      throw refuseUnauthorized(String.valueOf(e.getMessage()));
    }
    throw refuseUnauthorized(
        "Authorization holds no ticket" + (keys == null ? "" : " or access pass"));
  }

  private synchronized void checkTicket(Ticket ticket, int titleId) throws RefusedException {
    if (!gate.isValid(ticket, titleId, MonotonicClock.readMs())) {
      throw refuseUnauthorized(INVALID_TICKET_MESSAGE);
    }
  }

  /** Refuses a ticket or pass that was issued for other content than that of {@code heldDigest}. */
  void checkContent(Requester requester, @Nullable String heldDigest) throws RefusedException {
    if (heldDigest != null && !requester.opensContent(heldDigest)) {
      throw refuseUnauthorized("the ticket or pass is for other content under this title id");
    }
  }

  /** Takes a slot for {@code upload}, and returns the time by which it must have ended. */
  synchronized long admitUpload(
      UploadGate.Upload upload, Requester requester, int titleId, @Nullable SocketAddress address)
      throws RefusedException {
    Ticket ticket = requester.ticket();
    if (ticket == null
        && directUploads.values().stream()
                .filter(other -> other.viewerId() == requester.viewerId())
                .count()
            >= MAX_DIRECT_UPLOADS_PER_VIEWER) {
      busyCount++;
      throw new RefusedException(
          429, "this viewer already has " + MAX_DIRECT_UPLOADS_PER_VIEWER + " direct uploads");
    }
    long network = findNetwork(address);
    if (ticket == null && gate.isFull()) {
      reclaimExcessSlot(network);
    }
    long nowMs = MonotonicClock.readMs();
    UploadGate.Verdict verdict =
        ticket == null
            ? gate.admitDirect(upload, nowMs)
            : gate.admitTicketed(upload, ticket, titleId, nowMs);
    if (verdict == UploadGate.Verdict.INVALID_TICKET) {
      throw refuseUnauthorized(INVALID_TICKET_MESSAGE);
    }
    if (verdict != UploadGate.Verdict.ADMITTED) {
      busyCount++;
      throw verdict == UploadGate.Verdict.BUSY
          ? new RefusedException(PieceProtocol.BUSY_STATUS, "no slot is free")
          : new RefusedException(429, "no slot is free, and many viewers are waiting");
    }
    busySinceMs = runningCount++ == 0 ? nowMs : busySinceMs;
    peakActiveCount = Math.max(peakActiveCount, gate.getUploadCount());
    if (ticket == null) {
      directCount++;
      directUploads.put(upload, new DirectRequester(requester.viewerId(), network));
      directCountsByNetwork.merge(network, 1, Integer::sum);
      return nowMs + Timing.LEASE_MS;
    }
    ticketedCount++;
    return ticket.getUploadEndMs(nowMs);
  }

  /** Verifies the ticket with which an end dials this peer as a relay. */
  public synchronized Ticket verifyRelayTicket(String text) throws RejectedException {
    Ticket ticket = ticketVerifier.verifyTicket(text);
    if (ticket.titleId() != Relay.VIEWER_END && ticket.titleId() != Relay.SOURCE_END) {
      throw new RejectedException(
          RejectionCause.FORGED, "the ticket is for a title, not for a relay");
    }
    if (!gate.isCurrent(ticket, MonotonicClock.readMs())) {
      throw new RejectedException(
          RejectionCause.EXPIRED,
          "the ticket has expired, is for another incarnation, or uploads are off");
    }
    return ticket;
  }

  /** Takes a slot for a relay's bytes. Returns the end of its use, or the minimum if refused. */
  public long admitCircuit(UploadGate.Upload upload, Ticket ticket) {
    try {
      return admitUpload(upload, new Requester(0, ticket, null), ticket.titleId(), null);
    } catch (RefusedException e) {
      return Long.MIN_VALUE;
    }
  }

  /** Charges {@code sentBytes} to the quota, and returns whether some of it remains. */
  public synchronized boolean chargeQuota(long sentBytes) {
    gate.chargeQuota(sentBytes);
    return !gate.isQuotaExhausted();
  }

  /** Call once for every admitted upload, after its bytes have been charged to the quota. */
  public synchronized void endUpload(UploadGate.Upload upload, long sentBytes, boolean isComplete) {
    releaseSlot(upload);
    byteCount += sentBytes;
    long nowMs = MonotonicClock.readMs();
    busyMs += nowMs - busySinceMs;
    busySinceMs = nowMs;
    runningCount--;
    abortedCount += isComplete ? 0 : 1;
  }

  /**
   * Viewer ids are free, so one host could hold every idle slot. Many viewers may also share an
   * address, so it loses a slot only to a request that would otherwise be refused.
   */
  private void reclaimExcessSlot(long network) {
    int maxCount = Math.max(MAX_DIRECT_UPLOADS_PER_VIEWER, countDirectUploads(network) + 1) + 1;
    UploadGate.Upload newest = null;
    for (var entry : directUploads.entrySet()) {
      int count = countDirectUploads(entry.getValue().network());
      if (count >= maxCount) {
        maxCount = count;
        newest = entry.getKey();
      }
    }
    if (newest != null) {
      releaseSlot(newest);
      newest.abort();
    }
  }

  private void releaseSlot(UploadGate.Upload upload) {
    gate.releaseSlot(upload);
    DirectRequester requester = directUploads.remove(upload);
    if (requester != null) {
      directCountsByNetwork.computeIfPresent(
          requester.network(), (network, count) -> count == 1 ? null : count - 1);
    }
  }

  private int countDirectUploads(long network) {
    return directCountsByNetwork.getOrDefault(network, 0);
  }

  private static long findNetwork(@Nullable SocketAddress address) {
    return address instanceof InetSocketAddress socketAddress
        ? Endpoint.fromSocketAddress(socketAddress).getSubscriberNetwork()
        : 0;
  }

  RefusedException refuseUnauthorized(String message) {
    unauthorizedCount.increment();
    return new RefusedException(403, message);
  }
}
