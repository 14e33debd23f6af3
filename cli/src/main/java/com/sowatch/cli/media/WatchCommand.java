package com.sowatch.cli.media;

import com.sowatch.cli.OutputOptions;
import com.sowatch.cli.TrustOptions;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.client.ViewerStatistics;
import com.sowatch.client.logic.SharingMode;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.Shutdown;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link Viewer} behind a {@link PlayerGateway}. */
@Command(
    name = "watch",
    description =
        "Print a local URL at which a player can open a title, and serve it until Ctrl-C.")
public final class WatchCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TITLE", description = "The name of a published title.")
  String titleName = "";

  @Option(
      names = "--account",
      paramLabel = "URL",
      defaultValue = "${env:SOWATCH_ACCOUNT:-http://127.0.0.1:7420}",
      description = "The account service. Default: SOWATCH_ACCOUNT, or http://127.0.0.1:7420.")
  URI accountUri = URI.create("");

  @Mixin final TrustOptions trust = new TrustOptions();
  @Mixin final LoginOptions login = new LoginOptions();

  @Option(
      names = "--origin-trust-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for the title's origins. Default: the JDK's.")
  @Nullable Path originTrustFile;

  @Option(
      names = "--state-directory",
      paramLabel = "DIRECTORY",
      description =
          "The viewer's identity and cache; one for each running viewer. Default:"
              + " ~/.cache/sowatch/viewer.")
  Path stateDirectory = Path.of(System.getProperty("user.home"), ".cache", "sowatch", "viewer");

  @Option(names = "--port", description = "The port of the URL. Default: any free one.")
  int port;

  @Option(
      names = "--allow-origin",
      paramLabel = "ORIGIN",
      description =
          "Let web pages from ORIGIN, such as https://example.com, read the title; * for any."
              + " Repeatable. Default: none, since any page that you visit could read it.")
  List<String> allowedOrigins = new ArrayList<>();

  @Option(
      names = "--local-address",
      paramLabel = "ADDRESS",
      description = "Send from, and serve peers on, only this address. Default: all.")
  @Nullable InetAddress localAddress;

  @Option(
      names = "--upload-port",
      paramLabel = "PORT",
      description = "The UDP and TCP port for peers. Default: any free one.")
  int uploadPort;

  @Option(
      names = "--slots",
      paramLabel = "N",
      description =
          "Concurrent uploads of 8 Mbit/s each. PUT /uploads/off and /uploads/on at the URL's port"
              + " switch them while it runs. Default: ${DEFAULT-VALUE}.")
  int slotCount = ViewerBuilder.DEFAULT_SLOT_COUNT;

  @Option(
      names = "--sharing",
      paramLabel = "MODE",
      description =
          "full, download-only (from peers, without uploads) or off (no peers). Default: full.")
  String sharing = "full";

  @Option(
      names = "--upload-quota-mb",
      paramLabel = "N",
      description = "Stop uploading after N MB in this run. Default: no limit.")
  @Nullable Integer uploadQuotaMegabytes;

  @Option(
      names = "--cache-mb",
      paramLabel = "N",
      description = "The size of the cache. Default: ${DEFAULT-VALUE}.")
  int cacheMegabytes = (int) (ViewerBuilder.DEFAULT_CACHE_BYTES / 1_000_000);

  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Arguments.checkRange("--port", port, 0, 65_535);
    Arguments.checkRange("--slots", slotCount, 0, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("--cache-mb", cacheMegabytes, 1, Integer.MAX_VALUE);
    SharingMode sharingMode = parseSharingMode();
    if (uploadQuotaMegabytes != null) {
      Arguments.checkRange("--upload-quota-mb", uploadQuotaMegabytes, 0, Integer.MAX_VALUE);
    }
    var origins = new OriginPolicy(allowedOrigins);
    var preloader = new LibraryPreloader();
    HttpClient httpClient =
        HttpClient.newBuilder().sslContext(ClientTls.createContext(trust.getFile())).build();
    preloader.awaitLibraries();
    var account = new HttpAccountClient(accountUri, httpClient).setFirstTitle(titleName);
    login.createProvider().ifPresent(account::setLoginTokenProvider);
    ViewerBuilder builder =
        Viewer.createBuilder(account, stateDirectory)
            .setUploadPort(uploadPort)
            .setSlotCount(slotCount)
            .setSharingMode(sharingMode)
            .setCacheBytes(cacheMegabytes * 1_000_000L);
    if (uploadQuotaMegabytes != null) {
      builder.setUploadQuotaBytes(uploadQuotaMegabytes * 1_000_000L);
    }
    if (originTrustFile != null) {
      builder.setOriginSslContext(ClientTls.createContext(originTrustFile));
    }
    if (localAddress != null) {
      builder.setLocalAddress(localAddress);
    }
    Shutdown.runUntilSignal(
        CloseStack.createOrClose(resources -> {
          // This closes after the viewer, which then counts a piece that a player is waiting for.
          CloseStack lastSteps = resources.push(new CloseStack());
          Viewer viewer = resources.push(builder.start());
          OpenTitle title = viewer.openTitle(titleName);
          var gateway =
              new PlayerGateway(
                  title.getName(),
                  title.getManifestDigest(),
                  title.getFiles(),
                  viewer::setUploadsEnabled,
                  () -> viewer.collectDiagnostics().join(),
                  port,
                  origins);
          URI uri = resources.push(gateway).getUri();
          output.printResult(Map.of("url", uri), uri.toString());
          lastSteps.<AutoCloseable>push(() -> printStatistics(viewer.getStatistics()));
          return resources;
        }));
    return 0;
  }

  private SharingMode parseSharingMode() {
    return switch (sharing) {
      case "full" -> SharingMode.FULL;
      case "download-only" -> SharingMode.DOWNLOAD_ONLY;
      case "off" -> SharingMode.OFF;
      default ->
          throw new IllegalArgumentException(
              "--sharing is \"" + sharing + "\"; expected full, download-only or off");
    };
  }

  private void printStatistics(ViewerStatistics statistics) {
    output.printResult(
        statistics,
        String.format(
            Locale.ROOT,
            "%,d pieces (%,d late, %,d rejected): %.1f MB from peers, %.1f MB from servers, %.1f MB"
                + " uploaded.",
            statistics.pieceCount(),
            statistics.latePieceCount(),
            statistics.rejectedPieceCount(),
            statistics.peerBytes() / 1e6,
            statistics.serverBytes() / 1e6,
            statistics.uploads().byteCount() / 1e6));
  }
}
