package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationMonitorTest extends ClusterFixture {
  @ParameterizedTest
  @CsvSource({"0, 0, true", "300, 0, false", "0, 600, false"})
  void prefetchesYieldOnlyOnAShortPath(int roundTripMs, int firstByteMs, boolean isYieldExpected) {
    server.uploadBytesPerMs = 5;
    server.roundTripMs = roundTripMs;
    // Only a late first byte shows the round trip of a QUIC connection.
    viewer.firstByteDelayMs = firstByteMs - 3 * roundTripMs;
    var downlink = new Downlink(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND);
    downlink.recordSample(new Downlink.Sample(200, 200));
    List<PieceJob> jobs = List.of(startJob(0, downlink), startJob(1, downlink));
    List<PieceJob> interruptedJobs = new ArrayList<>();
    var monitor =
        new StarvationMonitor(jobs, downlink, viewer, (job, _) -> interruptedJobs.add(job));

    for (int step = 0; step < 5; step++) {
      cluster.runFor(500);
      monitor.poll(cluster.nowMs);
    }

    assertThat(monitor.hasStarvedJob()).isEqualTo(isYieldExpected);
    assertThat(interruptedJobs.contains(jobs.get(1))).isEqualTo(isYieldExpected);
  }

  private PieceJob startJob(int piece, Downlink downlink) {
    var title = new Title(1, 100_000_000, 250_000, 1_000);
    var source = new DirectServers.DirectSource(cluster.servers.getFirst());
    var job = new PieceJob(piece, cluster.nowMs, cluster.nowMs);
    job.neededMs = Long.MAX_VALUE;
    job.waitingSinceMs = Long.MAX_VALUE;
    job.transfer = new Transfer(title, piece, 0, source, null, cluster.nowMs);
    viewer.startTransfer(job.transfer);
    downlink.onTransferStarted(job, cluster.nowMs);
    return job;
  }
}
