package com.sowatch.cli.media;

import com.sowatch.admin.AdminClient;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.origin.OriginSigner;
import com.sowatch.server.origin.OriginSigning;
import com.sowatch.server.publishing.OriginPublisher;
import com.sowatch.source.origin.OriginClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code publish} for a title that stays on its origins. */
final class OriginOptions {
  @Option(
      names = "--mirror",
      paramLabel = "URL",
      description =
          "The same title on another origin, which viewers use if earlier ones fail. Repeatable.")
  List<String> mirrorUrls = new ArrayList<>();

  @Option(
      names = "--allow-host",
      paramLabel = "HOST[:PORT]",
      description =
          "Follow redirects to HOST, which may be *.DOMAIN. An IP address also lets a public name"
              + " have that private address. Repeatable.")
  List<String> allowedHosts = new ArrayList<>();

  @Option(
      names = "--private-query",
      description = "Use the URLs' queries only to publish. By default, viewers get them.")
  boolean isQueryPrivate;

  @Option(
      names = "--s3-credentials-file",
      paramLabel = "FILE",
      description =
          "Presign the requests to the URLs that have no query, with the"
              + " ACCESS_KEY_ID:SECRET_ACCESS_KEY in FILE. It is not stored.")
  @Nullable Path s3CredentialsFile;

  @Option(names = "--s3-region", paramLabel = "REGION", description = "Default: us-east-1.")
  @Nullable String s3Region;

  @Option(
      names = "--origin-trust-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for origins. Default: the JDK's.")
  @Nullable Path trustFile;

  static boolean isUrl(String text) {
    return text.matches("(?is)[a-z][a-z0-9+.-]+://.*");
  }

  void checkUnused() {
    if (!mirrorUrls.isEmpty()
        || !allowedHosts.isEmpty()
        || isQueryPrivate
        || s3CredentialsFile != null
        || s3Region != null
        || trustFile != null) {
      throw new IllegalArgumentException(
          "--mirror, --allow-host, --private-query, --s3-credentials-file, --s3-region and"
              + " --origin-trust-file apply only to a URL");
    }
  }

  TitleOrigins parseOrigins(String url) {
    return new TitleOrigins(
        Stream.concat(Stream.of(url), mirrorUrls.stream()).map(TitleOrigins::parseUrl).toList(),
        allowedHosts);
  }

  /** Returns what the catalogue may store of {@code origins}. */
  TitleOrigins removePrivateQueries(TitleOrigins origins) {
    return origins.mapUrls(
        url -> TitleOrigins.replaceQuery(url, isQueryPrivate ? null : url.getRawQuery()));
  }

  OriginPublisher createPublisher(AdminClient admin, TitleOrigins origins) throws IOException {
    if (s3Region != null && s3CredentialsFile == null) {
      throw new IllegalArgumentException("--s3-region applies only with --s3-credentials-file");
    }
    List<OriginSigning> signing =
        s3CredentialsFile == null
            ? List.of()
            : origins.urls().stream()
                .filter(url -> url.getRawQuery() == null)
                .map(url ->
                    new OriginSigning(
                        url.resolve("/"),
                        s3CredentialsFile,
                        Objects.requireNonNullElse(s3Region, "us-east-1"),
                        null))
                .toList();
    return new OriginPublisher(
        admin, origins, new OriginSigner(signing), OriginClient.Settings.fromTrustFile(trustFile));
  }
}
