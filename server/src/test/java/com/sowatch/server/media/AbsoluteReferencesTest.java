package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbsoluteReferencesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.m3u8     | https://cdn.example.com/film/v/1.ts                 | ./v/1.ts
          v/a.m3u8   | //CDN.example.com/film/v/1.ts                       | ../v/1.ts
          v/w/a.m3u8 | #EXT-X-MAP:URI="/film/init.mp4"                     | #EXT-X-MAP:URI="../../init.mp4"
          a.m3u8     | #EXT-X-MEDIA:TYPE=AUDIO,URI="/film/b.m3u8"          | #EXT-X-MEDIA:TYPE=AUDIO,URI="./b.m3u8"
          a.mpd      | <BaseURL>https://cdn.example.com/film/</BaseURL>    | <BaseURL>./</BaseURL>
          a.mpd      | <SegmentTemplate media="/film/$Number$.m4s"/>       | <SegmentTemplate media="./$Number$.m4s"/>
          a.m3u8     | #EXT-X-KEY:URI="https://cdn.example.com/film/key"   |
          a.m3u8     | https://cdn.example.com/films/1.ts                  |
          a.m3u8     | https://cdn.example.com.other.test/film/1.ts        |
          a.m3u8     | v/film/1.ts                                         |
          """)
  void changesOnlyMediaReferencesIntoTheDirectory(String path, String line, String expected) {
    URI url = URI.create("https://cdn.example.com/film/master.m3u8?token=1");

    byte[] result = AbsoluteReferences.makeRelative(("#\n" + line).getBytes(UTF_8), path, url);

    assertThat(new String(result, UTF_8))
        .isEqualTo("#\n" + Objects.requireNonNullElse(expected, line));
  }
}
