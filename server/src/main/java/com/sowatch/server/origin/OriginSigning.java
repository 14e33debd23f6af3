package com.sowatch.server.origin;

import com.sowatch.configuration.Default;
import com.sowatch.protocol.io.Urls;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How the URLs of some origins are signed. A signature replaces the published parameters of the
 * same names, and keeps the others.
 *
 * @param urlPrefix the URLs that it applies to begin with it
 * @param s3CredentialsFile has {@code ACCESS_KEY_ID:SECRET_ACCESS_KEY[:SESSION_TOKEN]}, which
 *     presigns each file's URL
 * @param queryFile has one query that is valid for all of those URLs, such as a CDN's token. Both
 *     files are read again when they change
 */
public record OriginSigning(
    URI urlPrefix,
    @Nullable Path s3CredentialsFile,
    @Default("us-east-1") String s3Region,
    @Nullable Path queryFile) {
  public OriginSigning {
    if (!String.valueOf(urlPrefix.getScheme()).matches("https?")
        || Urls.parseHost(urlPrefix).isEmpty()
        || urlPrefix.getRawQuery() != null
        || urlPrefix.getRawPath().endsWith("*")) {
      throw new IllegalArgumentException(
          "url_prefix must be http(s)://HOST[:PORT][/PATH], without a query or a final *");
    }
    if ((s3CredentialsFile == null) == (queryFile == null)) {
      throw new IllegalArgumentException("expected either s3_credentials_file or query_file");
    }
  }

  /** The host must be equal, or a signature could go to one whose name only begins like it. */
  boolean matchesUrl(URI url) {
    return Urls.hasEqualOrigin(url, urlPrefix)
        && url.normalize().getPath().startsWith(urlPrefix.getPath());
  }
}
