package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.content.ContentDirectory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Learns of withdrawals while a server cannot poll the catalogue. If its credential is rejected, it
 * presents an access pass to the admin API. If that API is silent, it asks the datagram port about
 * one title in each step. One thread runs the steps; the other methods are thread-safe.
 */
final class WithdrawalFallback {
  /** 3,000 servers then add at most 15,000 datagrams a second to the trackers' load. */
  static final Duration STEP_INTERVAL = Duration.ofMillis(200);

  private static final int STEPS_PER_FETCH = 20;

  /** The other steps prefer the titles that viewers request. */
  private static final int STEPS_PER_IDLE_TITLE = 5;

  private static final Duration MIN_SILENCE = Duration.ofSeconds(10);

  private final CatalogueFollower catalogue;
  private final AdminClient admin;
  private final ContentDirectory content;
  private final Supplier<AccessKeys> accessKeys;
  private final Set<Integer> unavailableIds = ConcurrentHashMap.newKeySet();
  private final SequencedSet<Integer> requestedIds = new LinkedHashSet<>();
  private long stepCount;
  private int idleTitleId = -1;

  WithdrawalFallback(
      CatalogueFollower catalogue,
      AdminClient admin,
      ContentDirectory content,
      Supplier<AccessKeys> accessKeys) {
    this.catalogue = catalogue;
    this.admin = admin;
    this.content = content;
    this.accessKeys = accessKeys;
  }

  /** Returns whether a requested title is known here to be withdrawn or deleted. */
  boolean checkTitle(int titleId) {
    if (isCatalogueSilent()) {
      synchronized (requestedIds) {
        requestedIds.add(titleId);
      }
    }
    return unavailableIds.contains(titleId);
  }

  void recordAnswer(int titleId, boolean isUnavailable) {
    var _ = isUnavailable ? unavailableIds.add(titleId) : unavailableIds.remove(titleId);
  }

  /**
   * {@code probeSender} presents a pass to a tracker, whose reply goes to {@link #recordAnswer}.
   */
  void runStep(Consumer<AccessPass> probeSender) throws IOException {
    stepCount++;
    if (catalogue.isCredentialRejected()) {
      if (stepCount % STEPS_PER_FETCH == 0) {
        Set<Integer> titleIds = admin.fetchUnavailableIds(issuePass(0).toText());
        unavailableIds.addAll(titleIds);
        unavailableIds.retainAll(titleIds);
      }
    } else if (isCatalogueSilent()) {
      int titleId = selectTitleId();
      if (titleId >= 0) {
        probeSender.accept(issuePass(titleId));
      }
    } else if (catalogue.isCurrent()) {
      unavailableIds.clear();
    }
  }

  private boolean isCatalogueSilent() {
    return catalogue.getSilence().compareTo(MIN_SILENCE) > 0;
  }

  private int selectTitleId() {
    synchronized (requestedIds) {
      if (!requestedIds.isEmpty() && stepCount % STEPS_PER_IDLE_TITLE != 0) {
        return requestedIds.removeFirst();
      }
    }
    BitSet titleIds = content.getIntactTitleIds();
    int nextId = titleIds.nextSetBit(idleTitleId + 1);
    idleTitleId = nextId >= 0 ? nextId : titleIds.nextSetBit(0);
    return idleTitleId;
  }

  private AccessPass issuePass(int titleId) {
    return accessKeys
        .get()
        .createSigner()
        .signPass(0, titleId, Instant.now().getEpochSecond() + 600);
  }
}
