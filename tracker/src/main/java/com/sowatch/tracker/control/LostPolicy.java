package com.sowatch.tracker.control;

import com.sowatch.admin.PolicyWrites;
import com.sowatch.core.PeerPolicy;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.io.Json;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Notices writes to the policy that a restore or a rollback has lost, from the {@link PolicyWrites}
 * that followers return. A lost write may only restrict peers, since the operator may have relied
 * on the restored state since.
 */
public final class LostPolicy {
  public static final String PEERS_FIELD = "peers/is_enabled";
  public static final String ROLLOUT_FIELD = "peers/rollout_percent";

  private static final String WRITES_KEY = "policy-writes";
  private static final String WARNING_KEY = "control/lost-policy";

  private LostPolicy() {}

  /** Records the operator's write to {@code field}, even one that has changed nothing. */
  public static void recordWrite(ControlStore.Draft draft, String field, PeerPolicy peers) {
    if (draft.isRefused()) {
      return; // A late request still succeeds if it changes nothing.
    }
    PolicyWrites previous = parseWrites(draft.getValue(WRITES_KEY));
    long timeMs = Math.max(previous.timeMs() + 1, System.currentTimeMillis());
    var write =
        new PolicyWrites(
            timeMs,
            field.equals(PEERS_FIELD) ? timeMs : 0,
            peers.isEnabled(),
            field.equals(ROLLOUT_FIELD) ? timeMs : 0,
            peers.rolloutPercent());
    draft.putValue(WRITES_KEY, Json.toText(previous.mergeWith(write)));
    if (draft.getValue(WARNING_KEY) != null) {
      draft.putValue(WARNING_KEY, null);
    }
  }

  /** Returns null unless lost writes were returned after the operator's latest one. */
  public static @Nullable String findWarning(ControlStore store) {
    return store.getValue(WARNING_KEY);
  }

  /** Returns null before the first write. */
  static @Nullable PolicyWrites findWrites(ControlStore store) {
    String text = store.getValue(WRITES_KEY);
    return text == null ? null : parseWrites(text);
  }

  static void mergeWrites(ControlStore.Draft draft, PolicyWrites returned) {
    PolicyWrites current = parseWrites(draft.getValue(WRITES_KEY));
    if (!returned.exceeds(current)) {
      return;
    }
    String text = draft.getValue(ControlPlane.POLICY_KEY);
    ShardPolicy policy =
        text == null ? ShardPolicy.DEFAULT : Json.MAPPER.readValue(text, ShardPolicy.class);
    PeerPolicy peers = policy.peers();
    var restricted =
        new PeerPolicy(
            peers.isEnabled()
                && (returned.peersTimeMs() <= current.peersTimeMs() || returned.arePeersEnabled()),
            returned.rolloutTimeMs() <= current.rolloutTimeMs()
                ? peers.rolloutPercent()
                : Math.min(peers.rolloutPercent(), returned.rolloutPercent()),
            peers.serverOnlyTitles(),
            peers.serverOnlyTitleIds());
    draft.putValue(ControlPlane.POLICY_KEY, Json.toText(policy.withPeers(restricted)));
    draft.putValue(WRITES_KEY, Json.toText(current.mergeWith(returned)));
    draft.putValue(
        WARNING_KEY,
        ("the trackers have lost writes to the policy, the last at %s. Peers are now %s, with a"
                + " rollout of %d%%. Check `sowatch policy show`, and repeat what is missing; any"
                + " change ends this warning")
            .formatted(
                Instant.ofEpochMilli(returned.timeMs()),
                restricted.isEnabled() ? "on" : "off",
                restricted.rolloutPercent()));
  }

  private static PolicyWrites parseWrites(@Nullable String text) {
    return text == null ? PolicyWrites.NONE : Json.MAPPER.readValue(text, PolicyWrites.class);
  }
}
