package com.sowatch.server.account;

import com.sowatch.admin.TitleRecord.State;
import com.sowatch.protocol.ServerAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What servers have answered about one title. The highest version wins. A refusal without one, as
 * from a diverged history, lasts until its own server reverses it. Thread-safe.
 */
final class ProbeAnswers {
  private final Map<ServerAddress, State> unversionedRefusals = new HashMap<>();
  private long availableVersion = -1;
  private long withdrawnVersion = -1;

  synchronized void recordAnswer(ServerAddress server, State state, OptionalLong version) {
    unversionedRefusals.remove(server);
    if (state == State.AVAILABLE) {
      availableVersion = Math.max(availableVersion, version.orElse(-1));
    } else if (state == State.WITHDRAWN && version.isPresent()) {
      withdrawnVersion = Math.max(withdrawnVersion, version.getAsLong());
    } else {
      unversionedRefusals.put(server, state); // No version undoes a deletion.
    }
  }

  synchronized State findState() {
    return findState(0);
  }

  /** {@code locatedVersion} is one at which the trackers called the title available. */
  synchronized State findState(long locatedVersion) {
    if (unversionedRefusals.containsValue(State.DELETED)) {
      return State.DELETED;
    }
    return unversionedRefusals.isEmpty()
            && withdrawnVersion < Math.max(locatedVersion, availableVersion)
        ? State.AVAILABLE
        : State.WITHDRAWN;
  }

  /** Returns the servers that must be asked again, since no other can reverse their refusal. */
  synchronized Set<ServerAddress> getRefusingServers() {
    return Set.copyOf(unversionedRefusals.keySet());
  }
}
