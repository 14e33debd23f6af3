package com.sowatch.tracker.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.MetadataFile;
import com.sowatch.tracker.metadata.FilePlacement.Host;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileSenderTest {
  private static final Duration NO_HEDGING = Duration.ofMinutes(1);
  private static final List<MetadataFile> TREES =
      IntStream.range(0, 100).mapToObj(index -> MetadataFile.forTree("digest" + index)).toList();

  @Test
  void holdersOfATreeAreInThreeZonesAndStayWhenAnotherHostLeaves() {
    List<Host> hosts = createHosts("aaabbcd");
    for (MetadataFile tree : TREES) {
      List<Host> holders = FilePlacement.selectHolders(tree, hosts);

      assertThat(holders).extracting(Host::zone).hasSize(3).doesNotHaveDuplicates();
      for (Host leaving : hosts) {
        assertThat(FilePlacement.selectHolders(tree, omitHost(hosts, leaving)))
            .containsAll(omitHost(holders, leaving));
      }
    }
  }

  @Test
  void fileIsAcknowledgedOnlyByTwoZones() throws Exception {
    Set<URI> urls =
        sendFile(
            MetadataFile.forManifest("digest"),
            "aaab",
            zone ->
                zone == 'a'
                    ? CompletableFuture.completedFuture(true)
                    : new CompletableFuture<>().completeOnTimeout(true, 50, TimeUnit.MILLISECONDS),
            NO_HEDGING);

    assertThat(urls).extracting(FileSenderTest::findZone).contains('a', 'b');
  }

  @Test
  void otherHostsTakeThePlaceOfThoseThatFailOrAreSilent() throws Exception {
    for (MetadataFile tree : TREES.subList(0, 10)) {
      Set<URI> urls =
          sendFile(
              tree,
              "aabbcc",
              zone ->
                  switch (zone) {
                    case 'a' -> CompletableFuture.failedFuture(new IOException("full"));
                    case 'b' -> new CompletableFuture<>();
                    default -> CompletableFuture.completedFuture(true);
                  },
              Duration.ofMillis(5));

      assertThat(urls).extracting(FileSenderTest::findZone).containsExactly('c', 'c');
    }
  }

  @Test
  void oneDiskDoesNotAcknowledgeAFileEvenUnderTwoNodeIds() {
    URI sharedUrl = URI.create("http://a0");
    List<Host> hosts = List.of(new Host(0, sharedUrl, "a"), new Host(1, sharedUrl, "b"));
    var sender =
        new FileSender(
            TREES.getFirst(), hosts, CompletableFuture::completedFuture, new TransferBacklog());

    assertThatThrownBy(() -> sender.sendFile(NO_HEDGING)).hasMessageContaining("too few");
  }

  @Test
  void silentHostGetsABoundedNumberOfTransfersUntilTheyEnd() throws Exception {
    var backlog = new TransferBacklog();
    List<CompletableFuture<Boolean>> silentTransfers = new ArrayList<>();
    FileSender.Transport transport =
        url -> {
          if (findZone(url) != 'c') {
            return CompletableFuture.completedFuture(true);
          }
          silentTransfers.add(new CompletableFuture<>());
          return silentTransfers.getLast();
        };
    Callable<Set<URI>> sendFile =
        () ->
            new FileSender(TREES.getFirst(), createHosts("abc"), transport, backlog)
                .sendFile(NO_HEDGING);

    for (int index = 0; index < 1_000; index++) {
      assertThat(sendFile.call()).hasSize(2);
    }

    assertThat(silentTransfers).hasSize(TransferBacklog.MAX_TRANSFER_COUNT);
    silentTransfers.getFirst().complete(true);
    sendFile.call();
    assertThat(silentTransfers).hasSize(TransferBacklog.MAX_TRANSFER_COUNT + 1);
  }

  private static Set<URI> sendFile(
      MetadataFile file,
      String zones,
      Function<Character, CompletableFuture<?>> transfers,
      Duration hedgeDelay)
      throws IOException, InterruptedException {
    return new FileSender(
            file, createHosts(zones), url -> transfers.apply(findZone(url)), new TransferBacklog())
        .sendFile(hedgeDelay);
  }

  private static char findZone(URI url) {
    return url.getHost().charAt(0);
  }

  /** Each character of {@code zones} is the zone of one host. */
  private static List<Host> createHosts(String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(id ->
            new Host(
                id, URI.create("http://" + zones.charAt(id) + id), zones.substring(id, id + 1)))
        .toList();
  }

  private static List<Host> omitHost(List<Host> hosts, Host omitted) {
    return hosts.stream().filter(host -> !host.equals(omitted)).toList();
  }
}
