package com.sowatch.core.assignment;

import com.sowatch.core.ShardPolicy;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.state.MemberTables;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.SourceList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Answers the demand in an exchange with a list, range extensions or a refusal. */
public final class ListService {
  /** The answer to one demand. */
  public record Answer(
      @Nullable SourceList list, List<RangeExtension> extensions, @Nullable Refusal refusal) {
    public static final Answer NONE = new Answer(null, List.of(), null);

    /** It outlasts two intervals of a polling viewer. */
    private static final Refusal USE_ORIGIN = new Refusal(RefusalReason.USE_ORIGIN, 10_000);

    public Answer withOriginAdvice() {
      return new Answer(null, extensions, USE_ORIGIN);
    }

    /** Replaces a refusal for lack of a source by one that claims no such knowledge. */
    public Answer withDeferral() {
      int retryAfterMs = Objects.requireNonNull(refusal).retryAfterMs();
      return new Answer(null, extensions, new Refusal(RefusalReason.DEFERRED, retryAfterMs));
    }

    /** Returns whether it takes the viewer's leases on peers away, without a list. */
    public boolean endsLeases() {
      return !extensions.isEmpty() && extensions.getFirst().endPiece() == 0;
    }

    static Answer refuse(RefusalReason reason, int retryAfterMs) {
      return new Answer(null, List.of(), new Refusal(reason, retryAfterMs));
    }
  }

  private static final int SHORT_RETRY_MS = 250;
  private static final int NO_SOURCE_RETRY_MS = 1_000;
  private static final int WITHDRAWN_RETRY_MS = 30_000;

  private final RecordWriter writer;
  private final Holdings holdings;
  private final Supplies supplies;
  private final Playbacks playbacks;
  private final Leases leases;
  private final HintQueue hints;
  private final Locator locator;
  private final Ranker ranker;
  private final Assigner assigner;
  private final PeerCutoff cutoff;
  private Set<Integer> withdrawnTitleIds = Set.of();

  /** The highest version that any leader of this shard has served. */
  private long committedMapVersion;

  private long warmUpStartMs;
  private long warmUpEndMs;

  /** Whether any peer held pieces when the warm-up began. */
  private boolean hasUnheardHolders;

  public ListService(
      ShardTable table,
      MemberTables tables,
      Locator locator,
      Ranker ranker,
      Assigner assigner,
      PeerCutoff cutoff) {
    writer = tables.writer;
    holdings = tables.holdings;
    supplies = tables.supplies;
    playbacks = tables.playbacks;
    leases = tables.leases;
    hints = tables.hints;
    this.locator = locator;
    this.ranker = ranker;
    this.assigner = assigner;
    this.cutoff = cutoff;
    table.forEachRecord(
        ShardTable.Kind.MAP_VERSION, (_, value) -> committedMapVersion = value.getLong());
    recordMapVersion();
  }

  public long getCommittedMapVersion() {
    return committedMapVersion;
  }

  /** Logs the active map version, ahead of any list that is built from it. */
  public void recordMapVersion() {
    if (locator.getTopology().getVersion() > committedMapVersion) {
      committedMapVersion = locator.getTopology().getVersion();
      writer.putRecord(ShardTable.Kind.MAP_VERSION, 0, Long.BYTES).putLong(committedMapVersion);
    }
  }

  public void setPolicy(ShardPolicy policy) {
    withdrawnTitleIds = policy.withdrawnTitleIds();
    ranker.setPolicy(policy);
  }

  /**
   * Until {@code endMs}, a source's silence says nothing about it, because the leader was not
   * listening. Replacing such sources would turn a failover into a server spike.
   */
  public void startWarmUp(long nowMs, long endMs) {
    warmUpStartMs = nowMs;
    hasUnheardHolders = holdings.getTotalRangeCount() > 0;
    warmUpEndMs = endMs;
  }

  public Set<Integer> getWithdrawnTitleIds() {
    return withdrawnTitleIds;
  }

  public Answer answerDemand(int viewer, Purpose purpose, Demand demand, Swarm swarm, long nowMs) {
    if (!withdrawnTitleIds.isEmpty() && withdrawnTitleIds.contains(demand.titleId())) {
      return Answer.refuse(RefusalReason.TITLE_WITHDRAWN, WITHDRAWN_RETRY_MS);
    }
    Cadence cadence = demand.cadence();
    if (cadence != null && !demand.isUrgent() && purpose != Purpose.REPAIR) {
      playbacks.updateOrigin(viewer, demand.firstPiece(), cadence, nowMs);
    }
    ranker.beginRequest(viewer, demand, swarm, nowMs);
    boolean isHeartbeat = !purpose.isListRequest();
    List<RangeExtension> extensions =
        isHeartbeat && !playbacks.isCopier(viewer)
            ? assigner.extendLeases(viewer, demand, nowMs)
            : null;
    if (extensions != null) {
      return new Answer(null, extensions, null);
    }
    long mapVersion = locator.getTopology().getVersion();
    if (mapVersion < Math.max(committedMapVersion, demand.minMapVersion())) {
      return isHeartbeat ? Answer.NONE : Answer.refuse(RefusalReason.MAP_BEHIND, SHORT_RETRY_MS);
    }
    boolean isWarmingUp = nowMs < warmUpEndMs;
    long waitMs = isHeartbeat || purpose == Purpose.REFRESH ? findWaitMs(viewer, demand, nowMs) : 0;
    if (waitMs > 0) {
      return isHeartbeat
          ? Answer.NONE
          : Answer.refuse(RefusalReason.DEFERRED, (int) Math.min(2_000, waitMs));
    }
    IntArrayList selected = assigner.selectLeases(viewer, demand, swarm, purpose, nowMs);
    if (selected.isEmpty()) {
      int retryMs = isWarmingUp ? SHORT_RETRY_MS : NO_SOURCE_RETRY_MS;
      return new Answer(
          null,
          cutoff.endLeases(viewer, nowMs),
          isHeartbeat ? null : new Refusal(RefusalReason.NO_SOURCE, retryMs));
    }
    if (isHeartbeat && assigner.isUnchanged(viewer, selected, nowMs)) {
      return Answer.NONE;
    }
    return new Answer(
        assigner.issueList(
            viewer, demand, selected, mapVersion, isProvisional(demand, nowMs), nowMs),
        List.of(),
        null);
  }

  /**
   * Returns whether a search now leaves peers out: for an urgent piece, or before they have reached
   * this leader. See journal/bugs/K30.md.
   */
  private boolean isProvisional(Demand demand, long nowMs) {
    return demand.isUrgent() || (hasUnheardHolders && nowMs < warmUpEndMs);
  }

  /** Returns whether {@code viewer} got a server from such a search, and so must ask again soon. */
  public boolean hasProvisionalServer(int viewer, Demand demand, long nowMs) {
    if (!isProvisional(demand, nowMs)) {
      return false;
    }
    long sinceMs = demand.isUrgent() ? nowMs : warmUpStartMs;
    for (int lease = leases.getFirst(viewer); lease != Rows.NONE; lease = leases.getNext(lease)) {
      if (leases.isForPlayback(lease)
          && leases.isOnServer(lease)
          && leases.getExpiryMs(lease) - LeaseLedger.CHARGED_MS >= sinceMs) {
        return true;
      }
    }
    return false;
  }

  /** Repeats a heartbeat's search for {@code demand}. See {@link Assigner#seekUpgrade}. */
  public boolean seekUpgrade(int viewer, Demand demand, Swarm swarm, long nowMs) {
    ranker.beginRequest(viewer, demand, swarm, nowMs);
    return assigner.seekUpgrade(viewer, nowMs);
  }

  /** Returns for how long a list would drop a source whose next exchange is not due yet. */
  private long findWaitMs(int viewer, Demand demand, long nowMs) {
    long endMs = nowMs;
    for (int lease = leases.getFirst(viewer); lease != Rows.NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      if (leases.isOfCurrentIncarnation(lease)
          && !leases.isRetired(lease)
          && nowMs >= supplies.getListableUntilMs(source)
          && ranker.canStayConnected(source)) {
        endMs = Math.max(endMs, warmUpEndMs);
        if (supplies.isListedIntermittently(source)
            && hints.getDueMs(source) != Rows.NEVER
            && (leases.isOnRelay(lease) || ranker.findEndPiece(source) >= demand.getEndPiece())
            && !cutoff.hasForbiddenLease(viewer)) {
          endMs = Math.max(endMs, supplies.getHeartbeatDueMs(source));
        }
      }
    }
    return endMs - nowMs;
  }
}
