package com.sowatch.lab.bytes;

import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.lab.cluster.RunClock;
import com.sowatch.source.runtime.CloseStack;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Postpones the start of a run on several machines until all of them are ready. */
final class StartBarrier {
  /** In host 0's core namespace, beside the port of {@link Services}. */
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 10);

  private static final Duration MAX_POSTPONEMENT = Duration.ofMinutes(2);

  /** Gives every host time to learn of the start, and to start its threads. */
  private static final int START_DELAY_MS = 3_000;

  private final HostSettings.Sharing sharing;
  private final RunClock deadline;

  StartBarrier(HostSettings.Sharing sharing) {
    this.sharing = sharing;
    deadline = RunClock.startAt(sharing.startTime().plus(MAX_POSTPONEMENT));
  }

  /** Returns a clock that starts when this host stops waiting for the others. */
  RunClock getDeadline() {
    return deadline;
  }

  /** Call once this host is ready. Returns the run's clock. */
  RunClock waitForHosts() throws IOException, InterruptedException {
    try {
      return RunClock.startAt(
          Instant.ofEpochMilli(sharing.hostIndex() == 0 ? announceStartMs() : fetchStartMs()));
    } catch (IOException e) {
      throw new IOException(
          "another host has failed, or was not ready "
              + MAX_POSTPONEMENT.toSeconds()
              + " s after the start time",
          e);
    }
  }

  private long announceStartMs() throws IOException {
    try (var resources = new CloseStack();
        var listener = new ServerSocket()) {
      listener.bind(ADDRESS);
      List<Socket> sockets = new ArrayList<>();
      while (sockets.size() < sharing.addresses().size() - 1) {
        listener.setSoTimeout(getRemainingMs());
        sockets.add(resources.push(listener.accept()));
      }
      long startMs =
          Math.max(sharing.startTime().toEpochMilli(), System.currentTimeMillis() + START_DELAY_MS);
      for (Socket socket : sockets) {
        new DataOutputStream(socket.getOutputStream()).writeLong(startMs);
      }
      return startMs;
    }
  }

  private long fetchStartMs() throws IOException, InterruptedException {
    byte[] response = Services.fetchBytes(ADDRESS, getRemainingMs(), deadline);
    return new DataInputStream(new ByteArrayInputStream(response)).readLong();
  }

  private int getRemainingMs() {
    return Math.clamp(-deadline.getNowMs(), 1, Integer.MAX_VALUE);
  }
}
