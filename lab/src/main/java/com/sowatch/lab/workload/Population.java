package com.sowatch.lab.workload;

import static java.util.Objects.requireNonNullElse;

import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.Viewers;
import com.sowatch.lab.workload.ViewerProfile.Behaviour;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws viewers and their sessions. */
public final class Population {
  private static final int MEAN_SAMPLE_COUNT = 200_000;

  /** The viewers of a past this many mean sessions long are, in effect, the stationary ones. */
  private static final int HISTORY_SESSION_COUNT = 12;

  private final Viewers settings;
  private final Geography geography;
  private final Titles titles;
  private final double meanSessionMs;

  Population(Viewers settings, Geography geography, Titles titles, Seeds seeds) {
    this.settings = settings;
    this.geography = geography;
    this.titles = titles;
    RandomGenerator random = seeds.createRandom("mean session", 0);
    int sampleCount = Math.clamp(10L * settings.count(), 1_000, MEAN_SAMPLE_COUNT);
    double totalMs = 0;
    for (int i = 0; i < sampleCount; i++) {
      totalMs += sampleSession(0, null, null, random).endMs();
    }
    meanSessionMs = totalMs / sampleCount;
  }

  /** Returns the mean time between the arrivals that keep {@code viewerCount} viewers present. */
  public double getArrivalGapMs(double viewerCount) {
    return meanSessionMs / viewerCount;
  }

  /**
   * Returns the sessions in progress at {@code nowMs}. It runs the arrival process through the
   * past, so positions, caches and remaining times have their joint stationary distribution.
   */
  public List<Session> sampleRunningSessions(
      double viewerCount, long nowMs, RandomGenerator random) {
    List<Session> sessions = new ArrayList<>();
    double gapMs = getArrivalGapMs(viewerCount);
    for (double ageMs = gapMs * random.nextExponential();
        ageMs < HISTORY_SESSION_COUNT * meanSessionMs;
        ageMs += gapMs * random.nextExponential()) {
      Session session = sampleSession(nowMs - (long) ageMs, null, null, random);
      if (session.endMs() > nowMs) {
        sessions.add(session);
      }
    }
    return sessions;
  }

  /** Returns a session. Its first title and that title's first piece are drawn unless given. */
  public Session sampleSession(
      long startMs,
      @Nullable Title firstTitle,
      @Nullable Integer firstPiece,
      RandomGenerator random) {
    Viewers.Sessions sessions = settings.sessions();
    List<Session.Step> steps = new ArrayList<>();
    long timeMs = startMs;
    for (int i = 0; i < sessions.titles(); i++) {
      Title title = i == 0 && firstTitle != null ? firstTitle : titles.sampleTitle(random);
      int pieceCount = title.getPieceCount();
      int piece =
          i == 0 && firstPiece != null
              ? Math.min(firstPiece, pieceCount - 1)
              : random.nextDouble() < sessions.randomStartShare() ? random.nextInt(pieceCount) : 0;
      long stopMs = timeMs + sampleDelayMs((double) sessions.meanWatchTime().toMillis(), random);
      while (timeMs < stopMs) {
        steps.add(new Session.Step(timeMs, title, piece));
        long seekMs = timeMs + sampleDelayMs(3_600_000 / sessions.seeksPerHour(), random);
        long titleEndMs = timeMs + (long) (pieceCount - piece) * title.pieceDurationMs();
        stopMs = seekMs < titleEndMs ? stopMs : Math.min(stopMs, titleEndMs);
        timeMs = Math.min(seekMs, stopMs);
        piece = random.nextInt(pieceCount);
      }
    }
    return new Session(
        List.copyOf(steps), timeMs, random.nextDouble() >= sessions.leaveWithoutNoticeShare());
  }

  /** Returns a sampler of viewers in the selector's ISPs, regions and class. */
  public Function<RandomGenerator, ViewerProfile> createProfileSampler(Selector selector) {
    WeightedSampler locations = geography.createSampler(selector);
    List<String> names = List.copyOf(settings.classes().keySet());
    List<Viewers.ViewerClass> classes = List.copyOf(settings.classes().values());
    var classSampler =
        new WeightedSampler(classes.stream().mapToDouble(Viewers.ViewerClass::share));
    return random -> {
      int index =
          selector.className() == null
              ? classSampler.sampleIndex(random)
              : names.indexOf(selector.className());
      Viewers.ViewerClass kind = classes.get(index);
      Viewers.Faults faults = requireNonNullElse(kind.faults(), settings.faults());
      return new ViewerProfile(
          names.get(index),
          locations.sampleIndex(random),
          kind.slots(),
          kind.uplinkMbit(),
          Seeds.sampleLogUniform(
              requireNonNullElse(kind.downlinkMbit(), settings.downlinkMbit()), random),
          requireNonNullElse(kind.cachePieces(), settings.cachePieces()),
          kind.slots() == 0 ? Behaviour.NORMAL : sampleBehaviour(faults, random),
          faults);
    };
  }

  private static Behaviour sampleBehaviour(Viewers.Faults faults, RandomGenerator random) {
    double remainder = random.nextDouble();
    for (Behaviour behaviour : Behaviour.values()) {
      remainder -=
          switch (behaviour) {
            case NORMAL -> 0;
            case UNREACHABLE -> faults.unreachableShare();
            case SLOW -> faults.slowShare();
            case CORRUPT -> faults.corruptShare();
            case FALSE_HOLDINGS -> faults.falseHoldingsShare();
            case FALSE_ACCUSATIONS -> faults.falseAccusationShare();
          };
      if (remainder < 0) {
        return behaviour;
      }
    }
    return Behaviour.NORMAL;
  }

  /** Returns a positive exponential delay; {@code meanMs} may be infinite. */
  private static long sampleDelayMs(double meanMs, RandomGenerator random) {
    return 1 + (long) Math.min(1e15, meanMs * random.nextExponential());
  }
}
