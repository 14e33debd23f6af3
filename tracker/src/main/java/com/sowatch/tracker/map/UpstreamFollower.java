package com.sowatch.tracker.map;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.service.FollowedMaps;
import com.sowatch.alto.service.UpdateStreamClient;
import com.sowatch.alto.service.UpstreamResources;
import com.sowatch.protocol.io.Urls;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes each version of one upstream server, reconnecting until it is stopped. */
final class UpstreamFollower {
  private static final Logger LOG = LoggerFactory.getLogger(UpstreamFollower.class);
  private static final long MIN_RETRY_DELAY_MS = 500;
  private static final long MAX_RETRY_DELAY_MS = 30_000;
  private static final int MAX_INCONSISTENT_SECONDS = 30;

  private final String sourceName;
  private final Subscription subscription;
  private final Subscriptions subscriptions;
  private final MapPublisher publisher;
  private volatile boolean isStopped;
  private volatile @Nullable UpstreamConnection openConnection;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;
  private long nextPollNs = System.nanoTime();
  private boolean needsFullMaps;

  /** Empty until a session has started. */
  private volatile String sessionId = "";

  /** The source as this follower last read or published it. */
  private SourceMaps current = SourceMaps.EMPTY;

  UpstreamFollower(
      String sourceName,
      Subscription subscription,
      Subscriptions subscriptions,
      MapPublisher publisher) {
    this.sourceName = sourceName;
    this.subscription = subscription;
    this.subscriptions = subscriptions;
    this.publisher = publisher;
  }

  /** The caller also interrupts the thread. */
  void stopFollowing() {
    isStopped = true;
    UpstreamConnection connection = openConnection;
    if (connection != null) {
      connection.close();
    }
  }

  /** Returns whether a restore or another tracker has ended this follower's session. */
  boolean isSuperseded() {
    String id = sessionId;
    return !id.isEmpty() && !subscriptions.isLocalSession(sourceName, id) && id.equals(sessionId);
  }

  void followUpstream() {
    try {
      while (!isStopped) {
        long startNs = System.nanoTime();
        try (UpstreamConnection connection = new UpstreamConnection(subscription)) {
          openConnection = connection;
          if (!isStopped) {
            runSession(connection);
          }
        } catch (IOException | RuntimeException e) {
          // Resuming from the stored tags could bring the same invalid patch again.
          needsFullMaps |= e instanceof AltoException;
          String failure = Urls.redactUrls(String.valueOf(e.getMessage()));
          reportStatus("retrying after: " + AltoException.sanitizeText(failure));
        }
        if (!needsFullMaps && (System.nanoTime() - startNs) / 1_000_000 > MAX_RETRY_DELAY_MS) {
          retryDelayMs = MIN_RETRY_DELAY_MS;
        }
        Thread.sleep(retryDelayMs);
        retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSession(UpstreamConnection connection) throws IOException, InterruptedException {
    sessionId = "";
    sessionId = subscriptions.startSession(sourceName, subscription);
    current = publisher.readLatestVersion().sources().getSource(sourceName);
    UpstreamResources resources = connection.readDirectory();
    URI streamUrl = resources.updateStreamUri();
    if (streamUrl == null) {
      while (!isStopped) {
        // A stream that appears later must show that it delivers maps.
        publishMaps(FollowedMaps.markIncompleteStream(connection.fetchMaps(resources)));
        reportStatus("polling");
        Thread.sleep(Duration.ofSeconds(subscription.pollIntervalSeconds()));
        if (hasDirectoryChanged(connection, resources)) {
          break;
        }
      }
      return;
    }

    MonitoredStream stream = null;
    try (InputStream input =
        connection.openUpdateStream(streamUrl, resources, selectResumeBase())) {
      reportStatus("streaming");
      stream = new MonitoredStream(input, connection, resources);
      stream.publishUpdates();
      throw new IOException("the server closed the update stream");
    } catch (IOException e) {
      if (stream != null && stream.hasReceivedMaps && stream.client.hasConsistentMaps()) {
        throw e;
      }
      // A server may advertise a stream that it refuses, or that a proxy blocks or buffers.
      pollIfDue(connection, selectResumeBase());
      throw new IOException(e.getMessage() + "; polling meanwhile", e);
    } catch (AltoException e) {
      // After an invalid patch, a stream of full maps comes first.
      if ((stream == null || !stream.hasReceivedMaps)
          && selectResumeBase().equals(SourceMaps.EMPTY)) {
        pollIfDue(connection, FollowedMaps.selectResumeBase(current, subscription.id()));
      }
      throw e;
    }
  }

  private void pollIfDue(UpstreamConnection connection, SourceMaps streamedMaps)
      throws IOException, InterruptedException {
    if (System.nanoTime() - nextPollNs >= 0) {
      SourceMaps maps = connection.fetchMaps(connection.readDirectory());
      boolean isIncomplete = !maps.maps().equals(streamedMaps.maps());
      publishMaps(isIncomplete ? FollowedMaps.markIncompleteStream(maps) : maps);
      nextPollNs = computeNextPollNs();
    }
  }

  private long computeNextPollNs() {
    return System.nanoTime() + SECONDS.toNanos(subscription.pollIntervalSeconds());
  }

  /** An unavailable directory is no reason to give up resources that still answer. */
  private static boolean hasDirectoryChanged(
      UpstreamConnection connection, UpstreamResources resources) {
    try {
      return !connection.readDirectory().equals(resources);
    } catch (IOException | AltoException e) {
      LOG.debug("Cannot read the upstream's directory again: {}", e.toString());
      return false;
    }
  }

  /** Ends an update stream that keep-alives hold open although it lacks the current maps. */
  private final class MonitoredStream extends FilterInputStream {
    private final UpstreamConnection connection;
    private final UpstreamResources resources;
    private final UpdateStreamClient client;
    private boolean hasReceivedMaps;
    private long inconsistentWaitNs;
    private @Nullable Thread directoryReader;
    private volatile boolean isDirectoryChanged;
    private long nextDirectoryReadNs = computeNextPollNs();

    MonitoredStream(InputStream input, UpstreamConnection connection, UpstreamResources resources) {
      super(input);
      this.connection = connection;
      this.resources = resources;
      client = new UpdateStreamClient(resources, selectResumeBase(), this);
    }

    void publishUpdates() throws IOException, InterruptedException {
      for (SourceMaps maps = client.readNextMaps(); maps != null; maps = client.readNextMaps()) {
        hasReceivedMaps = true;
        inconsistentWaitNs = 0;
        publishMaps(maps);
      }
    }

    @Override
    public int read(byte[] bytes, int offset, int maxCount) throws IOException {
      if (client.isReadingUpdate()) {
        return super.read(bytes, offset, maxCount);
      }
      if (inconsistentWaitNs
          > SECONDS.toNanos(
              Math.min(subscription.pollIntervalSeconds(), MAX_INCONSISTENT_SECONDS))) {
        throw new IOException("the update stream delivers no network map with matching costs");
      }
      if (isDirectoryChanged) {
        throw new IOException("the server's directory has changed");
      }
      if (System.nanoTime() - nextDirectoryReadNs >= 0
          && (directoryReader == null || !directoryReader.isAlive())) {
        // A stalled request must not delay the stream.
        directoryReader =
            Thread.startVirtualThread(
                () -> isDirectoryChanged = hasDirectoryChanged(connection, resources));
        nextDirectoryReadNs = computeNextPollNs();
      }
      long startNs = System.nanoTime();
      int count = super.read(bytes, offset, maxCount);
      inconsistentWaitNs += client.hasConsistentMaps() ? 0 : System.nanoTime() - startNs;
      return count;
    }
  }

  private SourceMaps selectResumeBase() {
    return needsFullMaps
        ? SourceMaps.EMPTY
        : FollowedMaps.selectResumeBase(current, subscription.id());
  }

  private void publishMaps(SourceMaps received) throws IOException, InterruptedException {
    SourceMaps maps = FollowedMaps.markMaps(received, current, subscription.id());
    if (!maps.equals(current)) {
      publisher.publishVersion(
          ThreadLocalRandom.current().nextLong(),
          "follow " + sourceName + " from " + AltoException.sanitizeText(subscription.toString()),
          base -> base.sources().withSource(sourceName, maps),
          (table, _) -> {
            Subscriptions.checkSubscription(table, sourceName, subscription);
            Subscriptions.checkSession(table, sourceName, sessionId);
          });
      current = maps;
    }
    needsFullMaps = false;
    retryDelayMs = MIN_RETRY_DELAY_MS;
  }

  private void reportStatus(String newStatus) {
    if (!isStopped && !newStatus.equals(subscriptions.getLocalStatus(sourceName))) {
      LOG.info("Following {} for {}: {}", subscription, sourceName, newStatus);
      try {
        subscriptions.writeStatus(sourceName, sessionId, newStatus);
      } catch (IOException e) {
        LOG.debug("Cannot record the subscription's status: {}", e.toString());
      }
    }
  }
}
