package com.sowatch.source.net;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells blocked UDP from a dead or overloaded leader. After an unanswered exchange it probes other
 * trackers, one at a time, and the first datagram from any tracker ends it. Confined to the event
 * loop. See journal/bugs/late-https.md.
 */
final class UdpCheck {
  static final int MIN_SILENCE_MS = 1_000;
  private static final int PROBE_COUNT = 4;
  private static final int PROBE_SPACING_MS = 250;
  private static final int LAST_PROBE_TIMEOUT_MS = 500;

  /** Bounds the probes of a lossy path or a lasting overload to one in 30 s. */
  private static final int MIN_CHECK_INTERVAL_MS = 120_000;

  private final EventLoop loop;
  private final Consumer<Endpoint> prober;
  private final Runnable failureListener;
  private @Nullable TrackerDirectory directory;
  private @Nullable Future<?> timer;
  private long nextCheckMs = Long.MIN_VALUE;

  UdpCheck(EventLoop loop, Consumer<Endpoint> prober, Runnable failureListener) {
    this.loop = loop;
    this.prober = prober;
    this.failureListener = failureListener;
  }

  void setDirectory(TrackerDirectory newDirectory) {
    directory = newDirectory;
  }

  /** Starts a check unless {@link #cancelCheck} follows within {@link #MIN_SILENCE_MS}. */
  void scheduleCheck(int shardId, Endpoint recipient, long nowMs) {
    TrackerDirectory trackers = directory;
    if (timer == null && trackers != null && nowMs >= nextCheckMs) {
      scheduleStep(
          MIN_SILENCE_MS,
          () -> {
            nextCheckMs = nowMs + MIN_CHECK_INTERVAL_MS;
            sendProbes(selectTargets(trackers, shardId, recipient));
          });
    }
  }

  void cancelCheck() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void sendProbes(List<Endpoint> targets) {
    if (targets.isEmpty()) {
      timer = null;
      failureListener.run();
      return;
    }
    prober.accept(targets.remove(0));
    scheduleStep(
        targets.isEmpty() ? LAST_PROBE_TIMEOUT_MS : PROBE_SPACING_MS, () -> sendProbes(targets));
  }

  private void scheduleStep(int delayMs, Runnable step) {
    timer = loop.schedule(step, delayMs, TimeUnit.MILLISECONDS);
  }

  /** The shard's other replicas are in other zones, and random trackers lack the shard's load. */
  private static List<Endpoint> selectTargets(
      TrackerDirectory trackers, int shardId, Endpoint recipient) {
    List<List<Endpoint>> shards = trackers.shardReplicas();
    List<Endpoint> targets = new ArrayList<>(shards.get(shardId % shards.size()));
    targets.remove(recipient);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (targets.size() < PROBE_COUNT) {
      List<Endpoint> replicas = shards.get(random.nextInt(shards.size()));
      targets.add(replicas.isEmpty() ? recipient : replicas.get(random.nextInt(replicas.size())));
    }
    return targets;
  }
}
