package com.sowatch.cli.nat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.cli.CpuPriority;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.io.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Real viewers fetch from each other through nftables routers. All pairs play at the same time. */
class RouterPairTest {
  @TestFactory
  Stream<DynamicTest> viewerUsesThePeerExactlyIfTheirRoutersAllow(@TempDir Path directory)
      throws Exception {
    return runPairs(listPairs(), directory);
  }

  @TestFactory
  Stream<DynamicTest> relayConnectsRoutersThatCannotAndItsFaultCostsNoDeadline(
      @TempDir Path directory) throws Exception {
    return runPairs(listRelayedPairs(), directory);
  }

  private static Stream<DynamicTest> runPairs(List<Pair> pairs, Path directory) throws Exception {
    List<String> unshareCommand = HomeNetworks.findUnshareCommand();
    assumeTrue(unshareCommand != null, "needs network namespaces and nftables");
    Path resultFile = directory.resolve("results.json");
    try (ChildProcess process =
        CpuPriority.runWithHighPriority(() ->
            NetworkNamespace.startProcess(
                unshareCommand,
                PairRunner.class,
                LocalCluster.Settings.SMALL_JVM_OPTIONS,
                List.of(directory.toString(), Json.toText(pairs), resultFile.toString()),
                directory.resolve("viewers.log")))) {
      await().atMost(Duration.ofMinutes(5)).until(process::hasSucceeded);
    }
    return Stream.of(Json.MAPPER.readValue(resultFile, PairRunner.Result[].class))
        .map(
            result -> DynamicTest.dynamicTest(result.pair().toString(), () -> checkResult(result)));
  }

  private static List<Pair> listPairs() {
    List<Pair> pairs = new ArrayList<>();
    for (RouterKind source : RouterKind.values()) {
      for (RouterKind viewer : RouterKind.values()) {
        pairs.add(new Pair(source, viewer, Pair.Variant.SEPARATE_HOMES));
      }
    }
    for (RouterKind kind : List.of(RouterKind.INDEPENDENT_MAPPING, RouterKind.DEPENDENT_MAPPING)) {
      pairs.add(new Pair(kind, kind, Pair.Variant.SHARED_ROUTER));
    }
    for (Pair.Variant variant : Pair.Variant.values()) {
      if (variant.changesMapping()) {
        pairs.add(
            new Pair(RouterKind.INDEPENDENT_MAPPING, RouterKind.INDEPENDENT_MAPPING, variant));
      }
    }
    return pairs;
  }

  private static List<Pair> listRelayedPairs() {
    List<Pair> pairs = new ArrayList<>();
    for (RouterKind viewer :
        List.of(
            RouterKind.INDEPENDENT_MAPPING, RouterKind.DEPENDENT_MAPPING, RouterKind.UDP_BLOCKED)) {
      pairs.add(new Pair(RouterKind.DEPENDENT_MAPPING, viewer, Pair.Variant.WITH_RELAY));
    }
    for (Pair.Variant variant : List.of(Pair.Variant.RELAY_LEAVES, Pair.Variant.RELAY_STALLS)) {
      pairs.add(new Pair(RouterKind.INDEPENDENT_MAPPING, RouterKind.DEPENDENT_MAPPING, variant));
    }
    return pairs;
  }

  private static void checkResult(PairRunner.Result result) {
    assertThat(result.rejectedCount()).as("%s", result).isZero();
    if (result.pair().canConnect()) {
      assertThat(result.peerPieceCount())
          .as("%s", result)
          .isGreaterThanOrEqualTo(PairRunner.PEER_PIECE_COUNT);
    } else {
      assertThat(result.peerTransferCount()).as("%s", result).isZero();
      assertThat(result.serverPieceCount())
          .as("%s", result)
          .isGreaterThanOrEqualTo(PairRunner.SERVER_PIECE_COUNT);
    }
    if (result.pair().variant().hasRelay()) {
      assertThat(result.relayedPieceCount()).as("%s", result).isEqualTo(result.peerPieceCount());
      assertThat(result.latePieceCount()).as("%s", result).isZero();
    } else {
      assertThat(result.relayedPieceCount()).as("%s", result).isZero();
    }
    if (result.pair().hasFault()) {
      assertThat(result.peerPieceCountAfterChange())
          .as("%s", result)
          .isGreaterThanOrEqualTo(PairRunner.PEER_PIECE_COUNT);
    }
  }
}
