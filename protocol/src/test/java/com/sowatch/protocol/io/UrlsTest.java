package com.sowatch.protocol.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UrlsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          redirect to 'https://a.example/s3cret?b=c'.   | redirect to 'https://a.example'.
          http://user:s3cret@a.example:81/x#y: refused  | http://a.example:81: refused
          http://user:s3cr@t@[::1]:81 and http://b?c@d | http://[::1]:81 and http://b
          https://a.example/x@s3cret/y                  | https://a.example
          expected https://HOST:PORT, or http://        | expected https://HOST:PORT, or http://
          """)
  void redactionKeepsOnlyOrigins(String message, String expected) {
    assertThat(Urls.redactUrls(message)).isEqualTo(expected);
  }
}
