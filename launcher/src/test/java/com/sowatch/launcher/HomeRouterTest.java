package com.sowatch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks with plain sockets that each kind of router is what the tests of traversal assume. */
class HomeRouterTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int HOST_PORT = 8_080;

  @Test
  void routersMapAndFilterByTheirKind(@TempDir Path directory) throws Exception {
    List<String> unshareCommand = HomeNetworks.findUnshareCommand();
    assumeTrue(unshareCommand != null, "needs network namespaces and nftables");

    try (ChildProcess process =
        NetworkNamespace.startProcess(
            unshareCommand, Checks.class, List.of(), List.of(), directory.resolve("log"))) {
      await().atMost(Duration.ofMinutes(2)).until(process::hasSucceeded);
    }
  }

  @Test
  void refusesToChangeTheNamespaceOfTheCaller() {
    assertThatThrownBy(NetworkNamespace::checkIsolated)
        .hasMessage("this process must have a network namespace of its own");
  }

  /** Runs in its own namespace. */
  static final class Checks {
    private Checks() {}

    public static void main(String[] arguments) throws Exception {
      try (HomeNetworks homes = HomeNetworks.createInternet()) {
        checkMappings(homes.addRouter(RouterKind.INDEPENDENT_MAPPING, getAddress(1)), true, true);
        checkMappings(homes.addRouter(RouterKind.ACCEPTING_INPUT, getAddress(2)), true, false);
        checkMappings(homes.addRouter(RouterKind.DEPENDENT_MAPPING, getAddress(3)), false, false);
        checkBlockedUdp(homes.addRouter(RouterKind.UDP_BLOCKED, getAddress(4)));
        checkRestart(homes.addRouter(RouterKind.INDEPENDENT_MAPPING, getAddress(5)));
      }
    }

    private static void checkMappings(
        HomeRouter router, boolean isIndependent, boolean isIndependentAfterUnsolicited)
        throws IOException {
      try (var host = new DatagramSocket(HOST_PORT, router.getPrivateAddress(0));
          var first = new DatagramSocket(0, LOOPBACK);
          var second = new DatagramSocket(0, LOOPBACK);
          var third = new DatagramSocket(0, LOOPBACK)) {
        InetSocketAddress mapping = findMapping(host, first);
        assertThat(mapping.getAddress()).isEqualTo(router.getPublicAddress());
        assertThat(findMapping(host, second).equals(mapping)).isEqualTo(isIndependent);

        sendDatagram(third, mapping);
        sendDatagram(first, mapping);
        assertThat(receiveDatagram(host, 30_000)).isEqualTo(first.getLocalSocketAddress());
        assertThat(findMapping(host, third).equals(mapping))
            .isEqualTo(isIndependentAfterUnsolicited);
      }
    }

    private static void checkBlockedUdp(HomeRouter router) throws IOException {
      try (var host = new DatagramSocket(HOST_PORT, router.getPrivateAddress(0));
          var remote = new DatagramSocket(0, LOOPBACK);
          var listener = new ServerSocket(0, 1, LOOPBACK)) {
        sendDatagram(host, remote.getLocalSocketAddress());
        try (var _ = new Socket(LOOPBACK, listener.getLocalPort(), host.getLocalAddress(), 0);
            Socket accepted = listener.accept()) {
          assertThat(accepted.getInetAddress()).isEqualTo(router.getPublicAddress());
        }
        assertThat(receiveDatagram(remote, 100)).isNull();
      }
    }

    private static void checkRestart(HomeRouter router) throws Exception {
      try (var host = new DatagramSocket(HOST_PORT, router.getPrivateAddress(0));
          var remote = new DatagramSocket(0, LOOPBACK)) {
        InetSocketAddress mapping = findMapping(host, remote);
        router.restart(router.getPublicAddress());
        await().until(() -> !findMapping(host, remote).equals(mapping));
        router.restart(getAddress(6));
        await().until(() -> findMapping(host, remote).getAddress().equals(getAddress(6)));
      }
    }

    private static InetAddress getAddress(int index) {
      return InetAddress.ofLiteral("100.0.0." + index);
    }

    private static InetSocketAddress findMapping(DatagramSocket host, DatagramSocket remote)
        throws IOException {
      sendDatagram(host, remote.getLocalSocketAddress());
      SocketAddress origin = receiveDatagram(remote, 30_000);
      assertThat(origin).isNotNull();
      return (InetSocketAddress) origin;
    }

    private static void sendDatagram(DatagramSocket socket, SocketAddress target)
        throws IOException {
      socket.send(new DatagramPacket(new byte[1], 1, target));
    }

    private static @Nullable SocketAddress receiveDatagram(DatagramSocket socket, int timeoutMs)
        throws IOException {
      var packet = new DatagramPacket(new byte[1], 1);
      socket.setSoTimeout(timeoutMs);
      try {
        socket.receive(packet);
        return packet.getSocketAddress();
      } catch (SocketTimeoutException _) {
        return null;
      }
    }
  }
}
