package com.sowatch.server.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sowatch.protocol.Track;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless a test says otherwise, v.mp4 plays for 60 s, and so each piece for 1 s. */
class SharedFileTest extends PackageFixture {
  @BeforeEach
  void writeMedia() throws IOException {
    writeFiles(60_000, "v.mp4");
  }

  /** Each period is MEDIA_START+SECONDS. */
  @ParameterizedTest
  @ValueSource(
      strings = {"0+2 2+28 30+30", "9000+2 9002+58", "0+2 30+30", "0+60 0+60", "30+2 0+60"})
  void periodsPlayIntervalsOfAnIndexedFile(String periods) throws IOException {
    var xml = new StringBuilder();
    for (String period : periods.split(" ", -1)) {
      String[] parts = period.split("\\+", -1);
      xml.append(
          formatPeriod(
              parts[1],
              "<SegmentBase timescale='1000' presentationTimeOffset='%s000'/>"
                  .formatted(parts[0])));
    }
    writeText("a.mpd", "<MPD>" + xml + "</MPD>");

    assertPieceDurationMs(1_000);
  }

  /** An MP4 index of two segments of 30 s, and the start of a WebM file of 60,000 ms. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "00000008667479700000003873696478 00000000 00000001 000003e8 0000000000000000 00000002"
            + " 000075300000753090000000 000075300000753090000000",
        "1a45dfa380 18538067ff ec8100 1549a9668e 2ad7b1830f4240 448984476a6000"
      })
  void periodOmitsTheStartAndEndOfAnIndexedFile(String hex) throws IOException {
    byte[] start = HexFormat.of().parseHex(hex.replace(" ", ""));
    Files.write(root.resolve("v.mp4"), Arrays.copyOf(start, 60_000));
    String base = "<SegmentBase presentationTimeOffset='20'/>";
    writeText("a.mpd", "<MPD>" + formatPeriod("6", base) + "</MPD>");

    assertPieceDurationMs(1_000);
  }

  @Test
  void periodsListByteRangesOfAFile() throws IOException {
    String list = "<SegmentList><SegmentURL mediaRange='%s'/></SegmentList>";
    writeText(
        "a.mpd",
        "<MPD>"
            + formatPeriod("1", list.formatted("0-1999"))
            + formatPeriod("59", list.formatted("2000-"))
            + "</MPD>");

    assertPieceDurationMs(1_000);
  }

  /** Playlists are separated by semicolons, and each segment is SECONDS:LENGTH@OFFSET. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          the same ranges | 30:30000@0 30:30000@30000; 30:30000@0 30:30000@30000 | 1000
          a preview first | 2:2000@0; 30:30000@0 30:30000@30000 | 1000
          consecutive parts | 2:2000@0; 58:58000@2000 | 1000
          an unused remainder | 6:6000@0 | 1000
          a loop | 60:60000@0 60:60000@0 60:60000@0 | 1000
          I-frames | 30:30000@0 30:30000@30000; 30:100@0 30:100@30000 | 1000
          interleaved audio | 30:27000@0 30:27000@30000; 30:3000@27000 30:3000@57000 | 1000
          concatenated renditions | 10:10000@0; 10:50000@10000 | 200
          """)
  void playlistsNameByteRangesOfAFile(String description, String playlists, int expectedMs)
      throws IOException {
    var master = new StringBuilder("#EXTM3U\n");
    int playlistCount = 0;
    for (String segments : playlists.split("; ", -1)) {
      String path = playlistCount++ + ".m3u8";
      writePlaylist(
          path,
          segments.replaceAll("(\\d+):(\\S+) ?", "#EXTINF:$1,\n#EXT-X-BYTERANGE:$2\nv.mp4\n"));
      master.append("#EXT-X-STREAM-INF:BANDWIDTH=1\n").append(path).append('\n');
    }
    writeText("master.m3u8", master.toString());

    assertThat(publishDirectory().tracks().getFirst().pieceDurationMs())
        .as(description)
        .isCloseTo(expectedMs, withinPercentage(6));
  }

  @Test
  void secondFormatsRoundingDoesNotChangeTheManifest() throws IOException {
    writePlaylist("v.m3u8", "#EXTINF:60,\nv.mp4");
    writeText("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n");
    writeText("a.mpd", "<MPD>" + formatPeriod("61", "") + "</MPD>");

    assertPieceDurationMs(1_000);
  }

  private void assertPieceDurationMs(int expectedMs) throws IOException {
    assertThat(publishDirectory().tracks()).containsExactly(new Track(0, 60, expectedMs));
  }

  private static String formatPeriod(String seconds, String addressing) {
    return """
    <Period duration='PT%sS'><AdaptationSet><Representation>
    <BaseURL>v.mp4</BaseURL>%s</Representation></AdaptationSet></Period>
    """
        .formatted(seconds, addressing);
  }
}
