package com.sowatch.server.catalogue;

import com.google.common.collect.Lists;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationPoll;
import com.sowatch.admin.RevocationUpdate;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a stored copy of the revoked subjects. It drops a revocation only after returning it to the
 * trackers, which restore it unless it was undone. Thread-safe.
 */
public final class RevocationFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationFollower.class);
  private static final int MIN_POLL_INTERVAL_MS = 3_000;
  private static final int MAX_POLL_INTERVAL_MS = 5_000;

  /** Until the first update, and before the poll that confirms a stored copy to an operator. */
  private static final int SHORT_POLL_INTERVAL_MS = 500;

  private static final int FIRST_UPDATE_TIMEOUT_MS = 2_000;

  /** {@code version} is empty unless {@code revocations} are exactly those of a current tracker. */
  private record Copy(String version, long sequence, List<Revocation> revocations) {}

  private final AdminClient admin;
  private final @Nullable StoredCopy<Copy> file;
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::pollUntilInterrupted);
  private final CountDownLatch firstUpdate = new CountDownLatch(1);
  private volatile RevokedSubjects subjects = RevokedSubjects.NONE;

  // Owned by the polling thread.
  private Copy copy = new Copy("", 0, List.of());

  private RevocationFollower(AdminClient admin, @Nullable Path catalogueFile) {
    this.admin = admin;
    file =
        catalogueFile == null
            ? null
            : new StoredCopy<>(
                catalogueFile.resolveSibling(catalogueFile.getFileName() + ".revocations"),
                "sowatch-revocations/1",
                Copy.class);
    setCopy(Objects.requireNonNullElse(file == null ? null : file.readOrQuarantine(), copy));
  }

  /** Starts polling. The copy is stored beside {@code catalogueFile}, if that is set. */
  public static RevocationFollower start(AdminClient admin, @Nullable Path catalogueFile) {
    var follower = new RevocationFollower(admin, catalogueFile);
    follower.thread.start();
    return follower;
  }

  public RevokedSubjects getSubjects() {
    return subjects;
  }

  /**
   * Waits for the first update since the start, unless no tracker has been reached. After one
   * timeout, no caller waits again.
   */
  public void awaitFirstUpdate() throws InterruptedException {
    if (admin.hasReachedTracker()
        && !firstUpdate.await(FIRST_UPDATE_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
      firstUpdate.countDown();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
      if (file != null) {
        file.flushContent();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void pollUntilInterrupted() {
    try {
      while (true) {
        Copy previous = copy;
        try {
          pollRevocations();
          firstUpdate.countDown();
        } catch (IOException | RuntimeException e) {
          if (!thread.isInterrupted() && throttle.tryAcquire()) {
            LOGGER.warn("Cannot learn of revoked subjects: {}", e.getMessage());
          }
        }
        boolean isChanged = !copy.equals(previous);
        if (file != null) {
          if (isChanged && copy.sequence + previous.sequence > 0) {
            file.setPendingContent(copy);
          }
          file.startFlush();
        }
        Thread.sleep(
            isChanged || firstUpdate.getCount() > 0
                ? SHORT_POLL_INTERVAL_MS
                : ThreadLocalRandom.current().nextInt(MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS));
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The polls of the revocations have ended");
    }
  }

  private void pollRevocations() throws IOException {
    boolean isStored = file != null && !file.hasPendingContent();
    RevocationUpdate update =
        admin.pollRevocations(new RevocationPoll(copy.version, isStored, List.of()));
    List<Revocation> received = update.revocations();
    if (received == null || (!update.isCurrent() && update.sequence() <= copy.sequence)) {
      return;
    }
    Set<String> receivedIds = new HashSet<>(Lists.transform(received, Revocation::id));
    List<Revocation> missing =
        copy.revocations.stream().filter(each -> !receivedIds.contains(each.id())).toList();
    if (update.isCurrent() && missing.isEmpty()) {
      setCopy(new Copy(update.version(), update.sequence(), received));
      return;
    }
    // New revocations bind even if the trackers cannot decide about the missing ones now.
    Map<String, Revocation> union = new LinkedHashMap<>();
    List.of(missing, received).forEach(list -> list.forEach(each -> union.put(each.id(), each)));
    setCopy(new Copy("", Math.max(copy.sequence, update.sequence()), List.copyOf(union.values())));
    if (update.isCurrent()) {
      for (List<Revocation> batch : Lists.partition(missing, RevocationPoll.MAX_MISSING_COUNT)) {
        returnRevocations(batch);
      }
    }
  }

  /** Drops those of {@code batch} that the trackers do not restore. */
  private void returnRevocations(List<Revocation> batch) throws IOException {
    RevocationUpdate update = admin.pollRevocations(new RevocationPoll("", false, batch));
    if (!update.isCurrent()) {
      return;
    }
    if (!update.rejectedSubjects().isEmpty()) {
      LOGGER.error(
          "These revocations end, because they are of another cluster_id or a removed key; repeat"
              + " `sowatch subject revoke` for those that apply: {}",
          update.rejectedSubjects());
    }
    Set<String> endedIds = new HashSet<>(Lists.transform(batch, Revocation::id));
    Objects.requireNonNull(update.revocations()).forEach(each -> endedIds.remove(each.id()));
    setCopy(
        new Copy(
            "",
            copy.sequence,
            copy.revocations.stream().filter(each -> !endedIds.contains(each.id())).toList()));
  }

  private void setCopy(Copy newCopy) {
    copy = newCopy;
    subjects = new RevokedSubjects(Lists.transform(newCopy.revocations, Revocation::subject));
  }
}
