package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.client.ViewerListener.Outcome;
import com.sowatch.client.ViewerListener.TransferReport;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A viewer whose tracker never answers, on the direct path to mock servers that misbehave. */
@Timeout(60)
class ViewerTest extends ViewerFixture {
  @ParameterizedTest
  @CsvSource({
    "DISCONNECT_HALFWAY, FAILED VERIFIED, 3000000",
    "STALL_HALFWAY, CANCELLED VERIFIED, 3000000",
    "WRONG_LENGTH, FAILED VERIFIED, 3000000",
    "CORRUPT, REJECTED VERIFIED, 6000000",
    "CORRUPT_THEN_DISCONNECT, FAILED REJECTED VERIFIED, 6000000"
  })
  void recoversFromFaultyServer(Behavior behavior, String expectedOutcomes, long expectedBytes)
      throws IOException {
    startServer(behavior);
    startServer(Behavior.HONEST);
    startServer(Behavior.HONEST);
    Viewer viewer = startViewer();

    assertThat(readTitle(viewer)).isEqualTo(content);
    assertThat(transfers.stream().map(transfer -> transfer.outcome().name()))
        .containsExactly(expectedOutcomes.split(" "));
    assertThat(viewer.getStatistics().directBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void acceptsOnlyTheDescriptorsManifest() throws IOException {
    startServer(Behavior.WRONG_MANIFEST);
    Viewer viewer = startViewer();
    assertThatThrownBy(() -> viewer.openTitle("title")).hasMessageContaining("CORRUPT");

    startServer(Behavior.HONEST);
    assertThat(readTitle(viewer)).isEqualTo(content);
  }

  @Test
  void opensTitleWhoseFirstServersAreSilent() throws IOException {
    var silent = resources.push(new ServerSocket(0, 64, InetAddress.getLoopbackAddress()));
    while (servers.size() < 45) {
      servers.add(
          new ServerAddress(
              servers.size(),
              Endpoint.fromAddress(silent.getInetAddress(), silent.getLocalPort()),
              MockServers.FINGERPRINT));
    }
    startServer(Behavior.HONEST);

    OpenTitle title = startViewer().openTitle("title");

    assertThat(title.getManifest().getDigest()).isEqualTo(manifest.getDigest());
  }

  @Test
  void readTimesOutInsteadOfReturningCorruptBytes() throws IOException {
    startServer(Behavior.CORRUPT);
    Viewer viewer = resources.push(createBuilder().setReadTimeout(Duration.ofSeconds(2)).start());

    assertThatThrownBy(() -> readTitle(viewer))
        .hasMessageContaining("piece 0")
        .hasMessageContaining("timed out");
    assertThat(stateDirectory.resolve("cache/5/0")).doesNotExist();
  }

  @Test
  void closingTheViewerEndsABlockedRead() throws Exception {
    startServer(Behavior.STALL_HALFWAY);
    Viewer viewer = startViewer();
    SeekableByteChannel channel = viewer.openTitle("title").openChannel();
    Future<Integer> read =
        resources
            .push(Executors.newVirtualThreadPerTaskExecutor())
            .submit(() -> channel.read(ByteBuffer.allocate(1)));
    while (transfers.isEmpty()) {
      Thread.sleep(10);
    }

    viewer.close();

    assertThatThrownBy(read::get).hasCauseInstanceOf(ClosedChannelException.class);
  }

  @Test
  void interceptorSeesTheDepartureOnTheThreadThatAcceptsPieces() throws IOException {
    startServer(Behavior.HONEST);
    List<Thread> threads = new CopyOnWriteArrayList<>();
    var interceptor =
        new ViewerInterceptor() {
          @Override
          public void onPieceAccepted(Transfer transfer) {
            threads.add(Thread.currentThread());
          }

          @Override
          public void onLeave() {
            threads.add(Thread.currentThread());
          }
        };

    try (Viewer viewer = createBuilder().setInterceptor(interceptor).start()) {
      assertThat(readTitle(viewer)).isEqualTo(content);
    }

    assertThat(threads).hasSize(2).containsOnly(threads.getFirst());
  }

  @Test
  void cacheSurvivesRestartUnlessDamagedOrOfAnotherPeerId() throws IOException {
    startServer(Behavior.HONEST);
    assertThat(countFetchedPiecesAfterRestart()).isEqualTo(1);
    assertThat(countFetchedPiecesAfterRestart()).isZero();

    Files.write(stateDirectory.resolve("cache/5/0"), new byte[PIECE_BYTES]);
    assertThat(countFetchedPiecesAfterRestart()).isEqualTo(1);

    peerId = 2;
    assertThat(countFetchedPiecesAfterRestart()).isEqualTo(1);
  }

  @Test
  void refetchesPieceThatIsDamagedWhileRunning() throws IOException {
    startServer(Behavior.HONEST);
    Viewer viewer = startViewer();
    readTitle(viewer);

    Files.write(stateDirectory.resolve("cache/5/0"), new byte[PIECE_BYTES]);

    assertThat(readTitle(viewer)).isEqualTo(content);
    assertThat(transfers)
        .extracting(TransferReport::outcome)
        .containsExactly(Outcome.VERIFIED, Outcome.VERIFIED);
  }

  @Test
  void offersCarryTheLoad() throws Exception {
    startServer(Behavior.HONEST);
    Viewer viewer = startViewer();
    viewer.setLoadPercent(40);
    readTitle(viewer);
    assertThat(receiveOffer().offer().loadPercent()).isEqualTo(40);

    viewer.setLoadPercent(90);
    while (receiveOffer().offer().loadPercent() != 90) {
      // The pending exchange is retransmitted unchanged before a new one replaces it.
    }
    assertThatThrownBy(() -> viewer.setLoadPercent(101)).hasMessageContaining("loadPercent is 101");
  }

  /** A change of format must keep this passing. */
  @Test
  void opensAStateDirectoryOfVersion1() throws IOException {
    Files.writeString(stateDirectory.resolve("format"), "sowatch-viewer-state/1\n");
    Files.writeString(stateDirectory.resolve("map-version"), "4\n");
    Files.writeString(
        stateDirectory.resolve("credential"),
        "sowatch1.AAAAAAAAA-l3NZQAAAEAACuWyGe-gSBPV9TCRCYFlO9kGDNzyF08dDYhmwvHtJQG");
    Path titleDirectory = Files.createDirectories(stateDirectory.resolve("cache/7"));
    Files.write(
        titleDirectory.resolve("manifest"),
        HexFormat.of()
            .parseHex(
                "53574d4600000001000000000000000300000003"
                    + "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"));
    Files.writeString(titleDirectory.resolve("0"), "abc");

    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      assertThat(state.readCredential().token().peerId()).isEqualTo(1001);
      assertThat(state.readMapVersion()).isEqualTo(4);
      assertThat(new PieceCache(state.getCacheDirectory()).loadPieces())
          .containsExactly(new PieceCache.PieceId(7, 0));
    }
  }

  @Test
  void refusesLockedForeignAndUnknownStateDirectories() throws IOException {
    try (Viewer _ = startViewer()) {
      assertThatThrownBy(this::startViewer).hasMessageContaining("in use");
    }
    Files.writeString(stateDirectory.resolve("format"), "sowatch-viewer-state/2\n");
    assertThatThrownBy(this::startViewer).hasMessageContaining("sowatch-viewer-state/2");
    Files.delete(stateDirectory.resolve("format"));
    Files.createFile(stateDirectory.resolve("notes.txt"));
    assertThatThrownBy(this::startViewer).hasMessageContaining("neither empty nor");
  }
}
