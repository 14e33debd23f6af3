package com.sowatch.cli.media;

import com.sowatch.cli.Main;
import com.sowatch.client.AccountClient;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.client.ViewerStatistics;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.tls.PinnedTls;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.HttpsURLConnection;

/**
 * Times publishing, uploads and the SDK on loopback; docs/delivery.md has the command. The server
 * is a process of its own, and everything else runs in this one.
 */
final class DeliveryBenchmark {
  private static final int PIECE_BYTES = Title.DEFAULT_PIECE_BYTES;
  private static final int CONNECTION_COUNT = 16;
  private static final int VIEWER_COUNT = 200;

  private final Path directory;
  private final LocalCluster cluster;
  private final LocalDelivery delivery;
  private final AccountClient account;
  private final ChildProcess server;

  private interface Step {
    /** Returns the number of bytes that it moved. */
    long runStep() throws Exception;
  }

  private DeliveryBenchmark(Path directory, CloseStack resources) throws Exception {
    this.directory = directory;
    cluster = resources.push(LocalCluster.start(new LocalCluster.Settings(directory, 1, 1)));
    delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 1_000);
    account = new HttpAccountClient(delivery.getAccountUri());
    // The launcher's JVM options trade throughput for startup time.
    delivery.getServer(1).stop();
    List<String> arguments = List.of("server", "-c", directory.resolve("server-1.yaml").toString());
    server =
        resources.push(
            ChildProcess.start(
                Main.class.getName(), List.of(), arguments, directory.resolve("server.log")));
  }

  public static void main(String[] arguments) throws Exception {
    try (CloseStack resources = new CloseStack()) {
      Path directory = Files.createTempDirectory("sowatch-benchmark-");
      resources.<AutoCloseable>push(() -> Directories.deleteTree(directory));
      new DeliveryBenchmark(directory, resources).runSteps();
    }
  }

  private void runSteps() throws Exception {
    System.out.printf(
        "%-40s %8s %8s %14s %14s%n", "", "seconds", "MB/s", "own CPU s/GB", "server CPU s/GB");
    publishTitle("warm-up", 100);
    publishTitle("small", 1);
    publishTitle("large", 1_000);
    measureStep("warm-up", () -> downloadPieces("warm-up", 100, 5_000));
    measureStep("server, each piece once", () -> downloadPieces("large", 1_000, 1_000));
    measureStep("server, 10 popular pieces", () -> downloadPieces("large", 10, 10_000));
    try (Viewer viewer = createBuilder("warm-up").start()) {
      readTitle(viewer, "warm-up");
      measureStep("SDK, open and read 2 MB", () -> readTitle(viewer, "small"));
    }
    try (Viewer first = createBuilder("first").start();
        Viewer second = createBuilder("second").start()) {
      measureStep("SDK, fast reader from a server", () -> readTitle(first, "large"));
      measureStep("SDK, fast reader from its cache", () -> readTitle(first, "large"));
      measureStep("SDK, fast reader from a peer, both ends", () -> readTitle(second, "large"));
      System.out.println(
          "  of which from the peer: " + second.getStatistics().peerBytes() / 1_000_000 + " MB");
    }
    measureStep(
        "SDK, start with a full cache",
        () -> {
          createBuilder("first").start().close();
          return 1_000L * PIECE_BYTES;
        });
    measureStep(
        "watch, as bin/sowatch starts it", () -> readThroughWatch(List.of("@bin/jvm/viewer.args")));
    measureStep(VIEWER_COUNT + " viewers playing for 30 s", this::playViewers);
  }

  private void publishTitle(String name, int pieceCount) throws Exception {
    Path file = directory.resolve(name + ".input");
    byte[] piece = new byte[PIECE_BYTES];
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int i = 0; i < pieceCount; i++) {
        new SplittableRandom().nextBytes(piece);
        output.write(piece);
      }
    }
    measureStep("limit: read and hash on one thread", () -> hashFile(file));
    // The first copy also pays for the page faults of a guest's unused memory.
    for (String label : List.of("warm-up: copy", "limit: copy and sync")) {
      measureStep(label + " " + 2 * pieceCount + " MB", () -> copyDurably(file));
      Files.delete(directory.resolve("copy"));
    }
    measureStep(
        "publish " + 2 * pieceCount + " MB",
        () ->
            Publisher.publishFile(
                    cluster.getAdminClient(),
                    file,
                    delivery.getContentDirectory(),
                    name,
                    PIECE_BYTES,
                    5e6)
                .title()
                .byteCount());
    Files.delete(file);
    account.fetchDescriptor(name, account.fetchCredential(null).credential());
  }

  private long copyDurably(Path file) throws IOException {
    Path copy = Files.copy(file, directory.resolve("copy"));
    try (FileChannel channel = FileChannel.open(copy)) {
      channel.force(true);
      return channel.size();
    }
  }

  private static long hashFile(Path file) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(PIECE_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) > 0) {
        Manifest.hashBytes(buffer.flip());
      }
      return channel.size();
    }
  }

  private long downloadPieces(String name, int pieceCount, int requestCount) throws Exception {
    AtomicInteger nextRequest = new AtomicInteger();
    Callable<Long> client =
        () -> {
          // A server gives one viewer only a few direct slots, so each client is a viewer.
          TitleDescriptor descriptor =
              account.fetchDescriptor(name, account.fetchCredential(null).credential());
          ServerAddress source = descriptor.servers().getFirst();
          String serverUrl = "https://" + source.endpoint();
          var sockets = PinnedTls.createJdkContext(source.keyFingerprint()).getSocketFactory();
          long byteCount = 0;
          byte[] buffer = new byte[PIECE_BYTES];
          for (int request; (request = nextRequest.getAndIncrement()) < requestCount; ) {
            String path =
                PieceProtocol.formatPiecePath(descriptor.title().id(), request % pieceCount);
            var connection =
                (HttpsURLConnection) URI.create(serverUrl + path).toURL().openConnection();
            connection.setSSLSocketFactory(sockets);
            connection.setRequestProperty(
                "Authorization", PieceProtocol.PASS_PREFIX + descriptor.accessPass());
            try (InputStream body = connection.getInputStream()) {
              byteCount += body.readNBytes(buffer, 0, PIECE_BYTES);
            }
          }
          return byteCount;
        };
    long byteCount = 0;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Long> result :
          executor.invokeAll(Collections.nCopies(CONNECTION_COUNT, client))) {
        byteCount += result.get();
      }
    }
    return byteCount;
  }

  /** The time includes the start of the process. */
  private long readThroughWatch(List<String> jvmOptions) throws Exception {
    int port = cluster.reservePorts().getAddress(0).port();
    Path logFile = Files.createFile(directory.resolve("watch-" + port + ".log"));
    List<String> arguments =
        List.of(
            "watch",
            "large",
            "--account=" + delivery.getAccountUri(),
            "--port=" + port,
            "--cache-mb=100",
            "--state-directory=" + directory.resolve("watch-" + port));
    try (ChildProcess watch =
        ChildProcess.start(Main.class.getName(), jvmOptions, arguments, logFile)) {
      while (!Files.readString(logFile).contains(port + "/large")) {
        watch.checkAlive();
        Thread.sleep(20);
      }
      long byteCount;
      try (InputStream body = URI.create("http://127.0.0.1:" + port + "/").toURL().openStream()) {
        byteCount = body.transferTo(OutputStream.nullOutputStream());
      }
      Files.readAllLines(Path.of("/proc/" + watch.getProcessId() + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM"))
          .forEach(
              line -> System.out.println("  CPU " + watch.getCpuTime() + ", peak memory " + line));
      return byteCount;
    }
  }

  private long playViewers() throws Exception {
    try (CloseStack resources = new CloseStack()) {
      IoThreads threads = resources.push(new IoThreads(2, 4));
      long emptyHeapBytes = measureHeapBytes();
      List<Viewer> viewers = new ArrayList<>();
      for (int i = 0; i < VIEWER_COUNT; i++) {
        viewers.add(resources.push(createBuilder("viewer-" + i).setThreads(threads).start()));
        viewers.getLast().openTitle("large").playByClock(i);
      }
      Thread.sleep(30_000);
      List<ViewerStatistics> results = viewers.stream().map(Viewer::getStatistics).toList();
      System.out.printf(
          "  %d late pieces, %d MB from peers, %d kB of live heap for each viewer%n",
          results.stream().mapToLong(ViewerStatistics::latePieceCount).sum(),
          results.stream().mapToLong(ViewerStatistics::peerBytes).sum() / 1_000_000,
          (measureHeapBytes() - emptyHeapBytes) / VIEWER_COUNT / 1_000);
      return results.stream().mapToLong(ViewerStatistics::pieceCount).sum() * PIECE_BYTES;
    }
  }

  private ViewerBuilder createBuilder(String name) {
    return Viewer.createBuilder(account, directory.resolve(name)).setCacheBytes(3_000_000_000L);
  }

  private static long readTitle(Viewer viewer, String name) throws IOException {
    return Channels.newInputStream(viewer.openTitle(name).openChannel())
        .transferTo(OutputStream.nullOutputStream());
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private void measureStep(String label, Step step) throws Exception {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startNs = System.nanoTime();
    long ownCpuNs = system.getProcessCpuTime();
    long serverCpuNs = server.getCpuTime().toNanos();
    double byteCount = step.runStep();
    long elapsedNs = System.nanoTime() - startNs;
    System.out.printf(
        "%-40s %8.3f %8.0f %14.2f %14.2f%n",
        label,
        elapsedNs / 1e9,
        byteCount * 1e3 / elapsedNs,
        (system.getProcessCpuTime() - ownCpuNs) / byteCount,
        (server.getCpuTime().toNanos() - serverCpuNs) / byteCount);
  }
}
