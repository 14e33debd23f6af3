package com.sowatch.client;

import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The files of a title, as they were published. Thread-safe. */
public final class TitleFiles {
  private final Supplier<SeekableByteChannel> titleChannelFactory;
  private final Map<String, FileIndex.Entry> entriesByPath = new LinkedHashMap<>();
  private final Map<String, FileIndex.Entry> entriesByNormalPath = new HashMap<>();
  private final boolean isDirectory;

  /**
   * Applications call {@link OpenTitle#getFiles} instead.
   *
   * @param titleChannelFactory opens a channel on the title's concatenated pieces
   */
  public TitleFiles(
      String titleName, Manifest manifest, Supplier<SeekableByteChannel> titleChannelFactory) {
    this.titleChannelFactory = titleChannelFactory;
    FileIndex index = manifest.findFileIndex();
    isDirectory = index != null;
    List<FileIndex.Entry> entries =
        index != null
            ? index.files()
            : List.of(
                new FileIndex.Entry(titleName, ByteBuffer.allocate(0), 0, manifest.getByteCount()));
    entries.forEach(entry -> entriesByPath.put(entry.path(), entry));
    entries.forEach(entry -> entriesByNormalPath.putIfAbsent(normalizePath(entry.path()), entry));
  }

  /** Returns true for an HLS or DASH title, and false for a single file. */
  public boolean isDirectory() {
    return isDirectory;
  }

  /** Returns every file, beginning with the one that a player opens: the master playlist or MPD. */
  public List<TitleFile> listFiles() {
    return entriesByPath.values().stream().map(TitleFiles::describeEntry).toList();
  }

  /** Looks up a path that is not percent-encoded, or else a canonically equivalent one. */
  public Optional<TitleFile> findFile(String path) {
    return findEntry(path).map(TitleFiles::describeEntry);
  }

  /**
   * Returns a read-only channel on one file, which behaves as {@link OpenTitle#openChannel} says.
   *
   * @throws NoSuchFileException if the title has no file at {@code path}
   * @throws TitleWithdrawnException if the title is withdrawn
   * @throws AccessRefusedException if the account service has refused to renew the title's grant
   */
  public SeekableByteChannel openFile(String path) throws IOException {
    FileIndex.Entry entry = findEntry(path).orElseThrow(() -> new NoSuchFileException(path));
    SeekableByteChannel channel = new TitleFileChannel(entry, titleChannelFactory.get());
    try {
      return channel.position(0);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private Optional<FileIndex.Entry> findEntry(String path) {
    return Optional.ofNullable(entriesByPath.get(path))
        .or(() -> Optional.ofNullable(entriesByNormalPath.get(normalizePath(path))));
  }

  private static String normalizePath(String path) {
    return Normalizer.normalize(path, Normalizer.Form.NFC);
  }

  private static TitleFile describeEntry(FileIndex.Entry entry) {
    return new TitleFile(entry.path(), entry.getLength(), entry.head().remaining());
  }
}
