package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Files;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Urls;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.server.origin.OriginReader.Sample;
import com.sowatch.server.origin.OriginReader.WholeFile;
import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Reads a file at the URL that a player requests, and checks that viewers get the same file. They
 * request its path in the published URL's directory, with that URL's query. Thread-safe.
 */
final class PlayerRequests {
  private static final Pattern PLAYLIST_START_PATTERN =
      Pattern.compile("\\uFEFF?\\s*(?:#EXTM3U|(?=<)[^\\x00]*<(?:\\w+:)?MPD[\\s>])");

  private static final int COMPARED_BYTES = 4 << 20;

  private final OriginReader reader;

  /**
   * The groups of files that the origin has refused without the published query, which is a token.
   * It may protect only some, such as playlists or keys.
   */
  private final Set<String> protectedGroups = ConcurrentHashMap.newKeySet();

  PlayerRequests(OriginReader reader) {
    this.reader = reader;
  }

  static boolean startsLikePlaylist(ByteBuffer bytes) {
    return PLAYLIST_START_PATTERN.matcher(UTF_8.decode(bytes.duplicate())).lookingAt();
  }

  /** Viewers get playlists from the manifest, so nothing is compared. */
  WholeFile readPlaylist(String path, URI playerUrl) throws IOException {
    URI url = reader.addPublishedQuery(playerUrl);
    if (shouldTryWithoutQuery(url, playerUrl)) {
      Optional<WholeFile> file =
          findFile(playerUrl).filter(each -> startsLikePlaylist(each.bytes()));
      if (file.isPresent()) {
        return file.get();
      }
      protectedGroups.add(formatGroup(playerUrl));
    }
    try {
      return reader.readFile(url, FileIndex.MAX_ENCODED_BYTES);
    } catch (OriginException e) {
      URI viewerUrl = TitleOrigins.resolveFile(reader.getUrl(), path);
      if (hasEqualPath(playerUrl, viewerUrl)) {
        throw e;
      }
      // Only the redirect of the file's own request may supply its token.
      return findFile(viewerUrl)
          .filter(file -> hasEqualPath(file.finalUrl(), playerUrl))
          .orElseThrow(() -> e);
    }
  }

  /**
   * Returns the sample of what a player gets. Where its URL selects the file by another path or
   * query than that of viewers, this tells the reader, so that all bytes are compared later.
   */
  Sample readSample(String path, URI playerUrl) throws IOException {
    URI viewerUrl = TitleOrigins.resolveFile(reader.getUrl(), path);
    URI url = reader.addPublishedQuery(playerUrl);
    Sample sample =
        hasEqualPath(url, viewerUrl)
            ? readDirectSample(path, url, viewerUrl)
            : readRedirectedSample(path, url, viewerUrl);
    if (shouldTryWithoutQuery(url, playerUrl)) {
      Optional<Boolean> differs = differsAt(playerUrl, sample);
      if (differs.isEmpty()) {
        protectedGroups.add(formatGroup(playerUrl));
      } else if (differs.get()) {
        throw new IOException(
            PackageDirectory.quoteText(path)
                + " is not the same with the published URL's query, which viewers send with"
                + " every file; publish a URL whose path selects the playlist");
      } else {
        reader.setPlayerUrl(path, playerUrl);
      }
    }
    return sample;
  }

  /** Returns whether {@code alias} has the same bytes in a range as the file that is published. */
  boolean hasEqualRange(String path, long byteCount, URI alias, long startOffset, long endOffset)
      throws IOException {
    var files = new OriginFiles(List.of(new OriginFiles.Extent(path, 0, 0, byteCount, List.of())));
    OriginReader aliasReader = reader.withoutPlayerUrls();
    aliasReader.setPlayerUrl(path, reader.addPublishedQuery(alias));
    for (long offset = startOffset; offset < endOffset; offset += COMPARED_BYTES) {
      int length = (int) Math.min(COMPARED_BYTES, endOffset - offset);
      if (!Arrays.equals(
          reader.readRange(files, offset, length), aliasReader.readRange(files, offset, length))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the viewers' request is redirected to a media file at the player's path. */
  boolean isRedirectedToMedia(String path, URI playerUrl) throws IOException {
    URI viewerUrl = TitleOrigins.resolveFile(reader.getUrl(), path);
    return !hasEqualPath(playerUrl, viewerUrl)
        && findMedia(viewerUrl)
            .filter(each -> hasEqualPath(each.finalUrl(), playerUrl))
            .isPresent();
  }

  /** Returns nothing if the origin refuses the request, or answers it with an error body. */
  Optional<Sample> findSample(URI url) throws IOException {
    try {
      return Optional.of(reader.readSample(url))
          .filter(sample -> FileKind.AUXILIARY.findMismatch(sample).isEmpty());
    } catch (OriginException e) {
      return Optional.empty();
    }
  }

  /** A player does not send the published query, which may select another file. */
  private boolean shouldTryWithoutQuery(URI url, URI playerUrl) {
    return !url.equals(playerUrl)
        && !protectedGroups.contains(formatGroup(playerUrl))
        && !reader.signsEachFile();
  }

  /** The files of a group have the same directory and extension. */
  private static String formatGroup(URI url) {
    return TitleOrigins.getDirectoryPath(url) + "*." + Files.getFileExtension(url.getRawPath());
  }

  private Sample readDirectSample(String path, URI url, URI viewerUrl) throws IOException {
    if (!Objects.equals(url.getRawQuery(), viewerUrl.getRawQuery())) {
      reader.setPlayerUrl(path, url);
      return reader.readSample(url);
    }
    Sample sample = reader.readSample(viewerUrl);
    if (!url.equals(viewerUrl) && differsAt(url, sample).orElse(false)) {
      throw new IOException(
          PackageDirectory.quoteText(path)
              + " depends on the percent-encoding of its path; rename it");
    }
    return sample;
  }

  private Sample readRedirectedSample(String path, URI url, URI viewerUrl) throws IOException {
    Optional<Sample> viewerSample = findSample(viewerUrl);
    if (viewerSample.isPresent()) {
      URI finalUrl = viewerSample.get().finalUrl();
      // Only the redirect of the file's own request may supply its token.
      if (finalUrl.equals(url) || (hasEqualPath(finalUrl, url) && findMedia(url).isEmpty())) {
        return viewerSample.get();
      }
    }
    Sample sample = reader.readSample(url);
    if (viewerSample.filter(sample::hasEqualContent).isEmpty()) {
      throw new IOException(
          PackageDirectory.quoteText(path)
              + " is not redirected like its playlist, so viewers would not get the file that"
              + " players get; publish the URL that the redirect leads to");
    }
    if (!viewerSample.get().finalUrl().equals(sample.finalUrl())) {
      reader.setPlayerUrl(path, url);
    }
    return sample;
  }

  /** Returns nothing if no player gets a file from {@code url}. */
  private Optional<Boolean> differsAt(URI url, Sample sample) throws IOException {
    return findSample(url)
        .filter(
            other -> other.hasEqualContent(sample) || FileKind.MEDIA.findMismatch(other).isEmpty())
        .map(other -> !other.hasEqualContent(sample));
  }

  private Optional<Sample> findMedia(URI url) throws IOException {
    return findSample(url).filter(sample -> FileKind.MEDIA.findMismatch(sample).isEmpty());
  }

  private Optional<WholeFile> findFile(URI url) throws IOException {
    try {
      return Optional.of(reader.readFile(url, FileIndex.MAX_ENCODED_BYTES));
    } catch (OriginException e) {
      return Optional.empty();
    }
  }

  /** Ignores the encoding, in which a plus sign may stand for a space. */
  static boolean hasEqualPath(URI first, URI second) {
    return Urls.hasEqualOrigin(first, second)
        && first.getPath().replace('+', ' ').equals(second.getPath().replace('+', ' '));
  }
}
