package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnavailableOriginLimiterTest {
  private final UnavailableOriginLimiter limiter = new UnavailableOriginLimiter();
  private final List<String> copiedUrls = new ArrayList<>();

  @Test
  void unavailableHostGetsOneCopyAtATimeUntilOneSucceeds() throws Exception {
    TitleOrigins failed = createOrigins("https://failed.example/1");
    var failure =
        new OriginException(OriginException.Fault.UNAVAILABLE, failed.urls().getFirst(), "");
    assertThatIOException()
        .isThrownBy(() ->
            limiter.runCopy(
                failed,
                () -> {
                  throw failure;
                }));

    limiter.runCopy(
        failed,
        () -> {
          assertThatIOException().isThrownBy(() -> copyTitle("https://failed.example/2"));
          copyTitle("https://healthy.example/3");
        });
    limiter.runCopy(failed, () -> copyTitle("https://failed.example/4"));

    assertThat(copiedUrls).containsExactly("https://healthy.example/3", "https://failed.example/4");
  }

  private void copyTitle(String url) throws IOException, InterruptedException {
    limiter.runCopy(createOrigins(url), () -> copiedUrls.add(url));
  }

  private static TitleOrigins createOrigins(String url) {
    return new TitleOrigins(List.of(URI.create(url)), List.of());
  }
}
