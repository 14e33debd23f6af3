package com.sowatch.server.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Track;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** References that name no file of the directory by its exact name. */
class ReferenceTest extends PackageFixture {
  private static final String PERIOD =
      "<Period"
          + " duration='PT10S'><AdaptationSet><Representation><BaseURL>v.mp4</BaseURL></Representation></AdaptationSet></Period>";

  @ParameterizedTest
  @CsvSource({
    "\u00e9/\u00fc.ts, e\u0301/u\u0308.ts",
    "e\u0301/u\u0308.ts, \u00e9/\u00fc.ts",
    "\ud55c.ts, \u1112\u1161\u11ab.ts"
  })
  void referenceFindsACanonicallyEquivalentFile(String reference, String fileName)
      throws IOException {
    writePlaylist("a.m3u8", "#EXTINF:4,\n" + reference);
    writeFiles(5_000, fileName);

    TitleSource source = TitleSource.readPath(root, PIECE_BYTES);

    assertThat(listPathsInPieces(source.index())).containsExactly(reference);
    assertThat(source.extents().getFirst().file()).isEqualTo(root.resolve(fileName).toRealPath());
  }

  @Test
  void equivalentFilesStayApart() throws IOException {
    writeFiles(5_000, "\u212b.ts", "A\u030a.ts");
    writePlaylist("a.m3u8", "#EXTINF:4,\n\u212b.ts\n#EXTINF:4,\nA\u030a.ts");
    assertThat(listPathsInPieces(publishDirectory())).hasSize(2);

    writePlaylist("a.m3u8", "#EXTINF:4,\n\u00c5.ts");
    assertThatThrownBy(this::publishDirectory).hasMessageContaining("matches several files");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/k?id=1,2\"",
        "#EXT-X-KEY:METHOD=AES-128,URI=\"//keys.invalid/k\"",
        "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"app-key://1\"",
        "#EXT-X-DATERANGE:ID=\"a\",X-ASSET-URI=\"https://ads.invalid/a.m3u8\"",
        "#EXT-X-DATERANGE:ID=\"a\",X-ASSET-LIST=\"https://ads.invalid/list\"",
        "#EXT-X-DATERANGE:ID=\"a\",X-ASSET-LIST=\"list.json\"",
        "#EXT-X-SESSION-KEY:METHOD=AES-128,URI=\"https://keys.invalid/k\"",
        "#EXT-X-SESSION-DATA:DATA-ID=\"a\",URI=\"https://data.invalid/a.json\"",
        "#EXT-X-CONTENT-STEERING:SERVER-URI=\"https://steering.invalid/s\""
      })
  void playlistKeepsTheUrlOfAService(String tag) throws IOException {
    boolean isInMaster = tag.contains("SESSION") || tag.contains("STEERING");
    writeText(
        "master.m3u8",
        "#EXTM3U\n%s\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n".formatted(isInMaster ? tag : ""));
    writePlaylist("v.m3u8", (isInMaster ? "" : tag) + "\n#EXTINF:4,\nv.ts");
    writeText("list.json", "{\"ASSETS\": [{\"URI\": \"https://ads.invalid/a.m3u8\"}]}");
    writeFiles(5_000, "v.ts");

    assertThat(listPathsInPieces(publishDirectory())).containsExactly("v.ts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<ContentSteering>https://steering.invalid/s</ContentSteering>",
        "<Period x:href='https://ads.invalid/period'/>",
        "<Period"
            + " x:href='urn:mpeg:dash:resolve-to-zero:2013'><AdaptationSet><Representation><BaseURL>absent.mp4</BaseURL></Representation></AdaptationSet></Period>",
        "<Period duration='PT1S'><AdaptationSet"
            + " x:href='urn:mpeg:dash:resolve-to-zero:2013'/></Period>",
        "<Period duration='PT1S'><EventStream x:href='https://ads.invalid/events'/></Period>"
      })
  void mpdKeepsTheUrlOfAService(String element) throws IOException {
    writeLinkingMpd(element);

    assertThat(listPathsInPieces(publishDirectory())).containsExactly("v.mp4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<Period x:href='period.xml'/>",
        "<Period duration='PT1S'><AdaptationSet x:href='https://media.invalid/a'/></Period>"
      })
  void mpdCannotLinkToMediaThatItDoesNotList(String element) throws IOException {
    writeLinkingMpd(element);

    assertThatThrownBy(this::publishDirectory).hasMessageContaining("outside the published");
  }

  @ParameterizedTest
  @ValueSource(strings = {"duration='2.5'", "duration='25.0' timescale='10.0'"})
  void templateDurationMayHaveDecimals(String timing) throws IOException {
    writeMpd("<SegmentTemplate media='$Number$.jpg' " + timing + "/>");
    writeFiles(1_000, "1.jpg", "2.jpg", "3.jpg", "4.jpg");

    assertThat(publishDirectory().tracks()).containsExactly(new Track(0, 4, 2_500));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost+found", "$RECYCLE.BIN", "System Volume Information", "@eaDir"})
  void systemDirectoriesHoldNoEntryPlaylist(String name) throws IOException {
    writePlaylist(name + "/old.m3u8", "#EXTINF:4,\nv.ts");
    writePlaylist("film/a.m3u8", "#EXTINF:4,\nv.ts");
    writeFiles(5_000, "film/v.ts");

    assertThat(listPathsInPieces(publishDirectory())).containsExactly("film/v.ts");
  }

  private void writeLinkingMpd(String element) throws IOException {
    writeText(
        "a.mpd", "<MPD xmlns:x='http://www.w3.org/1999/xlink'>" + element + PERIOD + "</MPD>");
    writeFiles(5_000, "v.mp4");
  }
}
