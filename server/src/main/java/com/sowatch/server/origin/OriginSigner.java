package com.sowatch.server.origin;

import com.google.common.base.Splitter;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.storage.ReloadingSecret;
import java.io.IOException;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Applies the first {@link OriginSigning} that matches a URL. Thread-safe. */
public final class OriginSigner {
  /** A signature is dated this long before its expiry, and so in the past on any clock. */
  private static final Duration VALIDITY = Duration.ofHours(2);

  /** The parameters of an earlier S3 signature, of version 2 or 4. */
  private static final Pattern SIGNATURE_NAME_PATTERN =
      Pattern.compile("(?i)X-Amz-.*|AWSAccessKeyId|Expires|Signature");

  /** Signs the URLs of one origin's files. */
  private interface Signer {
    UnaryOperator<URI> prepareSigning(Instant expiry);
  }

  private final Map<OriginSigning, Signer> signers = new LinkedHashMap<>();

  public OriginSigner(List<OriginSigning> settings) throws IOException {
    for (OriginSigning signing : settings) {
      if (signing.s3CredentialsFile() != null) {
        var credentials =
            new ReloadingSecret<>(signing.s3CredentialsFile(), OriginSigner::parseCredentials);
        signers.put(
            signing,
            expiry -> {
              AwsCredentialsIdentity identity = credentials.readValue();
              return url -> presignUrl(url, identity, signing.s3Region(), expiry);
            });
      } else {
        var query =
            new ReloadingSecret<>(
                Objects.requireNonNull(signing.queryFile()), OriginSigner::parseQuery);
        signers.put(signing, _ -> url -> UrlQueries.mergeQuery(url, query.readValue()));
      }
    }
  }

  /** Returns whether a signature for the origin at {@code url} is valid for one file only. */
  public boolean signsEachFile(URI url) {
    return findSigning(url).filter(signing -> signing.s3CredentialsFile() != null).isPresent();
  }

  /**
   * Returns what signs the URLs of the files of the origin at {@code url}, or leaves them as they
   * are.
   */
  public UnaryOperator<URI> prepareSigning(URI url, Instant expiry) {
    return findSigning(url)
        .map(signers::get)
        .map(signer -> signer.prepareSigning(expiry))
        .orElse(UnaryOperator.identity());
  }

  private Optional<OriginSigning> findSigning(URI url) {
    return signers.keySet().stream().filter(signing -> signing.matchesUrl(url)).findFirst();
  }

  private static URI presignUrl(
      URI url, AwsCredentialsIdentity identity, String region, Instant expiry) {
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.GET)
            .protocol(url.getScheme())
            .host(Urls.parseHost(url))
            .port(Urls.parsePort(url))
            .encodedPath(SdkHttpUtils.urlEncodeIgnoreSlashes(url.getPath()));
    for (String parameter : UrlQueries.splitQuery(url.getRawQuery())) {
      String[] parts = parameter.split("=", 2);
      if (!SIGNATURE_NAME_PATTERN.matcher(parts[0]).matches()) {
        unsigned.appendRawQueryParameter(
            SdkHttpUtils.urlDecode(parts[0]),
            parts.length > 1 ? SdkHttpUtils.urlDecode(parts[1]) : "");
      }
    }
    SdkHttpRequest signed =
        AwsV4HttpSigner.create()
            .sign(request ->
                request
                    .identity(identity)
                    .request(unsigned.build())
                    .putProperty(AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                    .putProperty(
                        AwsV4FamilyHttpSigner.AUTH_LOCATION,
                        AwsV4FamilyHttpSigner.AuthLocation.QUERY_STRING)
                    .putProperty(AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4FamilyHttpSigner.NORMALIZE_PATH, false)
                    .putProperty(AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(AwsV4FamilyHttpSigner.EXPIRATION_DURATION, VALIDITY)
                    .putProperty(
                        HttpSigner.SIGNING_CLOCK,
                        Clock.fixed(expiry.minus(VALIDITY), ZoneOffset.UTC)))
            .request();
    return TitleOrigins.replaceQuery(url, signed.encodedQueryParameters().orElseThrow());
  }

  private static AwsCredentialsIdentity parseCredentials(String text) {
    List<String> parts = Splitter.on(':').limit(3).splitToList(text.strip());
    if (parts.size() < 2 || !parts.stream().allMatch(part -> part.matches("\\S+"))) {
      throw new IllegalArgumentException(
          "expected ACCESS_KEY_ID:SECRET_ACCESS_KEY[:SESSION_TOKEN]");
    }
    return parts.size() == 2
        ? AwsCredentialsIdentity.create(parts.get(0), parts.get(1))
        : AwsSessionCredentialsIdentity.create(parts.get(0), parts.get(1), parts.get(2));
  }

  private static String parseQuery(String text) {
    if (text.contains("#") || text.strip().matches("(?s)https?://.*")) {
      throw new IllegalArgumentException(
          "expected only a URL's query, such as token=abc, without #");
    }
    String query = TitleOrigins.parseUrl("?" + text.strip().replaceFirst("^\\?", "")).getRawQuery();
    Arguments.checkRange("the length of the query", query.length(), 1, 2_048);
    return query;
  }
}
