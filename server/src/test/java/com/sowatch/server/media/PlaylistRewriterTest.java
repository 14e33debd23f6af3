package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaylistRewriterTest {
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
  void changesOnlyMediaReferencesIntoTheDirectory(String path, String line, String expected)
      throws IOException {
    URI url = URI.create("https://cdn.example.com/film/master.m3u8?token=1");
    String start = path.endsWith(".mpd") ? "<!---->\n" : "#\n";
    var rewriter = new PlaylistRewriter();

    byte[] result =
        rewriter.replacePlaceholders(
            rewriter.insertPlaceholders((start + line).getBytes(UTF_8), path, List.of(url)), path);

    assertThat(new String(result, UTF_8))
        .isEqualTo(start + Objects.requireNonNullElse(expected, line));
  }

  @Test
  void nestedBaseUrlsAreMergedSoThatFfmpegResolvesThemAlike() throws IOException {
    String mpd = "<MPD><BaseURL>a/</BaseURL><Period><BaseURL>../</BaseURL></Period><Period/></MPD>";

    assertThat(BaseUrlMerger.mergeBaseUrls(mpd.getBytes(UTF_8)))
        .asString(UTF_8)
        .endsWith(
            "<MPD><Period><BaseURL>a/../</BaseURL></Period><Period><BaseURL>a/</BaseURL></Period></MPD>");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.m3u8 | 1.ts?t=it's                                      | 1.ts
          a.m3u8 | #EXT-X-MAP:URI="i.mp4?t=1",BYTERANGE="1@0"       | #EXT-X-MAP:URI="i.mp4",BYTERANGE="1@0"
          a.m3u8 | #EXT-X-KEY:URI="https://keys.test/k?id=1"        |
          a.m3u8 | #EXT-X-KEY:URI="{$keys}/k?id=1"                  |
          a.m3u8 | #EXTINF:4,Why?                                   |
          a.mpd  | <S media='$Number$.m4s?t=1&amp;u=2' id="?"/>     | <S media='$Number$.m4s' id="?"/>
          a.mpd  | <BaseURL>v.mp4?t=1</BaseURL><Title>Why?</Title>  | <BaseURL>v.mp4</BaseURL><Title>Why?</Title>
          """)
  void removesOnlyTheQueriesOfTheTitlesFiles(String path, String line, String expected) {
    assertThat(PlaylistRewriter.removeQueries(("#\r\n" + line + "\r\n").getBytes(UTF_8), path))
        .asString(UTF_8)
        .isEqualTo("#\r\n" + Objects.requireNonNullElse(expected, line) + "\r\n");
  }
}
