package com.sowatch.cli.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.cli.CommandRunner;
import com.sowatch.cli.Main;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Unmodified players on {@code watch}, with three renditions and separate audio in both formats.
 */
@Timeout(180)
class AdaptiveStreamingTest {
  private static final Path PLAYERS = Path.of("../tools/players");
  private static final BlockingQueue<JsonNode> RESULTS = new LinkedBlockingQueue<>();

  @TempDir private static Path directory;
  private static Path output;
  private static LocalCluster cluster;
  private static HttpService pageServer;
  private static String pageOrigin;
  private static URI masterUrl;

  @BeforeAll
  static void startViewer() throws Exception {
    output = Files.createDirectory(directory.resolve("output"));
    runFfmpeg(
        "-f lavfi -i testsrc2=size=320x180:rate=10:duration=60 -f lavfi -i sine=duration=60"
            + " -map 0 -map 0 -map 0 -map 1 -c:v libx264 -preset ultrafast -g 10 -c:a aac"
            + " -s:v:0 96x54 -b:v:0 50k -s:v:1 160x90 -b:v:1 100k -b:v:2 200k -b:a 48k"
            + " -f dash -seg_duration 1 -hls_playlist 1",
        "-adaptation_sets",
        "id=0,streams=v id=1,streams=a",
        output.resolve("stream.mpd").toString());
    cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1));
    var delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 20);
    CommandRunner.forCluster(cluster)
        .runCommand(
            "publish",
            output,
            "--name=a film",
            "--piece-bytes=100000",
            "--content-directory=" + delivery.getContentDirectory());
    startPageServer();
    cluster.startProcess(
        "watch",
        Main.class.getName(),
        List.of(
            "watch",
            "a film",
            "--json",
            "--allow-origin=" + pageOrigin,
            "--account=" + delivery.getAccountUri(),
            "--state-directory=" + directory.resolve("viewer")));
    Matcher url = Pattern.compile("\"url\" *: *\"(.*)\"").matcher("");
    await()
        .atMost(Duration.ofSeconds(90))
        .until(() -> url.reset(Files.readString(directory.resolve("watch.log"))).find());
    masterUrl = URI.create(url.group(1));
  }

  @AfterAll
  static void stopViewer() throws IOException {
    cluster.close();
    pageServer.close();
  }

  @Test
  void urlIsThatOfTheMasterPlaylist() {
    assertThat(masterUrl).hasPath("/a film/master.m3u8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"master.m3u8", "stream.mpd"})
  void ffmpegReadsEveryStreamAlsoAfterASeek(String playlist) throws Exception {
    for (String options : List.of("-ss 41 -i", "-i")) {
      String[] arguments = {
        output.resolve(playlist).toString(), "-map", "0", "-c", "copy", "-f", "streamhash", "-"
      };
      String expected = runFfmpeg(options, arguments);
      arguments[0] = masterUrl.resolve(playlist).toString();

      assertThat(expected.lines().distinct()).hasSize(4);
      assertThat(runFfmpeg(options, arguments)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"master.m3u8", "stream.mpd"})
  void browserPlayerSwitchesRenditionAndSeeks(String playlist) throws Exception {
    assumeTrue(
        Files.isDirectory(PLAYERS.resolve("node_modules")), "run `npm ci` in tools/players first");
    List<String> command =
        new ArrayList<>(
            List.of(
                ("chromium --headless --disable-gpu --disable-quic --no-first-run --disable-sync"
                        + " --disable-background-networking --disable-component-update")
                    .split(" ")));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    command.add("--user-data-dir=" + directory.resolve("chromium-" + playlist));
    String url = URLEncoder.encode(masterUrl.resolve(playlist).toString(), UTF_8);
    command.add(pageOrigin + "/index.html?url=" + url);
    Process browser =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      JsonNode result = RESULTS.take();

      assertThat(result.get("errors")).isEmpty();
      assertThat(result.get("heights")).hasToString("[54,90,180]");
    } finally {
      browser.destroy();
      browser.waitFor();
    }
  }

  private static void startPageServer() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    pageServer = new HttpService(address, null, _ -> null);
    pageServer.addRoute(
        "POST",
        "/result",
        Access.PUBLIC,
        call -> {
          RESULTS.add(Json.MAPPER.readTree(call.getRequestBody()));
          call.sendHeaders(204, 0);
        });
    pageServer.addRoute(
        "GET",
        "/{path...}",
        Access.PUBLIC,
        call -> {
          String path = call.getPathParameter("path");
          byte[] content = Files.readAllBytes(PLAYERS.resolve(path));
          call.sendBytes(200, URLConnection.guessContentTypeFromName(path), content);
        });
    pageServer.start();
    pageOrigin = "http://" + Endpoint.fromSocketAddress(pageServer.getLocalAddress());
  }

  private static String runFfmpeg(String options, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(("ffmpeg -nostdin -v fatal " + options).split(" ")));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String text = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(text).isZero();
    return text;
  }
}
