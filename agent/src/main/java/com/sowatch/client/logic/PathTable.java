package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import java.util.ArrayList;
import java.util.List;

/**
 * A viewer's paths, one for each peer that it uses. Call {@link #poll} after every other method.
 */
public final class PathTable {
  private static final int MAX_ROUND_TRIP_MS = 1_000;

  private final PathEnvironment environment;
  private final List<PeerConnector> connectors = new ArrayList<>(2);
  private int trackerRoundTripMs;
  private boolean isReminderDue;

  public PathTable(PathEnvironment environment) {
    this.environment = environment;
  }

  /** Sets the latest time from an exchange to its reply, by which timeouts scale. */
  public void setTrackerRoundTrip(long roundTripMs) {
    trackerRoundTripMs = (int) Math.min(roundTripMs, MAX_ROUND_TRIP_MS);
  }

  /** Returns the connector of a peer's assignment, starting it if necessary. */
  public PeerConnector retainConnector(Assignment assignment, long nowMs) {
    for (PeerConnector connector : connectors) {
      if (connector.canCarry(assignment)) {
        connector.setAssignment(assignment);
        connector.referenceCount++;
        return connector;
      }
    }
    PeerConnector connector = new PeerConnector(environment, assignment);
    connector.referenceCount++;
    connectors.add(connector);
    connector.connect(trackerRoundTripMs, nowMs);
    return connector;
  }

  /** Call once for each {@link #retainConnector}. The last call closes the path. */
  public void releaseConnector(PeerConnector connector) {
    if (--connector.referenceCount == 0) {
      connectors.remove(connector);
      connector.closePath();
    }
  }

  /** Opens the connector's path anew, because the viewer's own mapping has changed. */
  public void reconnect(PeerConnector connector, long nowMs) {
    connector.connect(trackerRoundTripMs, nowMs);
  }

  public void onPunch(long leaseId, Endpoint origin, long nowMs) {
    connectors.forEach(connector -> connector.onPunch(leaseId, origin, nowMs));
  }

  /** Sets whether the shard sends no notice, because the viewer's endpoint is not proved yet. */
  public void setNoticesWithheld(boolean areWithheld, long nowMs) {
    connectors.forEach(connector -> connector.setNoticeWithheld(areWithheld, nowMs));
  }

  public void onPathOpened(Path path) {
    connectors.forEach(connector -> connector.onPathOpened(path));
  }

  public void onPathFailed(Path path, long nowMs) {
    connectors.forEach(connector -> connector.onPathFailed(path, nowMs));
  }

  /** Returns whether a notice could help one of the paths. */
  public boolean needsRendezvous() {
    for (PeerConnector connector : connectors) {
      if (connector.needsRendezvous()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a notice has become overdue since the previous call. */
  public boolean takeReminder() {
    boolean wasDue = isReminderDue;
    isReminderDue = false;
    return wasDue;
  }

  /** Runs the timeouts that are due, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (PeerConnector connector : connectors) {
      isReminderDue |= connector.poll(nowMs);
      nextMs = Math.min(nextMs, connector.getNextPollMs());
    }
    return nextMs;
  }
}
