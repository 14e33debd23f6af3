package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.io.Json;
import com.sowatch.server.media.TitleBuilder.Rendition;
import io.lindstrom.m3u8.model.AlternativeRendition;
import io.lindstrom.m3u8.model.ByteRange;
import io.lindstrom.m3u8.model.MasterPlaylist;
import io.lindstrom.m3u8.model.MediaPlaylist;
import io.lindstrom.m3u8.model.MediaSegment;
import io.lindstrom.m3u8.model.PlaylistType;
import io.lindstrom.m3u8.model.SegmentMap;
import io.lindstrom.m3u8.model.Variant;
import io.lindstrom.m3u8.parser.MasterPlaylistParser;
import io.lindstrom.m3u8.parser.MediaPlaylistParser;
import io.lindstrom.m3u8.parser.ParsingMode;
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
import java.util.stream.Collectors;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import tools.jackson.databind.JsonNode;

/** Reads HLS playlists (RFC 8216) into a {@link TitleBuilder}. */
final class HlsReader {
  private static final Pattern MASTER_PATTERN = Pattern.compile("(?m)^\\s*#EXT-X-STREAM-INF:");

  /** The parser skips unknown tags, and keeps only the last of a segment's keys. */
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

  /** Blank lines, comments and dates name no file, and the parser refuses some valid ones. */
  private static final Pattern IGNORED_LINE_PATTERN =
      Pattern.compile("$|#(?!EXT)|#EXT-X-(PROGRAM-DATE-TIME|DEFINE):");

  /** These may also name a file, so only the parser does not see them. */
  private static final Pattern DATE_RANGE_PATTERN = Pattern.compile("(?m)^#EXT-X-DATERANGE:.*\n?");

  private static final Pattern DEFINE_ATTRIBUTE_PATTERN = Pattern.compile("([A-Z]+)=\"([^\"]*)\"");
  private static final Pattern VARIABLE_PATTERN = Pattern.compile("\\{\\$([\\w-]+)}");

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
      String trimmedText =
          text.lines()
              .map(String::strip)
              .filter(line -> !IGNORED_LINE_PATTERN.matcher(line).lookingAt())
              .map(line -> substituteVariables(line, variables))
              .collect(Collectors.joining("\n"));
      String parsedText = DATE_RANGE_PATTERN.matcher(trimmedText).replaceAll("");
      if (!MASTER_PATTERN.matcher(text).find()) {
        addSegments(path, new MediaPlaylistParser(ParsingMode.LENIENT).readPlaylist(parsedText));
      } else if (isEntry) {
        addRenditions(path, new MasterPlaylistParser(ParsingMode.LENIENT).readPlaylist(parsedText));
      } else {
        throw new IOException("expected a media playlist, not a master playlist");
      }
      addAttributeFiles(path, trimmedText);
    } catch (IOException | RuntimeException e) {
      // The parser reports bad input with several unchecked exceptions.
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

  private void addRenditions(String path, MasterPlaylist master) throws IOException {
    List<String> uris = new ArrayList<>(master.variants().stream().map(Variant::uri).toList());
    for (AlternativeRendition rendition : master.alternativeRenditions()) {
      rendition.uri().ifPresent(uris::add);
    }
    for (String uri : uris) {
      readPlaylist(directory.resolveReference(path, uri), false);
    }
  }

  private void addSegments(String path, MediaPlaylist playlist) throws IOException {
    if (playlist.ongoing() && !playlist.playlistType().equals(Optional.of(PlaylistType.VOD))) {
      throw new IOException("#EXT-X-ENDLIST is missing, so the playlist is live or incomplete");
    }
    if (playlist.mediaSegments().isEmpty()) {
      throw new IOException("the playlist has no segment");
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

  /** Adds keys, session data, partial segments, and I-frame and thumbnail playlists. */
  private void addAttributeFiles(String path, String text) throws IOException {
    Rendition extras = builder.addRendition();
    for (String line : text.lines().toList()) {
      for (String uri : listAttributeUris(line)) {
        String namedPath = directory.resolveReference(path, uri);
        if (KEY_PATTERN.matcher(line).lookingAt()) {
          extras.addKeyFile(namedPath);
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

  private static long getEndOffset(Optional<ByteRange> range, long previousEndOffset) {
    return range.map(value -> value.offset().orElse(previousEndOffset) + value.length()).orElse(0L);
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
