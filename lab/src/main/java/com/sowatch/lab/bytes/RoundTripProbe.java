package com.sowatch.lab.bytes;

import com.sowatch.lab.cluster.JobGroup;
import com.sowatch.lab.workload.Geography;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Measures the round trips between groups, without access links, while the run loads the network.
 */
final class RoundTripProbe {
  private static final int PORT = 7;
  private static final int INTERVAL_MS = 50;
  private static final byte REQUEST = 0;
  private static final byte RESPONSE = 1;
  private static final int DATAGRAM_BYTES = 1 + Long.BYTES;

  private final Topology topology;
  private final Recording recording;
  private final Map<Integer, DatagramChannel> channelsByGroup = new TreeMap<>();

  RoundTripProbe(Topology topology, int isp, Recording recording) throws IOException {
    this.topology = topology;
    this.recording = recording;
    for (int group : topology.listGroups(isp)) {
      channelsByGroup.put(group, DatagramChannel.open().bind(getAddress(group)));
    }
  }

  /** Returns the name of a histogram of microseconds. */
  static String getHistogramName(Geography.Proximity proximity) {
    return "round_trip:" + proximity;
  }

  void startJobs(JobGroup jobs) {
    channelsByGroup
        .values()
        .forEach(channel -> jobs.startDaemon("probe-receiver", () -> receiveDatagrams(channel)));
    jobs.startDaemon("probe-sender", this::sendRequests);
  }

  private void sendRequests() throws IOException, InterruptedException {
    List<Integer> groups = topology.listGroups();
    while (true) {
      for (DatagramChannel channel : channelsByGroup.values()) {
        Thread.sleep(INTERVAL_MS);
        int group = groups.get(ThreadLocalRandom.current().nextInt(groups.size()));
        channel.send(
            ByteBuffer.allocate(DATAGRAM_BYTES).put(REQUEST).putLong(System.nanoTime()).flip(),
            getAddress(group));
      }
    }
  }

  private void receiveDatagrams(DatagramChannel channel) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(DATAGRAM_BYTES);
    while (true) {
      SocketAddress sender = channel.receive(buffer.clear());
      if (buffer.get(0) == REQUEST) {
        channel.send(buffer.put(0, RESPONSE).flip(), sender);
      } else {
        long roundTripUs = (System.nanoTime() - buffer.getLong(1)) / 1_000;
        Geography.Proximity proximity =
            topology.findProximity(toIpv4(channel.getLocalAddress()), toIpv4(sender));
        recording.recordValue(getHistogramName(Objects.requireNonNull(proximity)), roundTripUs);
      }
    }
  }

  private InetSocketAddress getAddress(int group) {
    return new InetSocketAddress(topology.getProbeAddress(group), PORT);
  }

  private static int toIpv4(SocketAddress address) {
    return (int) Endpoint.fromSocketAddress((InetSocketAddress) address).addressLow();
  }
}
