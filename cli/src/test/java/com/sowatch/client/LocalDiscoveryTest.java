package com.sowatch.client;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.protocol.Endpoint;
import com.sowatch.source.runtime.IoThreads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In this module because it needs a network namespace. */
class LocalDiscoveryTest {
  private static final long PEER_ID = 7;
  private static final Endpoint LOCAL = Endpoint.parse("192.168.1.2:7000");

  @Test
  void answerReachesTheGroupAlsoOnAReplacedInterface(@TempDir Path directory) throws Exception {
    List<String> unshareCommand = HomeNetworks.findUnshareCommand();
    assumeTrue(unshareCommand != null, "needs network namespaces");
    try (ChildProcess process =
        NetworkNamespace.startProcess(
            unshareCommand,
            LocalDiscoveryTest.class,
            LocalCluster.Settings.SMALL_JVM_OPTIONS,
            List.of(),
            directory.resolve("viewer.log"))) {
      await().atMost(Duration.ofMinutes(2)).until(process::hasSucceeded);
    }
  }

  /** The viewer queries itself. Its own socket reads nothing, as behind a stateful firewall. */
  public static void main(String[] arguments) throws Exception {
    NetworkNamespace.checkIsolated();
    addInterface();
    try (var threads = new IoThreads(1, 1);
        PeerSockets sockets =
            PeerSockets.bind(threads.getEventLoops().next(), LOCAL.toSocketAddress(), false)) {
      Set<Long> nonces = ConcurrentHashMap.newKeySet();
      var discovery = new LocalDiscovery(sockets, () -> PEER_ID, (nonce, _) -> nonces.add(nonce));
      sockets.eventLoop().execute(() -> discovery.setLocalEndpoint(LOCAL));
      for (long nonce : List.of(1L, 2L)) {
        await("answer " + nonce)
            .atMost(Duration.ofSeconds(30))
            .until(() -> {
              sockets.eventLoop().execute(() -> discovery.sendQuery(PEER_ID, nonce));
              return nonces.contains(nonce);
            });
        NetworkNamespace.runCommand("ip", "link", "delete", "lan");
        addInterface();
      }
    }
  }

  private static void addInterface() throws Exception {
    NetworkNamespace.runWithInput(
        """
        link add name lan type veth peer name router
        address add 192.168.1.2/24 dev lan
        link set dev lan up
        link set dev router up
        """,
        "ip",
        "-batch",
        "-");
  }
}
