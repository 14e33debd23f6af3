package com.sowatch.lab.workload;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.Viewers;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The devices that return for further sessions. Each is a function of the seed and its index. */
public final class Devices {
  private final Seeds seeds;
  private final Function<RandomGenerator, ViewerProfile> profiles;
  private final int firstSerial;
  private final int count;
  private final int earlierSessionCount;

  Devices(Scenario scenario, Population population, int firstSerial, Seeds seeds) {
    this.seeds = seeds;
    this.firstSerial = firstSerial;
    profiles = population.createProfileSampler(Selector.ALL);
    Viewers.Devices settings = scenario.viewers().devices();
    count =
        settings == null
            ? 0
            : Math.toIntExact(Math.round(scenario.getViewerCount() * settings.perViewer()));
    earlierSessionCount = settings == null ? 0 : settings.earlierSessions();
  }

  /** Returns 0 if every viewer is a new device. */
  public int getCount() {
    return count;
  }

  public int getEarlierSessionCount() {
    return earlierSessionCount;
  }

  /** Returns the serial of device 0. The others follow it. */
  public int getFirstSerial() {
    return firstSerial;
  }

  public ViewerProfile createProfile(int deviceIndex) {
    return profiles.apply(seeds.createRandom("device", deviceIndex));
  }

  public long createPeerId(int deviceIndex, ViewerProfile profile) {
    return PeerIds.createId(firstSerial + deviceIndex, false, profile.location());
  }
}
