package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.io.Json;
import com.sowatch.server.media.TitleBuilder.Rendition;
import io.lindstrom.m3u8.model.AlternativeRendition;
import io.lindstrom.m3u8.model.ByteRange;
import io.lindstrom.m3u8.model.MasterPlaylist;
import io.lindstrom.m3u8.model.MediaPlaylist;
import io.lindstrom.m3u8.model.MediaSegment;
import io.lindstrom.m3u8.model.SegmentMap;
import io.lindstrom.m3u8.model.Variant;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import tools.jackson.databind.JsonNode;

/** Reads HLS playlists (RFC 8216) into a {@link TitleBuilder}. */
final class HlsReader {
  private static final Pattern MASTER_PATTERN = Pattern.compile("(?m)^\\s*#EXT-X-STREAM-INF:");

  private static final Pattern URI_ATTRIBUTE_PATTERN =
      Pattern.compile("(?:URI|X-ASSET-LIST)\\s*=\\s*(?:\"([^\"]*)\"|([^,]*))");

  /** These hold a key's data or identifier, and name no file. */
  private static final Pattern OPAQUE_URI_PATTERN = Pattern.compile("(?i)data:|skd:");

  private static final Pattern KEY_PATTERN = Pattern.compile("#EXT-X-(SESSION-)?KEY:");

  /** The URLs in these name a service that the player contacts itself, such as a key server. */
  private static final Pattern SERVICE_TAG_PATTERN =
      Pattern.compile("#EXT-X-(KEY|SESSION-KEY|SESSION-DATA|DATERANGE|CONTENT-STEERING):");

  /** These name a media playlist, whatever its extension is. */
  private static final Pattern PLAYLIST_TAG_PATTERN =
      Pattern.compile("#EXT-X-(I-FRAME|IMAGE)-STREAM-INF:");

  /** Blank lines, comments and definitions name no file. */
  private static final Pattern IGNORED_LINE_PATTERN = Pattern.compile("$|#(?!EXT)|#EXT-X-DEFINE:");

  /** The key file of another format than the default may be a document. */
  private static final Pattern KEY_FORMAT_PATTERN = Pattern.compile("KEYFORMAT=(?!\"?identity)");

  private static final Pattern DEFINE_ATTRIBUTE_PATTERN = Pattern.compile("([A-Z]+)=\"([^\"]*)\"");
  private static final Pattern VARIABLE_PATTERN = Pattern.compile("\\{\\$([\\w-]+)}");

  private static final String NO_MEDIA_MESSAGE =
      "the playlist has no segment and no variant (#EXT-X-STREAM-INF); ffmpeg omits a variant whose"
          + " bitrate it does not know, so give it -b:v or -b:a";

  private final PackageFiles directory;
  private final TitleBuilder builder;
  private Map<String, String> entryVariables = Map.of();

  HlsReader(PackageFiles directory, TitleBuilder builder) {
    this.directory = directory;
    this.builder = builder;
  }

  static boolean isPlaylist(String path) {
    return PackageReader.hasExtension(path, ".m3u8") || PackageReader.hasExtension(path, ".m3u");
  }

  boolean isMasterPlaylist(String path) throws IOException {
    return MASTER_PATTERN.matcher(readText(path)).find();
  }

  /** Throws if the playlist names neither a segment nor a variant. */
  void checkNotEmpty(String path) throws IOException {
    if (readText(path).lines().map(String::strip).noneMatch(HlsReader::isUriLine)) {
      throw new IOException("in " + PackageDirectory.quoteText(path) + ": " + NO_MEDIA_MESSAGE);
    }
  }

  void readEntryPlaylist(String path) throws IOException {
    readPlaylist(path, true);
  }

  private void readPlaylist(String path, boolean isEntry) throws IOException {
    if (builder.containsPath(path)) {
      return;
    }
    String text = readText(path);
    builder.addPlaylist(path, text.getBytes(UTF_8));
    try {
      Map<String, String> variables = readVariables(text, isEntry ? Map.of() : entryVariables);
      entryVariables = isEntry ? variables : entryVariables;
      List<String> lines =
          text.lines()
              .map(String::strip)
              .filter(line -> !IGNORED_LINE_PATTERN.matcher(line).lookingAt())
              .map(line -> substituteVariables(line, variables))
              .toList();
      if (lines.isEmpty() || !lines.getFirst().startsWith("#EXTM3U")) {
        throw new IOException("the first line is not #EXTM3U, so the file is no HLS playlist");
      }
      if (!MASTER_PATTERN.matcher(text).find()) {
        addSegments(path, lines);
      } else if (isEntry) {
        addRenditions(path, lines);
      } else {
        throw new IOException("expected a media playlist, not a master playlist");
      }
      addAttributeFiles(path, lines);
    } catch (IOException | RuntimeException e) {
      // Limits and the parsers report bad input with unchecked exceptions.
      throw new IOException(
          "in " + PackageDirectory.quoteText(path) + ": " + PackageReader.describeFailure(e), e);
    }
  }

  /** Reads the variables of draft-pantos-hls-rfc8216bis, section 4.3. */
  private static Map<String, String> readVariables(String text, Map<String, String> importable)
      throws IOException {
    Map<String, String> variables = new HashMap<>();
    for (String line : text.lines().map(String::strip).toList()) {
      if (line.startsWith("#EXT-X-DEFINE:")) {
        Map<String, String> attributes = new HashMap<>();
        DEFINE_ATTRIBUTE_PATTERN
            .matcher(line)
            .results()
            .forEach(match -> attributes.put(match.group(1), match.group(2)));
        String name = attributes.getOrDefault("IMPORT", attributes.get("NAME"));
        String value =
            attributes.containsKey("IMPORT") ? importable.get(name) : attributes.get("VALUE");
        if (attributes.containsKey("QUERYPARAM")) {
          continue; // Only a player knows the value, so a path that uses it names no file.
        }
        if (name == null || value == null || variables.put(name, value) != null) {
          throw new IOException(
              PackageDirectory.quoteText(line)
                  + " needs a new NAME and a VALUE, or an IMPORT that the master playlist defines");
        }
      }
    }
    return variables;
  }

  private static String substituteVariables(String line, Map<String, String> variables) {
    return VARIABLE_PATTERN
        .matcher(line)
        .replaceAll(match ->
            Matcher.quoteReplacement(variables.getOrDefault(match.group(1), match.group())));
  }

  private void addRenditions(String path, List<String> lines) throws IOException {
    if (lines.stream().filter(line -> MASTER_PATTERN.matcher(line).find()).count()
        > lines.stream().filter(HlsReader::isUriLine).count()) {
      throw new IOException("an #EXT-X-STREAM-INF has no URI, so the playlist is incomplete");
    }
    MasterPlaylist master = HlsParser.parseMasterPlaylist(lines);
    List<String> uris = new ArrayList<>(master.variants().stream().map(Variant::uri).toList());
    for (AlternativeRendition rendition : master.alternativeRenditions()) {
      rendition.uri().ifPresent(uris::add);
    }
    for (String uri : uris) {
      readPlaylist(directory.resolveReference(path, uri), false);
    }
  }

  private void addSegments(String path, List<String> lines) throws IOException {
    if (lines.stream().noneMatch(HlsReader::isUriLine)) {
      throw new IOException(NO_MEDIA_MESSAGE);
    }
    MediaPlaylist playlist = HlsParser.parseMediaPlaylist(lines);
    // The type VOD is no substitute, since a truncated playlist has it too.
    if (playlist.ongoing()) {
      throw new IOException("#EXT-X-ENDLIST is missing, so the playlist is live or incomplete");
    }
    Rendition rendition = builder.addRendition();
    long endOffset = 0;
    for (MediaSegment segment : playlist.mediaSegments()) {
      if (segment.segmentMap().isPresent()) {
        SegmentMap map = segment.segmentMap().get();
        rendition.addHead(
            directory.resolveReference(path, map.uri()), getEndOffset(map.byteRange(), 0));
      }
      String segmentPath = directory.resolveReference(path, segment.uri());
      endOffset = getEndOffset(segment.byteRange(), endOffset);
      if (!segment.gap()) {
        long startOffset = endOffset - segment.byteRange().map(ByteRange::length).orElse(0L);
        rendition.addSegment(segmentPath, startOffset, endOffset, segment.duration());
      }
    }
  }

  private static long getEndOffset(Optional<ByteRange> range, long previousEndOffset) {
    return range.map(value -> value.offset().orElse(previousEndOffset) + value.length()).orElse(0L);
  }

  private static boolean isUriLine(String line) {
    return !line.isEmpty() && !line.startsWith("#");
  }

  /** Adds keys, session data, partial segments, and I-frame and thumbnail playlists. */
  private void addAttributeFiles(String path, List<String> lines) throws IOException {
    Rendition extras = builder.addRendition();
    for (String line : lines) {
      for (String uri : listAttributeUris(line)) {
        String namedPath = directory.resolveReference(path, uri);
        if (KEY_PATTERN.matcher(line).lookingAt()) {
          extras.addKeyFile(
              namedPath,
              KEY_FORMAT_PATTERN.matcher(line).find() ? FileKind.AUXILIARY : FileKind.KEY);
        } else if (line.startsWith("#EXT-X-PART:") && !builder.containsPath(namedPath)) {
          extras.addUntimedFile(namedPath, FileKind.MEDIA);
        } else if (PLAYLIST_TAG_PATTERN.matcher(line).lookingAt()) {
          readPlaylist(namedPath, false);
        } else if (!builder.containsPath(namedPath)) {
          addNamedFile(extras, namedPath);
          if (line.contains("X-ASSET-LIST") && !isPlaylist(namedPath)) {
            addAssets(extras, namedPath);
          }
        }
      }
    }
  }

  /** An interstitial's playlist may be a master playlist, with variables of its own. */
  private void addNamedFile(Rendition extras, String path) throws IOException {
    if (isPlaylist(path)) {
      Map<String, String> savedVariables = entryVariables;
      readPlaylist(path, isMasterPlaylist(path));
      entryVariables = savedVariables;
    } else {
      extras.addAuxiliaryFile(path);
    }
  }

  private void addAssets(Rendition extras, String listPath) throws IOException {
    for (JsonNode asset : Json.MAPPER.readTree(readText(listPath)).path("ASSETS")) {
      String uri = asset.path("URI").asString();
      if (!PackageDirectory.isRemote(uri)) {
        addNamedFile(extras, directory.resolveReference(listPath, uri));
      }
    }
  }

  private static List<String> listAttributeUris(String line) {
    if (!line.startsWith("#EXT") || line.startsWith("#EXTINF")) {
      return List.of();
    }
    boolean allowsUrls = SERVICE_TAG_PATTERN.matcher(line).lookingAt();
    return URI_ATTRIBUTE_PATTERN
        .matcher(line)
        .results()
        .map(match -> Objects.requireNonNullElse(match.group(1), match.group(2)))
        .filter(uri -> !OPAQUE_URI_PATTERN.matcher(uri).lookingAt())
        .filter(uri -> !(allowsUrls && PackageDirectory.isRemote(uri)))
        .toList();
  }

  /** Players need UTF-8 without a byte order mark, whatever an editor has saved. */
  private String readText(String path) throws IOException {
    try (BOMInputStream input =
        BOMInputStream.builder()
            .setByteArray(directory.readPlaylist(path))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get()) {
      Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : UTF_8;
      return charset.newDecoder().decode(ByteBuffer.wrap(input.readAllBytes())).toString();
    } catch (CharacterCodingException e) {
      throw new IOException(PackageDirectory.quoteText(path) + " is not valid UTF-8", e);
    }
  }
}
