package com.sowatch.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.protocol.content.TitleOrigins;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OriginSignerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "https://cdn.test/s\u00e9ries/, https://cdn.test/s\u00e9ries/a.mp4, true",
    "https://cdn.test/s%c3%a9ries/, https://cdn.test/s%C3%A9ries/a.mp4, true",
    "https://cdn.test:443/, https://cdn.test/a.mp4, true",
    "http://cdn.test, http://CDN.test:80/a.mp4, true",
    "https://cdn.test/, https://cdn.test:80/a.mp4, false",
    "https://cdn.test/, http://cdn.test/a.mp4, false",
    "https://cdn.test, https://cdn.test.other.test/a.mp4, false",
    "https://cdn.test/films/, https://cdn.test/films/../a.mp4, false"
  })
  void prefixMatchesEquivalentUrlsOnly(String prefix, String urlText, boolean isSigned)
      throws IOException {
    URI url = TitleOrigins.parseUrl(urlText);

    URI signed = createSigner(prefix, "token=a").prepareSigning(url, Instant.EPOCH).apply(url);

    assertThat(signed.getQuery()).isEqualTo(isSigned ? "token=a" : null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://cdn.test/films/*", "https://cdn.test/?token=a"})
  void prefixWithAWildcardOrAQueryIsRefused(String prefix) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createSigner(prefix, "token=a"))
        .withMessageContaining("url_prefix");
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://cdn.test/a.mp4?token=a\n", "token=a#b"})
  void queryFileWithMoreThanAQueryIsRefused(String content) {
    assertThatIOException()
        .isThrownBy(() -> createSigner("https://cdn.test/", content))
        .withMessageContaining("expected only a URL's query");
  }

  @Test
  void tokenReplacesOnlyThePublishedParametersOfItsNames() throws IOException {
    URI url = URI.create("https://cdn.test/film?token=old&language=de");

    assertThat(
            createSigner("https://cdn.test/", "token=a")
                .prepareSigning(url, Instant.EPOCH)
                .apply(url))
        .hasQuery("language=de&token=a");
  }

  @Test
  void s3SignatureCoversThePublishedParametersAndReplacesAnEarlierOne() throws IOException {
    Path file = Files.writeString(directory.resolve("credentials"), "id:secret");
    URI url = URI.create("https://s3.test/film?versionId=a%2Bb&X-Amz-Signature=old");
    var signer = new OriginSigner(List.of(new OriginSigning(url.resolve("/"), file, "r", null)));

    assertThat(signer.prepareSigning(url, Instant.now()).apply(url).getRawQuery())
        .contains("versionId=a%2Bb")
        .containsOnlyOnce("X-Amz-Signature=")
        .doesNotContain("=old");
  }

  private OriginSigner createSigner(String prefix, String query) throws IOException {
    Path file = Files.writeString(directory.resolve("token"), query);
    return new OriginSigner(List.of(new OriginSigning(URI.create(prefix), null, "unused", file)));
  }
}
