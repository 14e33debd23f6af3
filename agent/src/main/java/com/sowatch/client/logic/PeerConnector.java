package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Relay;
import java.security.SecureRandom;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Opens the path to one peer, and holds it. Across NAT it dials only after the source's punch has
 * arrived, which shows that both routers are open and, for a reversal, the source's port. A local
 * endpoint is only the source's claim, so it is dialed after the source has answered from there.
 */
public final class PeerConnector {
  private enum State {
    QUERYING_LOCALLY,
    DIALING_LOCALLY,
    AWAITING_PUNCH,
    DIALING,
    OPEN,
    FAILED
  }

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Wi-Fi does not retransmit a multicast datagram. */
  private static final int QUERY_SPACING_MS = 125;

  private static final int LOCAL_TIMEOUT_MS = 500;
  private static final int WITHHELD_TIMEOUT_MS = 3_000;

  /** Covers a lost handshake packet. */
  private static final int DIAL_TIMEOUT_MS = 2_000;

  /** Covers both ends' gathering, the handshakes of ICE, DTLS and SCTP, and one lost packet. */
  private static final int WEBRTC_TIMEOUT_MS = 2_500;

  private final PathEnvironment environment;
  private Assignment assignment;
  private State state = State.FAILED;
  private @Nullable Path path;
  private @Nullable Endpoint punchOrigin;
  private boolean wasOpen;
  private boolean isNoticeWithheld;

  /** The time for an exchange, a notice and the source's first two punches. */
  private int rendezvousMs;

  private long timeoutMs = Long.MAX_VALUE;
  private long reminderMs = Long.MAX_VALUE;
  private long nextQueryMs = Long.MAX_VALUE;

  /** Unlike the lease id, it is unknown to a source outside the link, which may forge an origin. */
  private long queryNonce;

  /** The leases that use this connector; maintained by {@link PathTable}. */
  int referenceCount;

  PeerConnector(PathEnvironment environment, Assignment assignment) {
    this.environment = environment;
    this.assignment = assignment;
  }

  /** Returns the path if it is open. */
  public @Nullable Path getOpenPath() {
    return state == State.OPEN ? path : null;
  }

  public boolean isOpening() {
    return state != State.OPEN && state != State.FAILED;
  }

  public boolean hasFailed() {
    return state == State.FAILED;
  }

  /** Returns what to report once the connector has failed. */
  public FailureKind getFailure() {
    if (isNoticeWithheld) {
      return FailureKind.SUSPECTED;
    }
    return wasOpen ? FailureKind.UNREACHABLE : FailureKind.NO_PATH;
  }

  /** Returns whether a notice to the source could help. */
  boolean needsRendezvous() {
    return isOpening() && (assignment.pathKind() != PathKind.TCP || assignment.relay() != null);
  }

  /** Returns whether {@code other} names the same process at the same endpoint. */
  boolean canCarry(Assignment other) {
    return state != State.FAILED
        && other.sourceId() == assignment.sourceId()
        && isSameCircuit(other.relay(), assignment.relay())
        && other.ticket().sourceIncarnation() == assignment.ticket().sourceIncarnation()
        && Objects.equals(other.keyFingerprint(), assignment.keyFingerprint())
        // Each tracker sees a dependent mapping at another port, so an open path has its own.
        && (state == State.OPEN
            ? other.endpoint().hasSameAddress(assignment.endpoint())
            : other.endpoint().equals(assignment.endpoint())
                && other.pathKind() == assignment.pathKind());
  }

  void setAssignment(Assignment newAssignment) {
    assignment = newAssignment;
    if (path != null) {
      path.leaseId = assignment.ticket().leaseId();
    }
    if (path != null && assignment.relay() != null) {
      path.setRelay(assignment.relay());
      environment.renewPath(path);
    }
  }

  /** A relayed path carries one lease. */
  private static boolean isSameCircuit(@Nullable Relay first, @Nullable Relay second) {
    if (first == null || second == null) {
      return first == null && second == null;
    }
    return first.ticket().leaseId() == second.ticket().leaseId()
        && first.ticket().sourceIncarnation() == second.ticket().sourceIncarnation();
  }

  /** Starts, or starts again. */
  void connect(int trackerRoundTripMs, long nowMs) {
    closePath();
    punchOrigin = null;
    wasOpen = false;
    isNoticeWithheld = false;
    rendezvousMs = 2 * trackerRoundTripMs + 350;
    if (environment.usesWebRtc()) {
      dial(assignment.endpoint(), State.DIALING, nowMs + rendezvousMs + WEBRTC_TIMEOUT_MS);
      return;
    }
    if (assignment.pathKind() == PathKind.RENDEZVOUS) {
      environment.sendPunch(assignment.endpoint(), assignment.ticket().leaseId(), true);
    }
    if (assignment.localEndpoint() == null) {
      connectPublicly(nowMs);
    } else {
      setState(State.QUERYING_LOCALLY, nowMs + LOCAL_TIMEOUT_MS);
      queryNonce = RANDOM.nextLong();
      sendLocalQuery(nowMs);
    }
  }

  /** Anyone can send a punch, so it can change only the port that is dialled, and only once. */
  void onPunch(long leaseId, Endpoint origin, long nowMs) {
    if (state == State.QUERYING_LOCALLY
        && leaseId == queryNonce
        && origin.equals(assignment.localEndpoint())) {
      dial(origin, State.DIALING_LOCALLY, nowMs + LOCAL_TIMEOUT_MS);
      return;
    }
    if (!isOpening()
        || punchOrigin != null
        || assignment.pathKind() != PathKind.RENDEZVOUS
        || leaseId != assignment.ticket().leaseId()
        || !origin.hasSameAddress(assignment.endpoint())) {
      return;
    }
    punchOrigin = origin;
    if (state == State.AWAITING_PUNCH
        || (state == State.DIALING && !origin.equals(assignment.endpoint()))) {
      connectPublicly(nowMs);
    }
  }

  /** The waits count from the notice: a handshake that precedes it may close the source's port. */
  void setNoticeWithheld(boolean isWithheld, long nowMs) {
    if (isWithheld != isNoticeWithheld
        && isOpening()
        && assignment.pathKind() == PathKind.RENDEZVOUS) {
      isNoticeWithheld = isWithheld;
      if (state == State.AWAITING_PUNCH) {
        connectPublicly(nowMs);
      }
    }
  }

  void onPathOpened(Path opened) {
    if (opened == path) {
      setState(State.OPEN, Long.MAX_VALUE);
    }
  }

  void onPathFailed(Path failed, long nowMs) {
    if (failed == path) {
      advanceState(nowMs);
    }
  }

  /** Returns whether the viewer should now ask the tracker to repeat its notice. */
  boolean poll(long nowMs) {
    if (nowMs >= timeoutMs) {
      advanceState(nowMs);
    }
    if (nowMs >= nextQueryMs) {
      sendLocalQuery(nowMs);
    }
    if (nowMs < reminderMs) {
      return false;
    }
    reminderMs = Long.MAX_VALUE;
    return needsRendezvous();
  }

  long getNextPollMs() {
    return Math.min(timeoutMs, Math.min(reminderMs, nextQueryMs));
  }

  void closePath() {
    if (path != null) {
      environment.closePath(path);
      path = null;
    }
  }

  private void sendLocalQuery(long nowMs) {
    environment.sendLocalQuery(assignment.sourceId(), queryNonce);
    nextQueryMs = nowMs + QUERY_SPACING_MS;
  }

  private void advanceState(long nowMs) {
    if (state == State.QUERYING_LOCALLY || state == State.DIALING_LOCALLY) {
      connectPublicly(nowMs);
    } else if (state == State.AWAITING_PUNCH && !isNoticeWithheld) {
      // The hop-limited punch does not pass a second NAT, but a handshake does.
      dial(assignment.endpoint(), State.DIALING, nowMs + rendezvousMs);
    } else {
      closePath();
      setState(State.FAILED, Long.MAX_VALUE);
    }
  }

  private void connectPublicly(long nowMs) {
    if (punchOrigin != null) {
      dial(punchOrigin, State.DIALING, nowMs + rendezvousMs + DIAL_TIMEOUT_MS);
      return;
    }
    if (assignment.pathKind() == PathKind.RENDEZVOUS) {
      closePath();
      setState(
          State.AWAITING_PUNCH,
          nowMs + (isNoticeWithheld ? WITHHELD_TIMEOUT_MS : 2L * rendezvousMs));
    } else {
      dial(assignment.endpoint(), State.DIALING, nowMs + rendezvousMs + DIAL_TIMEOUT_MS);
    }
    reminderMs = needsRendezvous() ? nowMs + rendezvousMs : Long.MAX_VALUE;
  }

  private void dial(Endpoint endpoint, State dialingState, long dialTimeoutMs) {
    closePath();
    boolean isTcp = assignment.pathKind() == PathKind.TCP;
    path = new Path(assignment.sourceId(), endpoint, assignment.keyFingerprint(), isTcp);
    path.leaseId = assignment.ticket().leaseId();
    path.setRelay(assignment.relay());
    if (environment.openPath(path)) {
      setState(State.OPEN, Long.MAX_VALUE);
    } else {
      setState(dialingState, dialTimeoutMs);
    }
  }

  private void setState(State newState, long newTimeoutMs) {
    state = newState;
    wasOpen |= newState == State.OPEN;
    isNoticeWithheld &= !wasOpen;
    timeoutMs = newTimeoutMs;
    nextQueryMs = Long.MAX_VALUE;
    reminderMs = Long.MAX_VALUE;
  }
}
