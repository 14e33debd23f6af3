package com.sowatch.lab.bytes;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.lab.check.MeasurementsFormat;
import com.sowatch.lab.cluster.JobGroup;
import com.sowatch.lab.cluster.RunClock;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;

/**
 * Where a run's processes find the trackers and the account service, which run on host 0.
 *
 * @param keyRingText the keys that were generated for this run
 */
record Services(String runId, AdminSettings trackers, URI accountUri, String keyRingText) {
  /** In host 0's core namespace, below the ports that the launchers choose. */
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 9);

  private static final int TIMEOUT_MS = 2_000;
  private static final int RETRY_MS = 200;

  /** Waits for host 0's {@link #startServing}; throws once {@code deadline} has started. */
  static Services fetchServices(String expectedRunId, RunClock deadline)
      throws IOException, InterruptedException {
    Services services =
        MeasurementsFormat.MAPPER.readValue(
            fetchBytes(ADDRESS, TIMEOUT_MS, deadline), Services.class);
    if (!services.runId().equals(expectedRunId)) {
      throw new IOException("host 0 has another scenario or other options than this host");
    }
    return services;
  }

  /** Returns all that host 0 sends from {@code address}, once it listens there. */
  static byte[] fetchBytes(InetSocketAddress address, int readTimeoutMs, RunClock deadline)
      throws IOException, InterruptedException {
    while (true) {
      try (var socket = new Socket()) {
        socket.connect(address, TIMEOUT_MS);
        socket.setSoTimeout(readTimeoutMs);
        return socket.getInputStream().readAllBytes();
      } catch (IOException e) {
        if (deadline.getNowMs() > 0) {
          throw new IOException("after the start time, host 0 is unreachable or not ready", e);
        }
        Thread.sleep(RETRY_MS);
      }
    }
  }

  void startServing(JobGroup jobs) {
    byte[] json = MeasurementsFormat.MAPPER.writeValueAsBytes(this);
    jobs.startDaemon(
        "services",
        () -> {
          try (var listener = new ServerSocket()) {
            listener.bind(ADDRESS);
            while (true) {
              try (Socket socket = listener.accept()) {
                socket.getOutputStream().write(json);
              }
            }
          }
        });
  }

  KeyRing parseKeyRing() {
    return KeyRing.parse(keyRingText);
  }

  AdminClient createAdminClient() throws IOException {
    String credential =
        parseKeyRing()
            .issueCredential(Role.OPERATOR, 0, Instant.now().plus(Duration.ofDays(1)), null)
            .toText();
    return new AdminClient(trackers, () -> credential);
  }
}
