package com.sowatch.core.reputation;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.reachability.Paths;
import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/** What failure reports have said of each source, and of each viewer that sent them. */
public final class Reputations {
  private static final RowLayout.Segment SEGMENT = MemberLayout.REPUTATIONS;
  private static final FlagColumn HAS_REPUTATION = SEGMENT.addFlag();
  private static final FlagColumn HAS_AVOIDED_SOURCES = SEGMENT.addFlag();
  private static final FlagColumn HAS_REPORTER_HISTORY = SEGMENT.addFlag();

  // Derived from the objects, which a search would otherwise read for most sources that it meets.
  private static final FlagColumn IS_ON_PROBATION = SEGMENT.addFlag();
  private static final IntColumn AVOIDED_FILTER = SEGMENT.addInt(AvoidedSources.FILTER_BITS);

  private final Rows rows;
  private final Members members;
  private final Paths paths;
  private final SparseColumn<Reputation> reputations;
  private final SparseColumn<AvoidedSources> avoidedSources;
  private final SparseColumn<ReporterHistory> reporterHistories;

  public Reputations(Rows rows, Members members, Paths paths) {
    this.rows = rows;
    this.members = members;
    this.paths = paths;
    reputations = new SparseColumn<>(rows, HAS_REPUTATION);
    avoidedSources = new SparseColumn<>(rows, HAS_AVOIDED_SOURCES);
    reporterHistories = new SparseColumn<>(rows, HAS_REPORTER_HISTORY);
  }

  public boolean isBackedOff(int source, long nowMs) {
    Reputation reputation = isOnProbation(source) ? reputations.get(source) : null;
    return reputation != null && reputation.isBackedOff(nowMs);
  }

  /** Returns whether the source has been backed off since its last success. */
  public boolean isOnProbation(int source) {
    return rows.get(source, IS_ON_PROBATION);
  }

  public void recordFailure(int source, int reporter, long nowMs) {
    Reputation reputation = reputations.getOrAdd(source, Reputation::new);
    reputation.recordFailure(members.getPeerId(reporter), nowMs);
    rows.set(source, IS_ON_PROBATION, reputation.isOnProbation());
  }

  public void recordSuccess(int source, long nowMs) {
    if (!isBackedOff(source, nowMs)) {
      forgetFailures(source);
    }
  }

  public void forgetFailures(int source) {
    reputations.set(source, null);
    rows.set(source, IS_ON_PROBATION, false);
  }

  public boolean isAvoiding(int viewer, int source, long nowMs) {
    return isAvoiding(viewer, source, false, nowMs);
  }

  /** A peer to which no direct path has opened is not avoided if the path {@code isRelayed}. */
  public boolean isAvoiding(int viewer, int source, boolean isRelayed, long nowMs) {
    if (rows.get(viewer, AVOIDED_FILTER) == 0) {
      return false;
    }
    AvoidedSources avoided =
        findAvoidedSources(viewer, AvoidedSources.getFilterBits(members, source));
    return avoided != null
        && avoided.containsSource(source, isRelayed, paths.findPathResetMs(viewer, source), nowMs);
  }

  /** Returns null if the viewer avoids no server. */
  public @Nullable AvoidedSources findAvoidedServers(int viewer) {
    return findAvoidedSources(viewer, AvoidedSources.SERVER_FILTER_BIT);
  }

  public void avoidSource(int viewer, int source, FailureKind kind, long nowMs) {
    AvoidedSources avoided = avoidedSources.getOrAdd(viewer, () -> new AvoidedSources(members));
    avoided.addSource(source, kind, nowMs);
    rows.set(viewer, AVOIDED_FILTER, avoided.computeFilter(nowMs));
  }

  public void avoidCarriedPair(int viewer, int peer, long nowMs) {
    AvoidedSources avoided = avoidedSources.getOrAdd(viewer, () -> new AvoidedSources(members));
    avoided.addCarriedPair(peer, nowMs);
    rows.set(viewer, AVOIDED_FILTER, avoided.computeFilter(nowMs));
  }

  /** Returns whether the viewer avoids {@code source} after a lease of this shard has failed. */
  public boolean isAvoidingAssigned(int viewer, int source, long nowMs) {
    AvoidedSources avoided = avoidedSources.get(viewer);
    return avoided != null
        && isAvoiding(viewer, source, nowMs)
        && !avoided.containsCarriedPair(source);
  }

  /** Records a viewer's report, and returns whether it counts against the source now. */
  public boolean recordReport(int viewer, int source, FailureKind kind, long nowMs) {
    return reporterHistories
        .getOrAdd(viewer, () -> new ReporterHistory(members))
        .recordFailure(source, kind, nowMs);
  }

  /** See {@link ReporterHistory#recordDelivery}. */
  public int recordDelivery(int viewer, int source, boolean isTimely, long nowMs) {
    ReporterHistory history = reporterHistories.get(viewer);
    return history == null ? NONE : history.recordDelivery(source, isTimely, nowMs);
  }

  @Nullable Reputation findReputation(int source) {
    return reputations.get(source);
  }

  void setReputation(int source, Reputation reputation) {
    reputations.set(source, reputation);
    rows.set(source, IS_ON_PROBATION, reputation.isOnProbation());
  }

  private @Nullable AvoidedSources findAvoidedSources(int viewer, int filterBits) {
    return (rows.get(viewer, AVOIDED_FILTER) & filterBits) == 0 ? null : avoidedSources.get(viewer);
  }
}
