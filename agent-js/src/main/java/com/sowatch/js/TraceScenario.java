package com.sowatch.js;

import com.sowatch.client.logic.MemoryCache;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.ArrayList;
import java.util.List;

/** Seeded playbacks under faults. Their trace must be the same on the JVM and in JavaScript. */
public final class TraceScenario implements MemoryCache {
  private static final int SEED_COUNT = 24;
  private static final int PHASE_MS = 40_000;
  private static final int PHASE_COUNT = 6;
  private static final int READ_INTERVAL_MS = 500;

  private final PortableRandom random;
  private final ScriptedEnvironment environment;
  private final ViewerAgent agent;

  private TraceScenario(int seed, List<String> trace) {
    random = new PortableRandom(seed);
    environment = new ScriptedEnvironment(random, 400 << (seed % 4), trace::add);
    agent = environment.agent;
  }

  public static void main(String[] arguments) {
    System.out.println(String.join("\n", runScenarios()));
  }

  static List<String> runScenarios() {
    List<String> trace = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new TraceScenario(seed, trace).runPhases();
    }
    return trace;
  }

  private void runPhases() {
    agent.setKeyFingerprint(new KeyFingerprint(1, 2, 3, 4));
    agent.applyDescriptor(
        ScriptedEnvironment.DIRECTORY,
        List.of(
            new ServerAddress(1, Endpoint.fromIpv4(9, 1)),
            new ServerAddress(2, new Endpoint(1L << 61, 10, 1))));
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      int titleId = random.nextInt(3);
      int pieceBytes = Title.DEFAULT_PIECE_BYTES >> (2 * titleId);
      var title = new Title(titleId, 4_000_000_000L, pieceBytes, pieceBytes / 500);
      environment.areTrackersDown = random.nextInt(4) == 0;
      agent.setSlotCount(random.nextInt(3), environment.nowMs);
      if (random.nextInt(2) == 0) {
        agent.play(title, random.nextInt(100), environment.nowMs);
        environment.runUntil(environment.nowMs + PHASE_MS);
      } else {
        readTitle(title);
      }
      environment.recordLine(
          "limit " + (long) Math.min(1e9, agent.getDownlinkLimitBytesPerMs(environment.nowMs)));
      agent.stop(environment.nowMs);
    }
    agent.leave(environment.nowMs);
    environment.runUntil(environment.nowMs + PHASE_MS);
  }

  /** Reads at the bitrate, and waits for each missing piece. */
  private void readTitle(Title title) {
    var track = new Track(0, title.getPieceCount(), title.pieceDurationMs());
    agent.followReaders(title, List.of(track), this, environment.nowMs);
    long position = 3_000_000_000L + random.nextInt(100_000_000);
    for (int count = 0; count < PHASE_MS / READ_INTERVAL_MS; count++) {
      if (environment.inventory.containsPiece(title.id(), (int) (position / title.pieceBytes()))) {
        agent.recordRead(position, environment.nowMs);
        position += 500L * READ_INTERVAL_MS;
      } else {
        agent.awaitPiece(position, environment.nowMs);
      }
      environment.runUntil(environment.nowMs + READ_INTERVAL_MS);
    }
    agent.abandonPiece((int) (position / title.pieceBytes()), environment.nowMs);
    agent.recordClose(position, environment.nowMs);
  }

  @Override
  public boolean containsPiece(int piece) {
    return false;
  }

  @Override
  public int getCapacity() {
    return 0;
  }
}
