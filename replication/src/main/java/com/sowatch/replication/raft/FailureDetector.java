package com.sowatch.replication.raft;

import com.sowatch.replication.Replica;
import com.sowatch.replication.transport.Transport.ProbeResult;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a follower's leader has failed. Silence alone cannot tell a crash from a pause, so
 * the follower connects to the leader's port: the kernel accepts for a paused process, refuses for
 * a dead one, and does not answer after a power loss. Thread-safe.
 */
final class FailureDetector {
  /** A leader that still accepts connections has failed after this many election timeouts. */
  private static final int PAUSE_TIMEOUT_FACTOR = 2;

  private record Contact(int leaderId, long term, long timeNanos) {}

  private record Failure(Contact contact, long timeNanos) {}

  private final long probeDelayNanos;
  private final long pauseTimeoutNanos;
  private final IntFunction<ProbeResult> prober;
  private final LongConsumer failureListener;
  private final Supplier<Duration> pauseExtension;
  private final LongSupplier clock;
  private volatile Contact contact;
  private volatile @Nullable Failure failure;

  // Guarded by this.
  private @Nullable Contact acceptedContact;

  /**
   * Creates the detector of one replica.
   *
   * @param prober connects to a node id; may block briefly
   * @param failureListener receives the term of a failed leader, once for each period of silence
   * @param pauseExtension lengthens the timeout for a leader whose process is alive
   * @param clock monotonic, in nanoseconds
   */
  FailureDetector(
      Duration electionTimeout,
      IntFunction<ProbeResult> prober,
      LongConsumer failureListener,
      Supplier<Duration> pauseExtension,
      LongSupplier clock) {
    this.probeDelayNanos = electionTimeout.toNanos() * 2 / 5;
    this.pauseTimeoutNanos = PAUSE_TIMEOUT_FACTOR * electionTimeout.toNanos();
    this.prober = prober;
    this.failureListener = failureListener;
    this.pauseExtension = pauseExtension;
    this.clock = clock;
    contact = new Contact(Replica.NO_LEADER, 0, clock.getAsLong() - pauseTimeoutNanos);
  }

  void recordContact(int leaderId, long term) {
    contact = new Contact(leaderId, term, clock.getAsLong());
  }

  int getLastLeaderId() {
    return contact.leaderId();
  }

  long getSilenceNanos() {
    return clock.getAsLong() - contact.timeNanos();
  }

  /** Returns the time until the silence justifies a probe; not positive if it already does. */
  long getRemainingDelayNanos() {
    return probeDelayNanos - getSilenceNanos();
  }

  /** Returns the time since the leader's failure was detected, or -1 if it has not failed. */
  long getFailureAgeNanos() {
    Failure last = failure;
    return last != null && last.contact().equals(contact)
        ? clock.getAsLong() - last.timeNanos()
        : -1;
  }

  /** Returns whether the leader has failed. May block for one probe. */
  boolean detectFailure() {
    return detectFailureAfter(probeDelayNanos);
  }

  /**
   * Like {@link #detectFailure}, once another follower has reported a failure. It probes sooner,
   * because this replica's last contact can be the later of the two.
   */
  boolean confirmFailure() {
    return detectFailureAfter(probeDelayNanos / 2);
  }

  private synchronized boolean detectFailureAfter(long minSilenceNanos) {
    if (getFailureAgeNanos() >= 0) {
      return true;
    }
    Contact last = contact;
    long silenceNanos = clock.getAsLong() - last.timeNanos();
    if (silenceNanos < minSilenceNanos
        || (silenceNanos < pauseTimeoutNanos + pauseExtension.get().toNanos()
            && isProcessAlive(last))
        || !last.equals(contact)) {
      return false;
    }
    failure = new Failure(last, clock.getAsLong());
    failureListener.accept(last.term());
    return true;
  }

  /** A killed process accepts until the kernel has freed its memory, so probes are repeated. */
  private boolean isProcessAlive(Contact last) {
    if (last.leaderId() == Replica.NO_LEADER) {
      return false;
    }
    return switch (prober.apply(last.leaderId())) {
      case ACCEPTED -> {
        acceptedContact = last;
        yield true;
      }
      case TIMED_OUT -> last.equals(acceptedContact); // One lost packet does not undo that proof.
      case REFUSED -> false;
    };
  }
}
