package com.sowatch.launcher;

import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive loopback ports for a child, which stay free across its restarts. They lie below the
 * system's ephemeral range, and a listener on the block's last port keeps other launchers away.
 */
public final class PortBlock implements AutoCloseable {
  /** The number of usable ports, for TCP and for UDP. */
  public static final int PORT_COUNT = 15;

  /** The blocks end below 16,384, where the ephemeral range starts on some systems. */
  static final int BLOCK_COUNT = 393;

  /** Above 10080, the highest port that browsers refuse. */
  private static final int FIRST_PORT = 10_096;

  private static final int MAX_ATTEMPT_COUNT = 100;

  private final ServerSocket reservation;

  private PortBlock(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortBlock reserve() throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return reserveAt(getFirstPort(ThreadLocalRandom.current().nextInt(BLOCK_COUNT)));
      } catch (BindException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException("found no " + PORT_COUNT + " free ports on loopback", e);
        }
      }
    }
  }

  static int getFirstPort(int blockIndex) {
    return FIRST_PORT + blockIndex * (PORT_COUNT + 1);
  }

  /** Reserves the block from {@code firstPort} if it is free, else another. */
  static PortBlock reservePreferring(int firstPort) throws IOException {
    try {
      return reserveAt(firstPort);
    } catch (BindException _) {
      return reserve();
    }
  }

  public Endpoint getAddress(int index) {
    return Endpoint.fromAddress(
        reservation.getInetAddress(),
        reservation.getLocalPort() - PORT_COUNT + Objects.checkIndex(index, PORT_COUNT));
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }

  private static PortBlock reserveAt(int firstPort) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var reservation = new ServerSocket(firstPort + PORT_COUNT, 1, loopback);
    try {
      for (int port = firstPort; port < firstPort + PORT_COUNT; port++) {
        new ServerSocket(port, 1, loopback).close();
        new DatagramSocket(port, loopback).close();
      }
    } catch (IOException e) {
      reservation.close();
      throw e;
    }
    return new PortBlock(reservation);
  }
}
