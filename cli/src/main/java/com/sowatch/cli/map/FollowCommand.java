package com.sowatch.cli.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.UnusedOptions;
import com.sowatch.protocol.io.Urls;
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

  @Option(
      names = "--upstream-username",
      paramLabel = "NAME",
      description = "For Digest or Basic authentication.")
  @Nullable String username;

  @Option(
      names = "--upstream-password-file",
      paramLabel = "FILE",
      description = "That user's password. The trackers store it.")
  @Nullable Path passwordFile;

  @Option(
      names = "--upstream-certificate-file",
      paramLabel = "FILE",
      description = "PEM certificates for TLS client authentication.")
  @Nullable Path certificateFile;

  @Option(
      names = "--upstream-key-file",
      paramLabel = "FILE",
      description = "Their unencrypted PEM key. The trackers store it.")
  @Nullable Path keyFile;

  @Mixin AdminOptions admin;

  @Override
  List<String> runCommand() throws IOException {
    checkArgument(isStop == (directoryUrl == null), "give either DIRECTORY_URL or --stop");
    if (isStop) {
      UnusedOptions.refuseOptions(
          spec,
          "with --stop",
          "--poll-seconds",
          "--upstream-credential-file",
          "--upstream-trust-file",
          "--upstream-username",
          "--upstream-password-file",
          "--upstream-certificate-file",
          "--upstream-key-file");
    }
    Subscription subscription = directoryUrl == null ? null : createSubscription(directoryUrl);
    try (AdminClient client = admin.createClient()) {
      new MapClient(client).setSubscription(ispName, subscription);
    }
    String source = ispName == null ? "the operator's maps" : "the feed of " + ispName;
    String server = directoryUrl == null ? "no server" : Urls.formatOrigin(directoryUrl);
    return List.of("following " + server + " for " + source + "; see 'sowatch map show'");
  }

  private Subscription createSubscription(URI url) throws IOException {
    checkArgument(
        (username == null) == (passwordFile == null),
        "give --upstream-username and --upstream-password-file together");
    checkArgument(
        (certificateFile == null) == (keyFile == null),
        "give --upstream-certificate-file and --upstream-key-file together");
    return new Subscription(
        UUID.randomUUID().toString(),
        url,
        pollIntervalSeconds,
        upstreamCredentialFile == null ? null : readText(upstreamCredentialFile),
        username == null || passwordFile == null
            ? null
            : new Subscription.Login(username, readText(passwordFile)),
        upstreamTrustFile == null ? null : readText(upstreamTrustFile),
        certificateFile == null || keyFile == null
            ? null
            : new Subscription.ClientCertificate(readText(certificateFile), readText(keyFile)));
  }

  private static String readText(Path file) throws IOException {
    return CharMatcher.is('\ufeff').trimLeadingFrom(Files.readString(file)).strip();
  }
}
