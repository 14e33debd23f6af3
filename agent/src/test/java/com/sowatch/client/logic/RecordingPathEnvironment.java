package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Probe;
import java.util.ArrayList;
import java.util.List;

/** Records what the logic sends and dials. No path opens by itself. */
final class RecordingPathEnvironment implements PathEnvironment {
  record SentProbe(Endpoint tracker, Probe probe) {}

  record SentPunch(Endpoint target, long leaseId, boolean isHopLimited) {}

  final List<SentProbe> probes = new ArrayList<>();
  final List<SentPunch> punches = new ArrayList<>();
  final List<Long> queryNonces = new ArrayList<>();
  final List<Path> dialedPaths = new ArrayList<>();
  final List<Path> closedPaths = new ArrayList<>();

  @Override
  public void sendProbe(Endpoint tracker, Probe probe) {
    probes.add(new SentProbe(tracker, probe));
  }

  @Override
  public void sendPunch(Endpoint target, long leaseId, boolean isHopLimited) {
    punches.add(new SentPunch(target, leaseId, isHopLimited));
  }

  @Override
  public void sendLocalQuery(long sourceId, long nonce) {
    queryNonces.add(nonce);
  }

  @Override
  public boolean openPath(Path path) {
    dialedPaths.add(path);
    return false;
  }

  @Override
  public void closePath(Path path) {
    closedPaths.add(path);
  }
}
