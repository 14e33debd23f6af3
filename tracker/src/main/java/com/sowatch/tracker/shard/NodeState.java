package com.sowatch.tracker.shard;

import com.sowatch.core.ShardObserver;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.runtime.LeaderHint;
import com.sowatch.core.runtime.NodeContext;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.replication.SchedulingDelay;
import com.sowatch.source.runtime.MonotonicClock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What all serving threads of a node share. The control plane replaces the volatile fields. */
final class NodeState {
  /** With a viewer's 40 s between checks, a withdrawal then takes effect within 60 s. */
  static final int MAX_POLICY_AGE_MS = 10_000;

  final NodeContext context;
  final DataPlaneMetrics metrics = new DataPlaneMetrics();
  final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
  final List<ServingThread> threads = new CopyOnWriteArrayList<>();
  final ThreadPolicy threadPolicy;

  /** The highest title id of an authentic pass that the catalogue lacked, or -1. */
  final AtomicInteger maxUnknownTitleId = new AtomicInteger(-1);

  volatile KeyRing keyRing;

  /** It gets only possible duplicates, from any serving thread. */
  volatile ShardObserver refusedReportObserver = ShardObserver.NONE;

  volatile TitleStateLog titleStates = new TitleStateLog(List.of());
  volatile TitleStateLog subjectStates = new TitleStateLog(List.of());
  volatile long revocationVersion;
  volatile RevokedSubjects revokedSubjects = RevokedSubjects.NONE;
  volatile Map<Integer, ContentTag> contentTags = Map.of();
  volatile Map<Integer, List<Endpoint>> endpointsByNodeId = Map.of();

  /** From then on, the policy may lack a withdrawal. */
  volatile long policyExpiryMs = Long.MAX_VALUE;

  private volatile Map<Integer, Long> withdrawalVersionsByTitleId = Map.of();
  private volatile long withdrawalsChangedMs = MonotonicClock.readMs();

  NodeState(DataPlaneSettings settings, KeyRing keyRing, ThreadPolicy threadPolicy) {
    this.threadPolicy = threadPolicy;
    this.keyRing = keyRing;
    context = new NodeContext(settings.batchIntervalMs(), this::findHint, MonotonicClock.readMs());
    context.capacity.setSchedulingDelay(SchedulingDelay.PROCESS::getTypicalMs);
    context.capacity.setProcessorShortage(
        () -> Runtime.getRuntime().availableProcessors() < settings.threadCount());
    Integer limit = settings.maxExchangesPerSecond();
    if (limit != null) {
      context.limitAdmission(limit);
    }
  }

  void setPolicy(ShardPolicy policy) {
    if (!policy.withdrawnTitleIds().equals(context.policy.withdrawnTitleIds())) {
      withdrawalsChangedMs = MonotonicClock.readMs();
    }
    context.policy = policy;
  }

  /** Returns a lower bound on the age of each withdrawal in the policy. Read the policy first. */
  long getWithdrawalAgeMs() {
    long changedMs = withdrawalsChangedMs;
    return MonotonicClock.readMs() - changedMs;
  }

  void setTitleStates(TitleStateLog states) {
    if (!states.equals(titleStates)) {
      withdrawalVersionsByTitleId =
          states.entries().stream()
              .map(TitleStateLog.Entry::state)
              .filter(state -> !state.isAvailable())
              .collect(Collectors.toMap(TitleState::titleId, TitleState::version));
    }
    titleStates = states;
  }

  /** Returns 0 if the version is unknown. */
  long findWithdrawalVersion(int titleId) {
    return withdrawalVersionsByTitleId.getOrDefault(titleId, 0L);
  }

  Reply flagIfPolicyIsStale(Reply reply) {
    return isPolicyStale() ? reply.withStaleCatalogue() : reply;
  }

  boolean isPolicyStale() {
    return MonotonicClock.readMs() >= policyExpiryMs;
  }

  private @Nullable LeaderHint findHint(int shardId) {
    ShardReplica replica = replicas.get(shardId);
    return replica == null ? null : replica.findHint(endpointsByNodeId);
  }
}
