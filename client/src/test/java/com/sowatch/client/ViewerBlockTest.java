package com.sowatch.client;

import static com.sowatch.protocol.Title.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.logic.Transfer;
import com.sowatch.client.transfer.Download;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.content.TreeWriter;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.runtime.IoThreads;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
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
    /** It sends records and pieces only once {@code recordRelease} has completed. */
    LATE_RECORDS,
    /** It sends the first four blocks of a request. */
    STALLED_PIECES,
    /** It sends two blocks a second. */
    SLOW_PIECES,
    /** The third block of each piece. */
    CORRUPT_BLOCK
  }

  private final ByteBuffer tree = ByteBuffer.allocate(100_000);
  private final AtomicLong sentPieceBytes = new AtomicLong();
  private final CompletableFuture<Boolean> recordRelease = new CompletableFuture<>();
  private final AtomicInteger wholeRequestCount = new AtomicInteger();
  private volatile long corruptPeerId;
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
  void pieceOfATransferThatIsCancelledAfterItsLastByteIsCounted() throws Exception {
    var threads = resources.push(new IoThreads(1, 1));
    var started = new CompletableFuture<Transfer>();
    var interceptor =
        new ViewerInterceptor() {
          @Override
          public void onTransferStarted(Transfer transfer) {
            started.complete(transfer);
          }
        };
    Viewer viewer =
        resources.push(createBuilder().setThreads(threads).setInterceptor(interceptor).start());
    OpenTitle title = viewer.openTitle("title");
    title.getManifest();
    var diskRelease = new CompletableFuture<Boolean>();
    resources.<AutoCloseable>push(() -> diskRelease.complete(true));
    threads.getDiskExecutor().execute(diskRelease::join);
    title.openChannel().read(ByteBuffer.allocate(1));
    Download download = PieceTransfers.getDownload(started.join());
    await().until(() -> download.getReceivedBytes() == TITLE.pieceBytes());

    title.playByClock(1);
    await().until(() -> transfers.stream().anyMatch(transfer -> transfer.piece() == 0));
    diskRelease.complete(true);

    await().until(() -> viewer.getStatistics().pieceCount() == 2);
  }

  @Test
  void laterReaderInThePieceDoesNotStarveAnEarlierOne() throws Exception {
    fault = Fault.SLOW_PIECES;
    OpenTitle title = startViewer().openTitle("title");
    // The viewer measures its link by this read.
    Channels.newInputStream(title.getFiles().openFile("10.ts", 3 * BLOCK_BYTES))
        .readNBytes(3 * BLOCK_BYTES);
    await().until(() -> transfers.stream().anyMatch(each -> each.outcome() == Outcome.VERIFIED));
    transfers.clear();
    var earlier = Channels.newInputStream(title.openChannel());
    assertThat(earlier.readNBytes(1)).containsExactly(content[0]);
    var rest = createExecutor().submit(() -> earlier.readNBytes(4 * BLOCK_BYTES));
    Thread.sleep(100);

    title.openChannel().position(1_100_000).read(ByteBuffer.allocate(1));

    assertThat(rest.get()).isEqualTo(Arrays.copyOfRange(content, 1, 1 + 4 * BLOCK_BYTES));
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

  @Test
  void hashesThatArriveDuringAResumedWholePieceBlameOnlyTheCorruptPeer() throws IOException {
    fault = Fault.LATE_RECORDS;
    resources.<AutoCloseable>push(() -> recordRelease.complete(true));
    List<SourceFailure> failures = startTracker(List.of(startPeer(11), startPeer(12)));
    Viewer viewer = resources.push(createBuilder().setStartFromServer(false).start());

    assertThat(readFile(viewer.openTitle("title").getFiles(), "9.ts")).isEqualTo(getSegment(9));

    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() ->
            assertThat(failures)
                .filteredOn(failure -> failure.kind() == FailureKind.CORRUPT)
                .isNotEmpty()
                .allMatch(failure -> failure.sourceId() == corruptPeerId));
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

  /** Lists {@code assignments} for each demand. Returns the failures that the viewer reports. */
  private List<SourceFailure> startTracker(List<Assignment> assignments) {
    List<SourceFailure> failures = new CopyOnWriteArrayList<>();
    var codec = new TrackerCodec(keyRing);
    var unused =
        createExecutor()
            .submit(() -> {
              while (true) {
                var packet = new DatagramPacket(new byte[1_400], 1_400);
                silentTracker.receive(packet);
                var request =
                    codec.openExchange(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()), 0);
                failures.addAll(request.getExchange().usage().failures());
                Reply reply = createReply(request.getExchange(), assignments);
                ByteBuffer sealed =
                    codec.sealReply(peerId, request.getCredential().sessionKey(), reply);
                silentTracker.send(
                    new DatagramPacket(
                        sealed.array(), sealed.remaining(), packet.getSocketAddress()));
              }
            });
    return failures;
  }

  private static Reply createReply(Exchange exchange, List<Assignment> assignments) {
    return new Reply(
        exchange.shardId(),
        exchange.incarnation(),
        exchange.sequence(),
        new Acknowledgement(new Stamp(1, 0, 0), false, 4_000, 0, 0, 1, List.of(), List.of(), 0),
        exchange.purpose().isListRequest() ? new SourceList(1, TITLE.id(), 0, assignments) : null,
        null,
        null);
  }

  private Assignment startPeer(long id) throws IOException {
    Endpoint endpoint = startHttpServer(call -> sendPeerPiece(call, id));
    var ticket = new Ticket(id, peerId, TITLE.id(), 0, Long.MAX_VALUE, 0, 0);
    return new Assignment(
        id, false, endpoint, 2, ticket, PathKind.TCP, null, MockServers.FINGERPRINT);
  }

  /**
   * The first request for a whole piece gets a corrupt half. The next one releases the records, and
   * stalls. All others are served.
   */
  private void sendPeerPiece(HttpExchange call, long id) throws IOException {
    byte[] bytes = getPiece(call.getRequestURI().getPath().endsWith("0") ? 0 : 1);
    ByteRange range =
        ByteRange.parseHeader(call.getRequestHeaders().getFirst("Range"), bytes.length);
    int requestNumber =
        range.offset() == 0 || wholeRequestCount.get() > 0
            ? wholeRequestCount.incrementAndGet()
            : 0;
    call.sendResponseHeaders(range.status(), range.length());
    if (requestNumber == 1) {
      corruptPeerId = id;
      bytes[0] ^= 1;
    }
    int length = (int) range.length() / (requestNumber == 1 || requestNumber == 2 ? 2 : 1);
    call.getResponseBody().write(bytes, (int) range.offset(), length);
    call.getResponseBody().flush();
    switch (requestNumber) {
      case 1 -> throw new IOException("this makes the mock peer close the connection");
      case 2 -> recordRelease.complete(true);
      default -> call.close();
    }
  }

  private ExecutorService createExecutor() {
    ExecutorService executor = Executors.newCachedThreadPool();
    resources.<AutoCloseable>push(executor::shutdownNow);
    return executor;
  }

  private void startBlockServer(boolean isFaulty) throws IOException {
    Endpoint endpoint = startHttpServer(call -> sendResource(call, isFaulty ? fault : Fault.NONE));
    servers.add(new ServerAddress(servers.size(), endpoint, MockServers.FINGERPRINT));
  }

  private Endpoint startHttpServer(HttpHandler handler) throws IOException {
    HttpServer server = MockServers.createServer();
    resources.<AutoCloseable>push(() -> server.stop(0));
    // Each of the viewer's spare connections blocks a thread until its first request.
    server.setExecutor(createExecutor());
    server.createContext("/v1/titles/5/", handler);
    server.start();
    return Endpoint.fromSocketAddress(server.getAddress());
  }

  private void sendResource(HttpExchange call, Fault currentFault) throws IOException {
    String name = call.getRequestURI().getPath().substring("/v1/titles/5/".length());
    boolean isTree = name.equals("tree");
    if (name.startsWith("pieces")
        ? currentFault == Fault.LATE_RECORDS && !recordRelease.isDone()
        : currentFault == (isTree ? Fault.NO_TREE : Fault.NO_MANIFEST)) {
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
    if (isRecord && currentFault == Fault.LATE_RECORDS) {
      recordRelease.join();
    }
    if (currentFault == (isTree ? Fault.CORRUPT_TREE : Fault.CORRUPT_BLOCK)) {
      bytes[isTree ? (int) range.offset() + 20 : 2 * BLOCK_BYTES + 1] ^= 1;
    }
    int length =
        (int) range.length() - (isRecord && currentFault == Fault.TRUNCATED_RECORDS ? 32 : 0);
    boolean isStalled = !isTree && currentFault == Fault.STALLED_PIECES;
    sentPieceBytes.addAndGet(isTree ? 0 : length);
    call.sendResponseHeaders(range.status(), length);
    if (!isTree && currentFault == Fault.SLOW_PIECES) {
      for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
        call.getResponseBody()
            .write(bytes, (int) range.offset() + offset, Math.min(BLOCK_BYTES, length - offset));
        call.getResponseBody().flush();
        LockSupport.parkNanos(500_000_000);
      }
      call.close();
      return;
    }
    call.getResponseBody().write(bytes, (int) range.offset(), isStalled ? 4 * BLOCK_BYTES : length);
    call.getResponseBody().flush();
    if (!isStalled) {
      call.close();
    }
  }
}
