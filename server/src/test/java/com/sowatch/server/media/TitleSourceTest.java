package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sowatch.protocol.Track;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TitleSourceTest extends PackageFixture {
  @Test
  void masterPlaylistOverTheSegmentsOfAnMpdIsPublishedFromAnyDirectory() throws IOException {
    writeSecondFormat("../1.m4s");

    assertThat(publishDirectory().files())
        .extracting(FileIndex.Entry::path)
        .startsWith("a.mpd")
        .contains("apple/master.m3u8");
  }

  @Test
  @ExpectedFailure("second-format")
  void masterPlaylistWithItsOwnSegmentsIsPublishedFromAnyDirectory() throws IOException {
    writeSecondFormat("v.ts");

    assertThat(listPathsInPieces(publishDirectory())).contains("apple/v.ts");
  }

  private void writeSecondFormat(String segmentReference) throws IOException {
    writeMpd("<SegmentTemplate media=\"$Number$.m4s\" duration=\"10\"/>");
    writeText("apple/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nvideo.m3u8\n");
    writePlaylist("apple/video.m3u8", "#EXTINF:10,\n" + segmentReference);
    writeFiles(5_000, "1.m4s", "apple/v.ts");
  }

  @Test
  void playlistsMayHaveOtherExtensions() throws IOException {
    writeText(
        "master.m3u",
        """
        #EXTM3U
        #EXT-X-STREAM-INF:BANDWIDTH=1000
        video.m3u
        #EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=100,URI="frames"
        """);
    writePlaylist("video.m3u", "#EXTINF:4,\nv.ts");
    writePlaylist("frames", "#EXT-X-I-FRAMES-ONLY\n#EXTINF:4,\nf.ts");
    writeFiles(5_000, "v.ts", "f.ts");

    assertThat(listPathsInPieces(publishDirectory())).contains("v.ts", "f.ts");
    assertThat(
            listPathsInPieces(
                TitleSource.readPath(root.resolve("master.m3u"), PIECE_BYTES).index()))
        .contains("v.ts", "f.ts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hls/"})
  void playlistsWithoutAMasterDoNotChangeADashTitle(String prefix) throws IOException {
    writeMpd("<SegmentTemplate media=\"$Number$.m4s\" duration=\"10\"/>");
    writePlaylist(prefix + "low.m3u8", "#EXTINF:4,\nv.ts");
    writePlaylist(prefix + "high.m3u8", "#EXTINF:4,\nv.ts");
    writeText("desktop.m3u", "/home/films/other.mp4");
    writeFiles(5_000, "1.m4s", prefix + "v.ts");

    assertThat(publishDirectory().files())
        .extracting(FileIndex.Entry::path)
        .containsExactly("a.mpd", "1.m4s");
  }

  @Test
  void masterPlaylistBelowAnMpdIsPublished() throws IOException {
    writeMpd("<SegmentTemplate media=\"$Number$.m4s\" duration=\"10\"/>");
    writeText("hls/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nvideo.m3u8\n");
    writePlaylist("hls/video.m3u8", "#EXTINF:10,\nv.ts");
    writeFiles(5_000, "1.m4s", "hls/v.ts");

    assertThat(listPathsInPieces(publishDirectory())).contains("1.m4s", "hls/v.ts");
  }

  @ParameterizedTest
  @CsvSource({"dash, true", "old, false", "old/dash, false"})
  void mpdBelowAMasterPlaylistIsPublishedFromItsFormatsDirectory(String name, boolean isPublished)
      throws IOException {
    writeMpd("<BaseURL>v.mp4</BaseURL>");
    writeText("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nvideo.m3u8\n");
    writePlaylist("video.m3u8", "#EXTINF:10,\nv.ts");
    writeFiles(5_000, "v.ts", name + "/v.mp4");
    Files.move(root.resolve("a.mpd"), root.resolve(name + "/a.mpd"));

    FileIndex index = publishDirectory();

    assertThat(index.files().getFirst().path()).isEqualTo("master.m3u8");
    assertThat(listPathsInPieces(index).contains(name + "/v.mp4")).isEqualTo(isPublished);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "video/"})
  void m3uMasterPlaylistPrecedesM3u8MediaPlaylists(String prefix) throws IOException {
    writeText(
        "master.m3u",
        """
        #EXTM3U
        #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",URI="audio/en/a.m3u8"
        #EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"
        %sv.m3u8
        """
            .formatted(prefix));
    Files.write(root.resolve("desktop.m3u"), new byte[] {'f', (byte) 0xE9, 'e'});
    writePlaylist(prefix + "v.m3u8", "#EXTINF:4,\nv.ts");
    writePlaylist("audio/en/a.m3u8", "#EXTINF:4,\na.ts");
    writeFiles(5_000, prefix + "v.ts", "audio/en/a.ts");

    assertThat(listPathsInPieces(publishDirectory())).contains(prefix + "v.ts", "audio/en/a.ts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hls/"})
  void m3uMasterPlaylistIsPublishedWithAnMpd(String prefix) throws IOException {
    writeMpd("<BaseURL>v.mp4</BaseURL>");
    writeText(prefix + "master.m3u", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u\n");
    writePlaylist(prefix + "v.m3u", "#EXTINF:10,\nv.ts");
    writeFiles(5_000, "v.mp4", prefix + "v.ts");

    assertThat(listPathsInPieces(publishDirectory())).contains("v.mp4", prefix + "v.ts");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "hls/"})
  void loneMediaPlaylistIsPublishedAfterAnMpd(String prefix) throws IOException {
    writeMpd("<BaseURL>v.mp4</BaseURL>");
    writePlaylist(prefix + "index.m3u8", "#EXTINF:10,\nv.ts");
    writeFiles(5_000, "v.mp4", prefix + "v.ts");

    FileIndex index = publishDirectory();

    assertThat(index.files().getFirst().path()).isEqualTo("a.mpd");
    assertThat(listPathsInPieces(index)).contains("v.mp4", prefix + "v.ts");
  }

  @Test
  void mpdBelowALoneMediaPlaylistIsPublishedFromItsFormatsDirectory() throws IOException {
    writeMpd("<BaseURL>v.mp4</BaseURL>");
    writePlaylist("index.m3u8", "#EXTINF:10,\nv.ts");
    writeFiles(5_000, "v.ts", "dash/v.mp4");
    Files.move(root.resolve("a.mpd"), root.resolve("dash/a.mpd"));

    FileIndex index = publishDirectory();

    assertThat(index.files().getFirst().path()).isEqualTo("index.m3u8");
    assertThat(listPathsInPieces(index)).contains("dash/v.mp4", "v.ts");
  }

  @Test
  void renditionsBecomeTracksWithTheirOwnPace() throws IOException {
    writeText(
        "master.m3u8",
        """
        #EXTM3U
        #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",URI="audio.m3u8"
        #EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="en",URI="text.m3u8"
        #EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="hi%20gh/frames.m3u8"
        #EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a",X-VENDOR=1
        hi gh/ü+.m3u8?token=1
        """);
    writePlaylist(
        "hi gh/ü+.m3u8",
        "#EXT-X-KEY:METHOD=AES-128,URI=\"../key\"\n#EXT-X-MAP:URI=\"init.mp4\"\n"
            + "#EXTINF:2,\n2.m4s\n#EXTINF:3,\n./10.m4s");
    writePlaylist("hi gh/frames.m3u8", "#EXTINF:5,\n#EXT-X-BYTERANGE:9@0\n2.m4s");
    writePlaylist(
        "audio.m3u8",
        "#EXT-X-MAP:URI=\"a.mp4\",BYTERANGE=\"100@0\"\n"
            + "#EXTINF:4,\n#EXT-X-BYTERANGE:800@100\na.mp4\n"
            + "#EXTINF:4,\n#EXT-X-BYTERANGE:800\na.mp4");
    writePlaylist("text.m3u8", "#EXTINF:5,\n1.vtt\n#EXT-X-GAP\n#EXTINF:5,\nmissing.vtt");
    writeFiles(16, "key", "hi gh/init.mp4", "1.vtt", "unnamed.keyinfo", "._master.m3u8");
    writeFiles(1_250, "hi gh/2.m4s", "hi gh/10.m4s");
    writeFiles(1_700, "a.mp4");

    FileIndex index = publishDirectory();

    assertThat(index.tracks()).containsExactly(new Track(0, 3, 2_000), new Track(3, 5, 5_000));
    assertThat(index.files().getFirst().path()).isEqualTo("master.m3u8");
    assertThat(listPathsInPieces(index))
        .containsExactly("hi gh/2.m4s", "hi gh/10.m4s", "a.mp4", "1.vtt");
    assertThat(index.files()).hasSize(11).noneMatch(file -> file.path().contains("unnamed"));
    assertThat(TitleSource.readPath(root, PIECE_BYTES).findBitsPerSecond()).hasValue(4_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <SegmentTemplate media="$RepresentationID$/$Number%02d$" duration="4" startNumber="9"/> | v/09 v/10 v/11
          <SegmentTemplate media="$Bandwidth$$$$Time$" timescale="2"><SegmentTimeline><S t="2" d="6" r="1"/><S d="8"/></SegmentTimeline></SegmentTemplate> | 77$2 77$8 77$14
          <SegmentTemplate media="$Number$"><SegmentTimeline><S d="5" r="-1"/></SegmentTimeline></SegmentTemplate> | 1 2
          <BaseURL>x/</BaseURL><SegmentList><SegmentURL media="b"/><SegmentURL media="../a"/></SegmentList> | x/b a
          <BaseURL>one.mp4</BaseURL> | one.mp4
          """)
  void mpdNamesItsSegmentsInPlaybackOrder(String addressing, String paths) throws IOException {
    writeMpd(addressing);
    String[] expected = paths.split(" ");
    writeFiles(6_000 / expected.length, expected);

    FileIndex index = publishDirectory();

    assertThat(listPathsInPieces(index)).containsExactly(expected);
    assertThat(index.tracks()).containsExactly(new Track(0, 6, 1_667));
  }

  @Test
  void segmentIndexOfASingleFileNeedsNoPiece() throws IOException {
    writeMpd(
        "<BaseURL>v.mp4</BaseURL>"
            + "<SegmentBase indexRange='50-79'><Initialization range='0-49'/></SegmentBase>");
    writeFiles(2_080, "v.mp4");

    assertThat(publishDirectory().files().getLast().head().remaining()).isEqualTo(80);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "../secret",
        "sub/../../secret",
        "%2e%2e/secret",
        "..%2Fsecret",
        "..\\secret",
        "ABSOLUTE",
        "file://ABSOLUTE",
        "//localhost/1.ts",
        "http://localhost/1.ts",
        "1.ts%00",
        "link",
        "linked/secret"
      })
  void playlistCannotNameAFileOutsideItsDirectory(String template) throws IOException {
    String reference = template.replace("ABSOLUTE", parent.resolve("secret").toString());
    Files.createSymbolicLink(root.resolve("link"), parent.resolve("secret"));
    Files.createSymbolicLink(root.resolve("linked"), parent);
    writeFiles(10, "1.ts");
    String causes = "(?s).*(outside the published|absolute path|backslash).*";

    for (String lines :
        List.of(
            "#EXTINF:1,\n%s",
            "#EXT-X-MAP:URI=\"%s\"\n#EXTINF:1,\n1.ts",
            "#EXT-X-KEY:METHOD=AES-128,URI=\"%s\"\n#EXT-X-KEY:METHOD=NONE\n#EXTINF:1,\n1.ts",
            "#EXT-X-STREAM-INF:BANDWIDTH=1\n%s")) {
      if (lines.startsWith("#EXT-X-KEY") && reference.contains("//localhost")) {
        continue; // A key server, which ReferenceTest covers.
      }
      writePlaylist("a.m3u8", lines.formatted(reference));
      assertThatThrownBy(this::publishDirectory).as(lines).hasMessageMatching(causes);
    }
    Files.delete(root.resolve("a.m3u8"));
    for (String addressing :
        List.of(
            "<BaseURL>%s</BaseURL>",
            "<BaseURL>1.ts</BaseURL><BaseURL>%s</BaseURL>",
            "<SegmentTemplate media='1.ts' initialization='%s'/>",
            "<SegmentList><SegmentURL media='%s'/></SegmentList>")) {
      writeMpd(addressing.formatted(reference));
      assertThatThrownBy(this::publishDirectory).as(addressing).hasMessageMatching(causes);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.m3u8 | #EXTM3U;#EXT-X-TARGETDURATION:1;#EXTINF:1,;1.ts | live or incomplete
          a.m3u8 | #EXTM3U;#EXT-X-TARGETDURATION:1;#EXTINF:1,;2.ts;#EXT-X-ENDLIST | does not exist
          a.m3u8 | #EXTM3U;#EXT-X-TARGETDURATION:1;#EXTINF:NaN,;1.ts;#EXT-X-ENDLIST | duration NaN
          a.m3u8 | #EXTM3U;#EXT-X-TARGETDURATION:1;#EXTINF:1,;#EXT-X-BYTERANGE:9@2;1.ts;#EXT-X-ENDLIST | ends at 11
          a.m3u8 | #EXTM3U;#EXT-X-STREAM-INF:BANDWIDTH=1;a.m3u8 | no media segment
          a.m3u8 | text | in 'a.m3u8'
          a.m3u8 | #EXTM3U;#EXT-X-PLAYLIST-TYPE:VOD;#EXT-X-TARGETDURATION:1;#EXTINF:1,;1.ts | live or incomplete
          a.m3u8 | #EXTM3U;#EXT-X-VERSION:3; | no variant
          a.m3u8 | #EXTM3U;#EXT-X-STREAM-INF:BANDWIDTH=1 | has no URI
          a.m3u8 | #EXTM3U;#EXTINF:long,;1.ts;#EXT-X-ENDLIST | #EXTINF has 'long'
          a.m3u8 | #EXTM3U;#EXTINF:1,;1.ts;#EXT-X-ENDLIST | targetDuration
          a.m3u8 | #EXTM3U;#EXT-X-STREAM-INF:BANDWIDTH=1;b.m3u8;#EXTINF:1,;1.ts | Unexpected URI
          a.m3u8 | #EXTM3U;#EXT-X-STREAM-INF:BANDWIDTH=1;b.m3u8;#EXT-X-MEDIA:TYPE=AUDIO,GRO | groupId
          a.mpd | <MPD type="dynamic"/> | live or incomplete
          a.mpd | <!DOCTYPE MPD [<!ENTITY e SYSTEM "../secret">]><MPD>&e</MPD> | DOCTYPE
          a.mpd | <MPD><Location>x</Location></MPD> | outside the published
          a.mpd | <MPD mediaPresentationDuration="9"><Period/></MPD> | expected a duration
          a.mpd | <MPD> | line 1
          a.txt | text | no .m3u8 or .mpd
          """)
  void badOutputGetsAClearError(String path, String text, String expected) throws IOException {
    writeText(path, text.replace(';', '\n'));
    writeFiles(10, "1.ts");

    assertThatThrownBy(this::publishDirectory)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#EXT-X-TARGETDURATION:4.0",
        "#EXT-X-VERSION: 3\n#EXT-X-MEDIA-SEQUENCE: 0",
        "#EXT-X-PLAYLIST-TYPE:vod\n#EXT-X-START:TIME-OFFSET=",
        "#EXT-X-BYTERANGE: 10@0",
        "#EXT-X-KEY:METHOD=AES-256,URI=\"https://keys.invalid/k\""
      })
  void tagMayHaveAFormThatOnlyPlayersKnow(String tag) throws IOException {
    writePlaylist("a.m3u8", tag + "\n#EXTINF: 1 ,a title\n1.ts");
    writeFiles(10, "1.ts");

    assertThat(listPathsInPieces(publishDirectory())).containsExactly("1.ts");
  }

  @Test
  void attributeMayHaveAFormThatOnlyPlayersKnow() throws IOException {
    writeText(
        "master.m3u8",
        """
        #EXTM3U
        #EXT-X-SESSION-KEY:METHOD=AES-256,URI="https://keys.invalid/k"
        #EXT-X-MEDIA:TYPE=audio,GROUP-ID="a",NAME="a, b",DEFAULT=yes,X-ICON-URI="icon",URI="b.m3u8"
        #EXT-X-STREAM-INF:BANDWIDTH=1.5, RESOLUTION=wide
        a.m3u8
        """);
    writePlaylist("a.m3u8", "#EXTINF:1,\n1.ts");
    writePlaylist("b.m3u8", "#EXTINF:1,\n2.ts");
    writeFiles(10, "1.ts", "2.ts", "icon");

    assertThat(listPathsInPieces(publishDirectory())).containsExactly("1.ts", "2.ts");
  }

  @Test
  void masterPlaylistWithoutAVariantIsNamedBesideItsMediaPlaylist() throws IOException {
    writeText("master.m3u8", "#EXTM3U\n#EXT-X-VERSION:3\n\n");
    writePlaylist("a.m3u8", "#EXTINF:1,\n1.ts");

    assertThatThrownBy(this::publishDirectory).hasMessageContainingAll("master.m3u8", "no variant");
  }

  @Test
  void severalEntryPlaylistsAreAmbiguousUntilOneIsNamed() throws IOException {
    writePlaylist("a.m3u8", "#EXTINF:1,\n1.ts");
    writePlaylist("b.m3u8", "#EXTINF:1,\n1.ts");
    writeFiles(10, "1.ts");

    assertThatThrownBy(this::publishDirectory).hasMessageContaining("'a.m3u8' or 'b.m3u8'");
    assertThat(TitleSource.readPath(root.resolve("b.m3u8"), PIECE_BYTES).index().files())
        .extracting(FileIndex.Entry::path)
        .containsExactly("b.m3u8", "1.ts");
  }

  @Test
  void playlistSavedByAnEditorNamesTheSameFiles() throws IOException {
    writePlaylist("a.m3u8", "#EXTINF:1,\né.ts");
    writeFiles(10, "é.ts");
    FileIndex expected = publishDirectory();
    String text = Files.readString(root.resolve("a.m3u8"));

    for (byte[] bytes : List.of(("\uFEFF" + text).getBytes(UTF_8), text.getBytes(UTF_16))) {
      Files.write(root.resolve("a.m3u8"), bytes);
      assertThat(TitleSource.readPath(root, PIECE_BYTES).index()).isEqualTo(expected);
    }
    writeText("a.m3u8", text.replace("\n", " \r\n"));
    assertThat(listPathsInPieces(TitleSource.readPath(root, PIECE_BYTES).index()))
        .containsExactly("é.ts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-f mp4",
        "-f mp4 -movflags empty_moov",
        "-f mp4 -g 25 -movflags frag_keyframe",
        "-f matroska",
        "-f mpegts"
      })
  void bitrateOfASingleFileComesFromTheFile(String options) throws Exception {
    Path file = root.resolve("-video");
    var command = new ArrayList<>(List.of("ffmpeg", "-v", "error", "-f", "lavfi", "-i"));
    command.addAll(List.of(("testsrc=size=64x64:duration=8 -c:v mpeg4 " + options).split(" ")));
    command.add(file.toString());
    assertThat(new ProcessBuilder(command).redirectError(Redirect.INHERIT).start().waitFor())
        .isZero();

    // A plain MP4 needs no ffprobe, which is not run for one piece.
    int pieceBytes = options.equals("-f mp4") ? 1_000_000 : PIECE_BYTES;
    assertThat(TitleSource.readPath(file, pieceBytes).findBitsPerSecond().orElseThrow())
        .isCloseTo(Files.size(file), withinPercentage(2));
  }

  @Test
  void fileOfAnUnknownFormatHasNoBitrate() throws IOException {
    writeFiles(5_000, "random");

    assertThat(TitleSource.readPath(root.resolve("random"), PIECE_BYTES).findBitsPerSecond())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000\n#EXTINF:2,\npart1.ts",
        "#EXT-X-DATERANGE:ID=\"a\",START-DATE=\"2027-01-01T00:00:00\"\n#EXTINF:2,\npart1.ts",
        "#EXTINF:2,\n\n# comment\npart1.ts",
        "#EXT-X-DEFINE:VALUE=\"part\",NAME=\"a-b\"\n#EXTINF:2,\n{$a-b}1.ts",
        "#EXT-X-DEFINE:IMPORT=\"name\"\n#EXTINF:2,\n{$name}1.ts",
        "#EXT-X-DEFINE:QUERYPARAM=\"token\"\n#EXTINF:2,\npart1.ts?{$token}"
      })
  void validPlaylistsWithCommentsDatesAndVariablesAreAccepted(String lines) throws IOException {
    writeText(
        "master.m3u8",
        """
        #EXTM3U
        #EXT-X-DEFINE:NAME="name",VALUE="part"
        #EXT-X-STREAM-INF:BANDWIDTH=1

        # 360p
        {$name}.m3u8
        """);
    writePlaylist("part.m3u8", lines);
    writeFiles(10, "part1.ts");

    assertThat(listPathsInPieces(publishDirectory())).containsExactly("part1.ts");
  }

  @Test
  void variableCannotNameAFileOutsideItsDirectory() throws IOException {
    writePlaylist("a.m3u8", "#EXT-X-DEFINE:NAME=\"up\",VALUE=\"..\"\n#EXTINF:2,\n{$up}/secret");

    assertThatThrownBy(this::publishDirectory).hasMessageContaining("outside the published");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#EXT-X-RENDITION-REPORT:URI=\"other/media.m3u8\"",
        "#EXT-X-DATERANGE:ID=\"a\",X-ASSET-URI=\"other/master.m3u8\"",
        "#EXT-X-DATERANGE:ID=\"a\",X-ASSET-LIST=\"other/list.json\""
      })
  void playlistThatAMediaPlaylistNamesIsPublishedWithItsSegments(String tag) throws IOException {
    writeText("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nmedia.m3u8\n");
    writeText("other/master.m3u8", Files.readString(root.resolve("master.m3u8")));
    writeText("other/list.json", "{\"ASSETS\": [{\"URI\": \"master.m3u8\"}]}");
    writePlaylist("media.m3u8", tag + "\n#EXTINF:2,\n1.ts");
    writePlaylist("other/media.m3u8", "#EXTINF:2,\n1.ts");
    writeFiles(10, "1.ts", "other/1.ts");

    assertThat(listPathsInPieces(publishDirectory())).containsExactly("1.ts", "other/1.ts");
  }

  @Test
  void keyFileIsNeverInAPiece() throws IOException {
    writePlaylist("a.m3u8", "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n#EXTINF:2,\n1.ts");
    writeFiles(5_000, "key", "1.ts");
    assertThat(listPathsInPieces(publishDirectory())).containsExactly("1.ts");

    writeFiles(2 << 20, "key");
    assertThatThrownBy(this::publishDirectory).hasMessageContaining("size of the key file 'key'");
  }

  @Test
  void subtitleSegmentMayBeEmpty() throws IOException {
    writePlaylist("a.m3u8", "#EXTINF:2,\n1.vtt\n#EXTINF:2,\n2.vtt");
    writeFiles(0, "1.vtt");
    writeFiles(10, "2.vtt");

    assertThat(publishDirectory().files())
        .extracting(FileIndex.Entry::path)
        .containsExactly("a.m3u8", "1.vtt", "2.vtt");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          xmlns:dvb="urn:dvb:dash:dash-extensions:2014-1" dvb:url="%s" | font.woff
          schemeIdUri="urn:mpeg:dash:mpd-chaining:2016" value="%s" | next/b.mpd
          schemeIdUri="urn:mpeg:dash:fallback:2016" value="a.mpd %s" | next/b.mpd
          """)
  void fileOfADescriptorIsPublishedAndItsUrlIsRefused(String attributes, String path)
      throws IOException {
    writeMpd("<BaseURL>v.mp4</BaseURL>");
    writeText("next/b.mpd", Files.readString(root.resolve("a.mpd")));
    writeFiles(10, "v.mp4", "next/v.mp4", "font.woff");
    String addressing = "<BaseURL>v.mp4</BaseURL><SupplementalProperty " + attributes + "/>";

    writeMpd(addressing.formatted(path));
    assertThat(publishDirectory().files()).extracting(FileIndex.Entry::path).contains(path);

    writeMpd(addressing.formatted("https://other.invalid/" + path));
    assertThatThrownBy(this::publishDirectory).hasMessageContaining("is a URL");
  }
}
