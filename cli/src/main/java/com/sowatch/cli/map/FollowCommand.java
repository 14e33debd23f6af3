package com.sowatch.cli.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.Subscription;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts or ends a subscription. */
@Command(
    name = "follow",
    description = "Have the trackers follow an ALTO server, by update stream or else by polling.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class FollowCommand extends MapSubcommand {
  @Parameters(arity = "0..1", paramLabel = "DIRECTORY_URL", description = "The server's directory.")
  @Nullable URI directoryUrl;

  @Option(names = "--stop", description = "Stop following. The current maps stay in force.")
  boolean isStop;

  @Option(
      names = "--isp",
      paramLabel = "ISP",
      description = "Follow the server as this ISP's feed.")
  @Nullable String ispName;

  @Option(
      names = "--poll-seconds",
      paramLabel = "SECONDS",
      description = "Interval for a server without an update stream. Default: 60.")
  int pollIntervalSeconds = 60;

  @Option(
      names = "--upstream-credential-file",
      paramLabel = "FILE",
      description = "A bearer token for the server. The trackers store it.")
  @Nullable Path upstreamCredentialFile;

  @Option(
      names = "--upstream-trust-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for the server. Default: the JDK's.")
  @Nullable Path upstreamTrustFile;

  @Mixin AdminOptions admin;

  @Override
  List<String> runCommand() throws IOException {
    checkArgument(isStop == (directoryUrl == null), "give either DIRECTORY_URL or --stop");
    Subscription subscription =
        directoryUrl == null
            ? null
            : new Subscription(
                UUID.randomUUID().toString(),
                directoryUrl,
                pollIntervalSeconds,
                readText(upstreamCredentialFile),
                readText(upstreamTrustFile));
    try (AdminClient client = admin.createClient()) {
      new MapClient(client).setSubscription(ispName, subscription);
    }
    String source = ispName == null ? "the operator's maps" : "the feed of " + ispName;
    String server = isStop ? "no server" : String.valueOf(directoryUrl);
    return List.of("following " + server + " for " + source + "; see 'sowatch map show'");
  }

  private static @Nullable String readText(@Nullable Path file) throws IOException {
    return file == null ? null : Files.readString(file).strip();
  }
}
