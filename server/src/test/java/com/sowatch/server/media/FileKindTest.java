package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.server.origin.OriginReader.Sample;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileKindTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MEDIA     | <!doctype html><title>Sign in</title>                       | an HTML page
          MEDIA     | <h1>Not found</h1>                                          | an XML document
          MEDIA     | <?xml version="1.0"?><Error><Code>Denied</Code></Error>     | an XML document
          MEDIA     | {"error": "expired"}                                        | a JSON document
          MEDIA     | Zugriff f\u00fcr Sie verweigert                             | text
          MEDIA     | WEBVTT                                                      |
          MEDIA     | 1 00:00:01,000 --> 00:00:02,000 Hello                       |
          MEDIA     | <?xml version="1.0"?><!-- a --><tt><head><body>             |
          KEY       | {"error":"nope"}                                            | a JSON document
          KEY       | Forbidden                                                   | text
          KEY       | Your session has expired                                    | text
          KEY       | 0123456789abcdef                                            |
          KEY       | 00112233445566778899aabbccddeeff                            |
          AUXILIARY | {"ASSETS": []}                                              |
          AUXILIARY | <html><body>Sign in                                         | an HTML page
          """)
  void errorBodyIsToldFromTextThatPlayersExpect(FileKind kind, String text, String expected) {
    assertThat(findMismatch(kind, text.getBytes(UTF_8))).isEqualTo(Optional.ofNullable(expected));
  }

  @Test
  void keysAndEncryptedSegmentsAreAccepted() {
    var random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      byte[] bytes = new byte[16 << index % 7];
      random.nextBytes(bytes);
      assertThat(findMismatch(FileKind.MEDIA, bytes)).isEmpty();
      assertThat(findMismatch(FileKind.KEY, bytes)).isEmpty();
    }
  }

  private static Optional<String> findMismatch(FileKind kind, byte[] bytes) {
    return kind.findMismatch(new Sample(URI.create("/"), bytes.length, ByteBuffer.wrap(bytes)));
  }
}
