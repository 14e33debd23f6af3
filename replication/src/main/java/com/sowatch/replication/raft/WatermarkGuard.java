package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.sowatch.replication.storage.Watermark;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica's disk has all that its node id ever acknowledged or voted. A restart
 * is then no more than a pause, and need not wait for every member. It holds if the disk reaches
 * the {@link Watermark}, and no other process has run with the node id since the replica last
 * recovered. Thread-safe. See journal/bugs/K12.md.
 */
final class WatermarkGuard {
  private final int selfId;
  private final Watermark watermark;

  /** Its lock also guards the fields of this class, because its listener runs under it. */
  private final IncarnationGuard incarnations;

  /** This node's incarnations that the watermark covers; null unless the disk is current. */
  private @Nullable Set<Long> coveredIncarnations;

  WatermarkGuard(int selfId, Watermark watermark, IncarnationGuard incarnations) {
    this.selfId = selfId;
    this.watermark = watermark;
    this.incarnations = incarnations;
  }

  /** Call with the state of the disk, before the replica handles any request. */
  void verifyDisk(long term, LogId lastLogId) {
    Watermark.Content content = watermark.getInitialContent();
    if (content == null || term < content.term() || lastLogId.compareTo(content.logId()) < 0) {
      watermark.clear();
      return;
    }
    var recorded = new IncarnationGuard(incarnations.getOwnIncarnation());
    recorded.mergeEntries(content.incarnations().duplicate());
    incarnations.mergeEntries(content.incarnations().duplicate());
    startRecording(recorded, term, lastLogId);
  }

  /** Call once the replica has recovered. */
  void markRecovered(long term, LogId lastLogId) {
    startRecording(incarnations, term, lastLogId);
  }

  /** Valid only after a majority of the members has answered a survey. */
  boolean isDiskCurrent() {
    synchronized (incarnations) {
      return coveredIncarnations != null;
    }
  }

  /** Call after each change of the incarnations. */
  void recordIncarnations() {
    synchronized (incarnations) {
      Set<Long> covered = coveredIncarnations;
      if (covered == null) {
        return;
      }
      boolean hasOtherProcess =
          incarnations.copyEntries(selfId).entrySet().stream()
              .anyMatch(each ->
                  each.getKey() == incarnations.getOwnIncarnation()
                      ? each.getValue()
                      : !covered.contains(each.getKey()));
      if (hasOtherProcess) {
        markSuperseded();
      } else {
        watermark.setIncarnations(incarnations.encodeEntries());
      }
    }
  }

  /** Call if another process has run with this node id. */
  void markSuperseded() {
    synchronized (incarnations) {
      coveredIncarnations = null;
      watermark.clear();
    }
  }

  private void startRecording(IncarnationGuard covered, long term, LogId lastLogId) {
    watermark.raiseTerm(term);
    watermark.raiseLogId(lastLogId);
    synchronized (incarnations) {
      coveredIncarnations = covered.copyEntries(selfId).keySet();
      recordIncarnations();
    }
  }
}
