package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleFiles;
import com.sowatch.client.Viewer;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A player gets the same segments through Sowatch as from the origin, or {@code publish} refuses
 * the title. The origin has other bytes for every path, and for the parameter {@code language}. The
 * system test origins/random_layouts does the same with ffmpeg.
 */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OriginLayoutTest {
  private static final int SEED_COUNT = 100;
  private static final Pattern MPD_REFERENCE_PATTERN =
      Pattern.compile("<BaseURL>([^<]*)|media=\"([^\"]*)");

  private record Response(URI finalUrl, byte[] body) {}

  private final CloseStack resources = new CloseStack();

  /** Each is served in every directory. */
  private final Map<String, String> textsByName = new ConcurrentHashMap<>();

  private volatile UnaryOperator<URI> redirector;
  private volatile Function<URI, Integer> statusSelector;
  private volatile UnaryOperator<String> textEditor;
  private SingleTracker single;
  private Viewer viewer;
  private String originUrl;

  @BeforeAll
  void startProcesses(@TempDir Path directory) throws Exception {
    HttpService origin =
        resources.push(new HttpService(new InetSocketAddress("127.0.0.1", 0), null, _ -> null));
    origin.addRoute("GET", "/{path...}", Access.PUBLIC, this::sendFile);
    origin.start();
    originUrl = "http://127.0.0.1:" + origin.getLocalAddress().getPort();
    single = resources.push(new SingleTracker(directory, false));
    var account = resources.push(new SingleTrackerRoles(single).startAccountService(""));
    var client = new HttpAccountClient(account.getUri());
    viewer = resources.push(Viewer.createBuilder(client, directory.resolve("viewer")).start());
  }

  @BeforeEach
  void resetOrigin() {
    textsByName.clear();
    redirector = UnaryOperator.identity();
    statusSelector = _ -> 200;
    textEditor = UnaryOperator.identity();
  }

  @AfterAll
  void closeResources() {
    resources.close();
  }

  @Test
  void generatedLayoutPlaysAsOnTheOriginOrIsRefused() throws IOException {
    var seeds = new Random(1);
    int playedCount = 0;
    for (int index = 0; index < SEED_COUNT; index++) {
      resetOrigin();
      var random = new Random(seeds.nextLong());
      String entry =
          putRandomPlaylists(random) + chooseText(random, "", "", "?token=1", "?language=de");
      String redirect = chooseText(random, "", "", "", "/(?=index)", "/(?!v2)");
      if (!redirect.isEmpty()) {
        redirector = url -> replaceInUrl(url, "(?<=/film)" + redirect, "/v2/");
      }
      boolean hasErrorBody = random.nextInt(8) == 0;
      if (hasErrorBody) {
        textsByName.put("2.ts", chooseText(random, "<html>", "{\"a\":1}", "<Error/>", "Expired"));
      }
      String layout = entry + " " + redirect + " " + textsByName;

      String errors = publishTitle("layout-" + index, "/film/" + entry);

      if (errors.isEmpty()) {
        assertThat(hasErrorBody).as(layout).isFalse();
        assertEqualSegments("layout-" + index, "/film/" + entry);
        playedCount++;
      } else {
        assertThat(hasErrorBody || !redirect.isEmpty() || layout.contains("language"))
            .as("%s is refused: %s", layout, errors)
            .isTrue();
      }
    }
    assertThat(playedCount).isGreaterThan(SEED_COUNT / 4);
  }

  @Test
  void playlistThatIsNamedByTheEntrysPathAndAQueryIsRefused() {
    textsByName.put(
        "index.m3u8",
        formatMaster("index.m3u8?track=video")
            + "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"");
    textsByName.put("a.m3u8", formatMedia("1.ts"));

    assertThat(publishTitle("self", "/index.m3u8")).contains("different queries");
  }

  @Test
  void byteRangesMayHaveTheirOwnQueriesUnlessThoseSelectOtherBytes() {
    String playlist =
        formatMedia("#EXT-X-BYTERANGE:2500@0\n1.ts?token=1", "#EXT-X-BYTERANGE:2500\n1.ts?%s");
    textsByName.put("tokens.m3u8", playlist.replace("%s", "token=2"));
    textsByName.put("selected.m3u8", playlist.replace("%s", "language=de"));

    assertThat(publishTitle("tokens", "/tokens.m3u8")).isEmpty();
    assertThat(publishTitle("selected", "/selected.m3u8")).contains("different queries");
  }

  @Test
  void masterPlaylistThatEndsEarlyOnceIsRefused() {
    String start = formatMaster("a.m3u8");
    textsByName.put("index.m3u8", start + "#EXT-X-STREAM-INF:BANDWIDTH=2\nb/a.m3u8\n");
    textsByName.put("a.m3u8", formatMedia("1.ts"));
    var requestCount = new AtomicInteger();
    textEditor = text -> requestCount.getAndIncrement() == 0 ? start : text;

    assertThat(publishTitle("truncated", "/index.m3u8")).contains("incomplete");
  }

  @Test
  void redirectThatSignsEachFileIsFollowed() throws IOException {
    textsByName.put("index.m3u8", formatMaster("a.m3u8"));
    textsByName.put("a.m3u8", formatMedia("1.ts"));
    redirector = url -> replaceInUrl(url, "/front/(.*)", "/bucket/$1?signature=1");
    statusSelector = url -> url.getQuery() == null ? 403 : 200;

    assertThat(publishTitle("signed", "/front/index.m3u8")).isEmpty();

    assertThat(readFile(viewer.openTitle("signed").getFiles(), "1.ts"))
        .isEqualTo(getContent(URI.create("/bucket/1.ts")));
  }

  @Test
  void echoedPrivateQueryIsRemovedOrRefused() throws IOException {
    String query = "?token=publishers-secret";
    textsByName.put("index.m3u8", formatMedia("1.ts" + query, "2.ts?derived=secret"));
    textsByName.put(
        "key.m3u8", formatMedia("1.ts") + "#EXT-X-KEY:URI=\"https://keys.test/" + query + "\"");

    assertThat(publishTitle("private", "/index.m3u8" + query, "--private-query")).isEmpty();
    assertThat(publishTitle("leaking", "/key.m3u8" + query, "--private-query"))
        .contains("private query")
        .doesNotContain("secret");

    assertThat(readFile(viewer.openTitle("private").getFiles(), "index.m3u8"))
        .asString(UTF_8)
        .isEqualTo(formatMedia("1.ts", "2.ts"));
  }

  @ExpectedFailure("stored-query")
  @Test
  void viewerDoesNotGetThePublishersQuery() throws IOException {
    textsByName.put("index.m3u8", formatMedia("1.ts?token=secret"));
    single.runner.runCommand("publish", originUrl + "/index.m3u8?token=secret", "--name=query");
    var requestUrls = new StringBuffer();
    statusSelector =
        url -> {
          requestUrls.append(url);
          return 200;
        };

    readFile(viewer.openTitle("query").getFiles(), "1.ts");

    assertThat(requestUrls).doesNotContain("secret");
  }

  @Test
  void urlWithoutASchemeIsNotQuoted() {
    assertThat(single.runner.tryCommand("publish", "cdn.test/a.mp4?token=secret").errors())
        .contains("begins with http://")
        .doesNotContain("secret");
  }

  @Test
  void plusSignMayStandForASpaceAndBracketsNeedNoEncoding() throws IOException {
    textsByName.put("a b.m3u8", formatMedia("a+1.ts", "a+2.ts"));
    statusSelector = url -> url.getRawPath().contains("%2B") ? 404 : 200;

    assertThat(publishTitle("plus", "/[720p]/a+b.m3u8?route=a|b")).isEmpty();

    assertThat(readFile(viewer.openTitle("plus").getFiles(), "a+2.ts"))
        .isEqualTo(getContent(URI.create("/%5B720p%5D/a%202.ts")));
  }

  @Test
  void rateLimitThatRefusesEveryOtherSegmentIsWaitedFor() {
    textsByName.put("index.m3u8", formatMedia("1.ts", "2.ts", "3.ts"));
    var requestCount = new AtomicInteger();
    statusSelector =
        url -> url.getPath().endsWith(".ts") && requestCount.incrementAndGet() % 3 == 0 ? 429 : 200;

    assertThat(publishTitle("throttled", "/index.m3u8")).isEmpty();
  }

  @Test
  void segmentThatIsAlwaysThrottledFailsTheCommand() {
    textsByName.put("index.m3u8", formatMedia("1.ts", "2.ts"));
    var requestCount = new AtomicInteger();
    // Request 0 is the sample. Request 12 ends a command that retries without a limit.
    statusSelector =
        url ->
            url.getPath().endsWith("2.ts") && requestCount.getAndIncrement() % 12 != 0 ? 503 : 200;

    assertThat(publishTitle("unavailable", "/index.m3u8")).contains("HTTP status 503");
    assertThat(requestCount).hasValueLessThan(12);
  }

  @Test
  void relativeReferenceMayHaveAColon() throws IOException {
    textsByName.put("index.m3u8", formatMedia("2024-01-01T10:00:00.ts", "a_10:00:04.ts?t=1"));

    assertThat(publishTitle("colon", "/index.m3u8")).isEmpty();

    assertThat(readFile(viewer.openTitle("colon").getFiles(), "a_10:00:04.ts"))
        .isEqualTo(getContent(URI.create("/a_10:00:04.ts")));
  }

  @Test
  void queryThatSelectsSegmentsIsRefusedAlsoIfPlaylistsRequireIt() {
    textsByName.put("index.m3u8", formatMaster("a.m3u8"));
    textsByName.put("a.m3u8", formatMedia("1.ts"));
    statusSelector = url -> url.getPath().endsWith(".m3u8") && url.getQuery() == null ? 403 : 200;

    assertThat(publishTitle("protected", "/index.m3u8?token=1")).isEmpty();
    assertThat(publishTitle("german", "/index.m3u8?token=1&language=de")).contains("not the same");
  }

  @Test
  void lastTemplateSegmentIsFoundBehindARedirectThatSignsEachFile() throws IOException {
    textsByName.put(
        "index.mpd",
        """
        <MPD mediaPresentationDuration="PT4.01S"><Period><AdaptationSet><Representation>
        <SegmentTemplate duration="2" media="$Number$.ts"/>
        </Representation></AdaptationSet></Period></MPD>
        """);
    redirector = url -> replaceInUrl(url, "/front/(.*)", "/bucket/$1?signature=1");
    statusSelector = url -> url.getQuery() == null || url.getPath().endsWith("4.ts") ? 404 : 200;

    assertThat(publishTitle("template", "/front/index.mpd")).isEmpty();

    assertThat(readFile(viewer.openTitle("template").getFiles(), "3.ts"))
        .isEqualTo(getContent(URI.create("/bucket/3.ts")));
  }

  @Test
  void typedKeyMayEndInANewline() {
    textsByName.put("index.m3u8", formatMedia("#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n1.ts"));
    textsByName.put("key", "123456789012345\n");

    assertThat(publishTitle("typed-key", "/index.m3u8")).isEmpty();
  }

  @Test
  void longCommentMayPrecedeSubtitlesButHidesNoPage() {
    String comment = "<!-- " + "Licensed under these terms. ".repeat(50) + "-->\n";
    textsByName.put("subtitles.m3u8", formatMedia("1.ttml"));
    textsByName.put("1.ttml", comment + "<tt><head/><body/></tt>");
    textsByName.put("page.m3u8", formatMedia("2.ttml"));
    textsByName.put("2.ttml", comment + "<html><head/><body/></html>");

    assertThat(publishTitle("subtitles", "/subtitles.m3u8")).isEmpty();
    assertThat(publishTitle("page", "/page.m3u8")).contains("an HTML page");
  }

  /** Returns the name of the entry playlist. */
  private String putRandomPlaylists(Random random) {
    String query = chooseText(random, "", "", "", "?v=1", "?language=de");
    String first = chooseDirectory(random) + "1.ts" + query;
    String second = chooseDirectory(random) + "2.ts" + query;
    if (random.nextBoolean()) {
      textsByName.put(
          "index.mpd",
          """
          <MPD mediaPresentationDuration="PT2S"><BaseURL>%s</BaseURL><Period><BaseURL>%s</BaseURL>
          <AdaptationSet><Representation><SegmentList><SegmentURL media="%s"/><SegmentURL media="%s"/>
          </SegmentList></Representation></AdaptationSet></Period></MPD>
          """
              .formatted(chooseDirectory(random), chooseDirectory(random), first, second));
      return "index.mpd";
    }
    textsByName.put("video.m3u8", formatMedia(first, second));
    textsByName.put("index.m3u8", formatMaster(chooseDirectory(random) + "video.m3u8"));
    return "index.m3u8";
  }

  private String chooseDirectory(Random random) {
    return chooseText(random, "./", "./", "a/", "/film/", originUrl + "/film/b/");
  }

  private static String chooseText(Random random, String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private static String formatMaster(String reference) {
    return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n" + reference + "\n";
  }

  private static String formatMedia(String... references) {
    return "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n%s\n#EXT-X-ENDLIST\n"
        .formatted(String.join("\n#EXTINF:1,\n", references));
  }

  private static URI replaceInUrl(URI url, String pattern, String replacement) {
    return URI.create(url.toString().replaceFirst(pattern, replacement));
  }

  /** Returns the errors, which are empty after a success. */
  private String publishTitle(String name, String target, String... options) {
    Stream<String> command = Stream.of("publish", originUrl + target, "--name=" + name);
    var result = single.runner.tryCommand(Stream.concat(command, Stream.of(options)).toArray());
    return result.status() == 0 ? "" : result.errors();
  }

  private void assertEqualSegments(String name, String target) throws IOException {
    TitleFiles files = viewer.openTitle(name).getFiles();
    assertThat(
            playTitle(
                URI.create("http://viewer.test/title/" + files.getEntryPath()),
                url -> {
                  assertThat(url.toString()).startsWith("http://viewer.test/title/");
                  return new Response(
                      url, readFile(files, url.getPath().substring("/title/".length())));
                }))
        .as("%s %s", target, textsByName)
        .hasSize(2)
        .isEqualTo(
            playTitle(
                URI.create(originUrl + target),
                url -> new Response(redirector.apply(url), getContent(redirector.apply(url)))));
  }

  /** Returns the hash of each segment, resolved by RFC 3986 and ISO/IEC 23009-1, 5.6.4. */
  private static List<Integer> playTitle(URI url, Function<URI, Response> fetcher) {
    Response response = fetcher.apply(url);
    String text = new String(response.body, UTF_8);
    List<Integer> hashes = new ArrayList<>();
    if (url.getPath().endsWith(".m3u8")) {
      text.lines()
          .filter(line -> !line.startsWith("#"))
          .forEach(line -> hashes.addAll(playTitle(response.finalUrl.resolve(line), fetcher)));
    } else if (url.getPath().endsWith(".mpd")) {
      URI base = response.finalUrl;
      for (Matcher match = MPD_REFERENCE_PATTERN.matcher(text); match.find(); ) {
        if (match.group(1) != null) {
          base = base.resolve(match.group(1));
        } else {
          hashes.addAll(playTitle(base.resolve(match.group(2)), fetcher));
        }
      }
    } else {
      hashes.add(Arrays.hashCode(response.body));
    }
    return hashes;
  }

  private static byte[] readFile(TitleFiles files, String path) {
    try (InputStream input = Channels.newInputStream(files.openFile(path))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new AssertionError("cannot read " + path, e);
    }
  }

  /** Decodes the path as S3 does. Only the end of a segment depends on {@code language}. */
  private byte[] getContent(URI url) {
    String path = URLDecoder.decode(url.getRawPath(), UTF_8);
    String text = textsByName.get(path.substring(path.lastIndexOf('/') + 1));
    if (text != null) {
      return textEditor.apply(text).getBytes(UTF_8);
    }
    byte[] bytes = new byte[5_000];
    new Random(path.hashCode()).nextBytes(bytes);
    if (Objects.requireNonNullElse(url.getQuery(), "").contains("language")) {
      bytes[bytes.length - 1] ^= 1;
    }
    return bytes;
  }

  private void sendFile(HttpCall call) throws IOException {
    URI url = URI.create(originUrl + call.getRequestTarget());
    if (!redirector.apply(url).equals(url)) {
      call.setResponseHeader("Location", redirector.apply(url).toString());
      call.sendHeaders(302, 0);
      return;
    }
    int status = statusSelector.apply(url);
    if (status != 200) {
      throw new HttpError(status, "refused");
    }
    byte[] bytes = getContent(url);
    ByteRange range = ByteRange.parseHeader(call.findRequestHeader("Range"), bytes.length);
    range.writeHeaders(call::setResponseHeader);
    call.sendHeaders(range.status(), range.length());
    call.getResponseBody().write(bytes, (int) range.offset(), (int) range.length());
  }
}
