package com.sowatch.cli.demo;

import com.sowatch.http.Access;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalWebGateway;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.publishing.PublishRequest;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The script of the demonstration in which every viewer is a Chromium that runs hls.js. */
final class WebDemo {
  private static final int VIEWER_COUNT = 4;
  private static final int CORRUPT_PEER_INDEX = 0;
  private static final int TITLE_SECONDS = 48;
  private static final int JOIN_INTERVAL_SECONDS = 8;
  private static final int SERVER_SLOT_COUNT = 20;
  private static final int TIMEOUT_MS = 120_000;

  /** Filler keeps the bitrate constant, and the small picture leaves the CPU to the delivery. */
  private static final String ENCODER_OPTIONS =
      "-v error -f lavfi -i testsrc2=size=320x180:rate=10 -c:v libx264 -preset ultrafast -g 40"
          + " -b:v 4M -minrate 4M -maxrate 4M -bufsize 1M -x264-params nal-hrd=cbr"
          + " -f hls -hls_time 4 -hls_playlist_type vod -t "
          + TITLE_SECONDS;

  private final Path directory;
  private final CloseStack resources;
  private final Consumer<String> progress;
  private final Path chromium = Chromium.findProgram();
  private final Map<Integer, WebDemoReport.Browser> reportsByIndex = new ConcurrentHashMap<>();

  WebDemo(Path directory, CloseStack resources, Consumer<String> progress) throws IOException {
    this.directory = directory;
    this.resources = resources;
    this.progress = progress;
  }

  WebDemoReport runDemo() throws IOException, InterruptedException {
    progress.accept("Encoding a title of " + TITLE_SECONDS + " s; preparing the browser package");
    Path titleDirectory = encodeTitle();
    WebPage.buildPackage();
    progress.accept("Starting 3 trackers, 2 web gateways, a server and the account service");
    InetAddress loopback = InetAddress.getLoopbackAddress();
    LocalCluster cluster =
        resources.push(LocalCluster.start(new LocalCluster.Settings(directory, 3, 2)));
    List<LocalWebGateway> gateways = LocalWebGateway.startGateways(cluster, loopback, 2);
    LocalDelivery delivery =
        LocalDelivery.start(
            cluster,
            List.of(loopback),
            SERVER_SLOT_COUNT,
            LocalWebGateway.createSettings(gateways));
    var request =
        new PublishRequest(
            titleDirectory, Demo.TITLE_NAME, OptionalInt.empty(), OptionalDouble.empty());
    new Publisher(cluster.getAdminClient(), delivery.getContentDirectory(), null)
        .publishTitles(List.of(request), _ -> {});
    URI pageUrl = startPage(delivery.getAccountUri());

    progress.accept("A corrupt peer starts to play; it changes every chunk that it uploads");
    startBrowser(pageUrl, CORRUPT_PEER_INDEX);
    for (int index = 1; index <= VIEWER_COUNT; index++) {
      progress.accept("Browser " + index + " starts to play");
      startBrowser(pageUrl, index);
      if (index == 2) {
        progress.accept(Demo.killLeader(cluster));
      } else if (index == 3) {
        killGateway(gateways, index);
      }
    }
    List<WebDemoReport.Browser> browsers = new ArrayList<>();
    for (int index = 1; index <= VIEWER_COUNT; index++) {
      browsers.add(waitForReport(index, WebDemoReport.Browser::hasEnded));
      progress.accept("Browser " + index + " has played to the end");
    }
    return new WebDemoReport(browsers, hashSegments(titleDirectory));
  }

  private Path encodeTitle() throws IOException, InterruptedException {
    Path titleDirectory = Files.createDirectory(directory.resolve("title"));
    List<String> command = new ArrayList<>(List.of("ffmpeg"));
    command.addAll(List.of(ENCODER_OPTIONS.split(" ")));
    command.add(titleDirectory.resolve("index.m3u8").toString());
    NetworkNamespace.runCommand(command.toArray(String[]::new));
    return titleDirectory;
  }

  private URI startPage(URI accountUrl) throws IOException {
    WebPage page = resources.push(new WebPage(accountUrl));
    page.http.addRoute(
        "POST",
        "/reports/{index}",
        Access.PUBLIC,
        call -> {
          int index = Integer.parseInt(call.getPathParameter("index"));
          reportsByIndex.put(index, call.readJson(WebDemoReport.Browser.class));
          call.sendJson(Map.of());
        });
    page.http.start();
    return page.getUrl();
  }

  /** Returns once the browser is far enough ahead to supply the next one. */
  private void startBrowser(URI pageUrl, int index) throws IOException, InterruptedException {
    String query =
        "?title=%s&viewer=%d%s"
            .formatted(Demo.TITLE_NAME, index, index == CORRUPT_PEER_INDEX ? "&corrupt" : "");
    resources.push(
        new Chromium(chromium, URI.create(pageUrl + query), directory.resolve("browser-" + index)));
    waitForReport(index, report -> report.playedSeconds() >= JOIN_INTERVAL_SECONDS);
  }

  private void killGateway(List<LocalWebGateway> gateways, int browserIndex)
      throws IOException, InterruptedException {
    String url = waitForReport(browserIndex, report -> !report.gatewayUrl().isEmpty()).gatewayUrl();
    gateways.stream()
        .filter(gateway -> gateway.url().toString().equals(url))
        .forEach(gateway -> gateway.process().kill());
    progress.accept("Killed the web gateway of browser " + browserIndex + " with SIGKILL");
  }

  private WebDemoReport.Browser waitForReport(int index, Predicate<WebDemoReport.Browser> isDone)
      throws IOException, InterruptedException {
    long deadlineMs = MonotonicClock.readMs() + TIMEOUT_MS;
    while (true) {
      WebDemoReport.Browser report = reportsByIndex.get(index);
      if (report != null && isDone.test(report)) {
        return report;
      }
      if (MonotonicClock.readMs() > deadlineMs || (report != null && !report.errors().isEmpty())) {
        throw new IOException(
            "browser %d has stopped; its last report is: %s"
                .formatted(index, Objects.requireNonNullElse(report, "none")));
      }
      Thread.sleep(100);
    }
  }

  private static Map<String, String> hashSegments(Path titleDirectory) throws IOException {
    Map<String, String> digests = new TreeMap<>();
    try (DirectoryStream<Path> segments = Files.newDirectoryStream(titleDirectory, "*.ts")) {
      for (Path segment : segments) {
        byte[] digest = Manifest.hashBytes(ByteBuffer.wrap(Files.readAllBytes(segment)));
        digests.put(segment.getFileName().toString(), HexFormat.of().formatHex(digest));
      }
    }
    return digests;
  }
}
