package com.sowatch.client;

import static com.sowatch.protocol.Title.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.content.TreeWriter;
import com.sowatch.source.http.ByteRange;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A title of two tracks, each one piece of ten segments, and a manifest that is not small. */
class ViewerBlockTest extends ViewerFixture {
  private static final Title TITLE = new Title(5, PIECE_BYTES, PIECE_BYTES / 2, 4_000);
  private static final int SEGMENT_BYTES = TITLE.pieceBytes() / 10;
  private static final byte[] PLAYLIST = "#EXTM3U\n".repeat(5_000).getBytes(UTF_8);

  enum Fault {
    NONE,
    NO_MANIFEST,
    NO_TREE,
    CORRUPT_TREE,
    TRUNCATED_RECORDS,
    SILENT_RECORDS,
    /** It sends the first four blocks of a request. */
    STALLED_PIECES,
    /** The third block of each piece. */
    CORRUPT_BLOCK
  }

  private final ByteBuffer tree = ByteBuffer.allocate(100_000);
  private final AtomicLong sentPieceBytes = new AtomicLong();
  private TreeRoot root;
  private volatile Fault fault = Fault.NONE;

  @BeforeEach
  void createTree() throws IOException {
    new Random(2).nextBytes(content);
    List<FileIndex.Entry> files = new ArrayList<>();
    files.add(new FileIndex.Entry("index.m3u8", ByteBuffer.wrap(PLAYLIST), 0, 0));
    for (int segment = 0; segment < 20; segment++) {
      long offset = (long) segment * SEGMENT_BYTES;
      files.add(
          new FileIndex.Entry(segment + ".ts", ByteBuffer.allocate(0), offset, SEGMENT_BYTES));
    }
    var index = new FileIndex(List.of(new Track(0, 1, 4_000), new Track(1, 2, 4_000)), files);
    var writer =
        new TreeWriter(
            new Manifest.Layout(TITLE.byteCount(), TITLE.pieceBytes(), index.getEncodedLength()),
            index,
            (offset, bytes) -> tree.put((int) offset, bytes, 0, bytes.limit()));
    ByteBuffer hashes = ByteBuffer.allocate(2 * Manifest.HASH_BYTES);
    for (int piece = 0; piece < 2; piece++) {
      writer.addPiece(piece, ByteBuffer.wrap(getPiece(piece)));
      hashes.put(Manifest.hashBytes(ByteBuffer.wrap(getPiece(piece))));
    }
    manifest = Manifest.fromHashes(TITLE.byteCount(), TITLE.pieceBytes(), hashes.array(), index);
    root = writer.finishTree(manifest.getDigest());
    startBlockServer(true);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    TitleDescriptor plain = super.fetchDescriptor(titleName, credential);
    return new TitleDescriptor(
        titleName,
        TITLE,
        plain.manifestDigest(),
        plain.trackers(),
        List.of(),
        plain.servers(),
        plain.accessPass(),
        0,
        0,
        root);
  }

  @Test
  void segmentNeedsNeitherItsPieceNorTheManifest() throws IOException {
    fault = Fault.NO_MANIFEST;
    TitleFiles files = startViewer().openTitle("title").getFiles();

    assertThat(readFile(files, files.getEntryPath())).isEqualTo(PLAYLIST);
    assertThat(readFile(files, "3.ts")).isEqualTo(getSegment(3));
    assertThat(readFile(files, "17.ts")).isEqualTo(getSegment(17));
    assertThat(files.findFile("20.ts")).isEmpty();

    assertThat(sentPieceBytes.get()).isLessThan(2 * (SEGMENT_BYTES + 2 * BLOCK_BYTES));
  }

  @Test
  void readerGetsBlocksBeforeTheirTransferEnds() throws IOException {
    fault = Fault.STALLED_PIECES;
    SeekableByteChannel channel = startViewer().openTitle("title").openChannel().position(900_000);

    assertThat(Channels.newInputStream(channel).readNBytes(2 * BLOCK_BYTES))
        .isEqualTo(Arrays.copyOfRange(content, 900_000, 900_000 + 2 * BLOCK_BYTES));
    assertThat(transfers).noneMatch(transfer -> transfer.outcome() == Outcome.VERIFIED);
  }

  @Test
  void corruptBlockReachesNoReader() throws IOException {
    fault = Fault.CORRUPT_BLOCK;
    Viewer viewer = resources.push(createBuilder().setReadTimeout(Duration.ofSeconds(3)).start());
    SeekableByteChannel channel = viewer.openTitle("title").getFiles().openFile("0.ts");

    assertThat(Channels.newInputStream(channel).readNBytes(2 * BLOCK_BYTES))
        .isEqualTo(Arrays.copyOf(content, 2 * BLOCK_BYTES));
    assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(1)))
        .isInstanceOf(SocketTimeoutException.class);
    assertThat(viewer.getStatistics().pieceCount()).isZero();
  }

  @Test
  void onlyTheBlocksFromACorruptOneAreFetchedFromAnotherSource() throws IOException {
    fault = Fault.CORRUPT_BLOCK;
    startBlockServer(false);

    assertThat(readFile(startViewer().openTitle("title").getFiles(), "0.ts"))
        .isEqualTo(getSegment(0));

    await().until(() -> transfers.stream().anyMatch(each -> each.outcome() == Outcome.VERIFIED));
    assertThat(transfers)
        .filteredOn(transfer -> transfer.outcome() == Outcome.REJECTED)
        .isNotEmpty()
        .allMatch(transfer -> transfer.sourceId() == 0);
    assertThat(transfers)
        .filteredOn(transfer -> transfer.outcome() == Outcome.VERIFIED)
        .singleElement()
        .matches(transfer -> transfer.sourceId() == 1 && transfer.byteCount() == 8 * BLOCK_BYTES);
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_TREE", "CORRUPT_TREE", "TRUNCATED_RECORDS", "SILENT_RECORDS"})
  void titlePlaysByWholePiecesWithoutAUsableTree(Fault treeFault) throws IOException {
    fault = treeFault;
    TitleFiles files = startViewer().openTitle("title").getFiles();

    assertThat(readFile(files, "13.ts")).isEqualTo(getSegment(13));
    assertThat(readFile(files, "index.m3u8")).isEqualTo(PLAYLIST);
  }

  @Test
  void pieceThatIsCompleteBeforeTheManifestIsCachedAfterIt() throws IOException {
    fault = Fault.NO_MANIFEST;
    TitleFiles files = startViewer().openTitle("title").getFiles();
    for (int segment : List.of(5, 6, 7, 8, 9, 0, 1, 2, 3, 4)) {
      assertThat(readFile(files, segment + ".ts")).isEqualTo(getSegment(segment));
    }
    assertThat(sentPieceBytes).hasValue(TITLE.pieceBytes());
    assertThat(stateDirectory.resolve("cache/5/0")).doesNotExist();

    fault = Fault.NONE;

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> assertThat(stateDirectory.resolve("cache/5/0")).hasBinaryContent(getPiece(0)));
  }

  private static byte[] readFile(TitleFiles files, String path) throws IOException {
    try (SeekableByteChannel channel = files.openFile(path)) {
      return Channels.newInputStream(channel).readAllBytes();
    }
  }

  private byte[] getPiece(int piece) {
    return Arrays.copyOfRange(
        content, piece * TITLE.pieceBytes(), (piece + 1) * TITLE.pieceBytes());
  }

  private byte[] getSegment(int segment) {
    return Arrays.copyOfRange(content, segment * SEGMENT_BYTES, (segment + 1) * SEGMENT_BYTES);
  }

  private void startBlockServer(boolean isFaulty) throws IOException {
    HttpServer server = MockServers.createServer();
    resources.<AutoCloseable>push(() -> server.stop(0));
    // Each of the viewer's spare connections blocks a thread until its first request.
    ExecutorService executor = Executors.newCachedThreadPool();
    resources.<AutoCloseable>push(executor::shutdownNow);
    server.setExecutor(executor);
    server.createContext(
        "/v1/titles/5/", call -> sendResource(call, isFaulty ? fault : Fault.NONE));
    server.start();
    servers.add(
        new ServerAddress(
            servers.size(),
            Endpoint.fromSocketAddress(server.getAddress()),
            MockServers.FINGERPRINT));
  }

  private void sendResource(HttpExchange call, Fault currentFault) throws IOException {
    String name = call.getRequestURI().getPath().substring("/v1/titles/5/".length());
    boolean isTree = name.equals("tree");
    if (currentFault == (isTree ? Fault.NO_TREE : Fault.NO_MANIFEST)
        && !name.startsWith("pieces")) {
      call.sendResponseHeaders(404, -1);
      call.close();
      return;
    }
    if (name.equals("manifest")) {
      sendManifest(call, Behavior.HONEST);
      return;
    }
    byte[] bytes = isTree ? tree.array().clone() : getPiece(name.equals("pieces/0") ? 0 : 1);
    ByteRange range =
        ByteRange.parseHeader(call.getRequestHeaders().getFirst("Range"), bytes.length);
    boolean isRecord = isTree && range.offset() > PLAYLIST.length;
    if (isRecord && currentFault == Fault.SILENT_RECORDS) {
      return;
    }
    if (currentFault == (isTree ? Fault.CORRUPT_TREE : Fault.CORRUPT_BLOCK)) {
      bytes[isTree ? (int) range.offset() + 20 : 2 * BLOCK_BYTES + 1] ^= 1;
    }
    int length =
        (int) range.length() - (isRecord && currentFault == Fault.TRUNCATED_RECORDS ? 32 : 0);
    boolean isStalled = !isTree && currentFault == Fault.STALLED_PIECES;
    sentPieceBytes.addAndGet(isTree ? 0 : length);
    call.sendResponseHeaders(range.status(), length);
    call.getResponseBody().write(bytes, (int) range.offset(), isStalled ? 4 * BLOCK_BYTES : length);
    call.getResponseBody().flush();
    if (!isStalled) {
      call.close();
    }
  }
}
