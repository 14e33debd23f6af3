package com.sowatch.lab.bytes;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.RunRecorder;
import com.sowatch.lab.check.ServerRecorder;
import com.sowatch.lab.check.ViewerRecorder;
import com.sowatch.lab.cluster.RunClock;
import com.sowatch.lab.network.DatagramModel;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.workload.World;
import com.sowatch.source.TrackerTransport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The recorders of one ISP's process, which all of its threads use under this object's lock. */
final class Recording {
  private final World world;
  private final RunRecorder recorder;
  private final DatagramModel datagrams;
  private @Nullable RunClock clock;
  private boolean isFinished;

  Recording(World world, int isp, int clockToleranceMs) {
    this.world = world;
    recorder = new RunRecorder(createSettings(world.scenario(), clockToleranceMs), 1);
    datagrams = new DatagramModel(world.scenario(), world.seeds().createRandom("datagrams", isp));
  }

  /** Every source is checked. The processes of one machine share its monotonic clock. */
  static RecorderSettings createSettings(Scenario scenario, int clockToleranceMs) {
    return new RecorderSettings(
        scenario.getWarmUpMs(),
        scenario.getEndMs(),
        (int) scenario.trackers().roundTrip().toMillis(),
        0,
        new RecorderSettings.Export(1, clockToleranceMs));
  }

  synchronized void setClock(RunClock newClock) {
    clock = newClock;
  }

  /** Returns the run time, which is 0 while the servers start. */
  synchronized long getNowMs() {
    return clock == null ? 0 : Math.clamp(clock.getNowMs(), 0, world.scenario().getEndMs());
  }

  /** Runs {@code action} with the run time, unless the run is over. */
  synchronized void recordEvent(LongConsumer action) {
    if (!isFinished) {
      action.accept(getNowMs());
    }
  }

  void countEvent(Metric metric) {
    recordEvent(nowMs -> recorder.getPartition(0).getMeasurements().add(metric, nowMs, 1));
  }

  /** Adds {@code value} to a histogram while scoring. */
  void recordValue(String histogramName, long value) {
    recordEvent(nowMs -> {
      Measurements measurements = recorder.getPartition(0).getMeasurements();
      if (measurements.isScored(nowMs)) {
        measurements.getHistogram(histogramName).recordValue(value);
      }
    });
  }

  synchronized ViewerRecorder addViewer(long peerId, int slotCount, TrackerTransport network) {
    return recorder.getPartition(0).addViewer(peerId, slotCount, true, network, getNowMs());
  }

  synchronized ServerRecorder addServer(long serverId, int slotCount, TrackerTransport network) {
    return recorder.getPartition(0).addServer(serverId, slotCount, network, getNowMs());
  }

  /** Returns the one-way delay of each copy of a datagram that arrives. */
  synchronized int[] sampleDelaysMs() {
    long nowMs = getNowMs();
    return IntStream.of(datagrams.sampleDelayMs(nowMs), datagrams.sampleDuplicateDelayMs(nowMs))
        .filter(delayMs -> delayMs != DatagramModel.LOST)
        .toArray();
  }

  /** Returns the one-way delay of a datagram that is not reordered. */
  int getBaseDelayMs() {
    return (int) world.scenario().trackers().roundTrip().toMillis() / 2;
  }

  synchronized Measurements finish() {
    isFinished = true;
    return recorder.finish();
  }
}
