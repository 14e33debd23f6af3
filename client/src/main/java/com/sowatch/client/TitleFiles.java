package com.sowatch.client;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.content.FileIndex;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * The files of a title, as they were published. A look-up may fetch a part of the title's index,
 * and then blocks and fails as a read does. Thread-safe.
 */
public final class TitleFiles {
  /** Where the files are. Applications do not need it. */
  public interface Index {
    boolean isDirectory();

    String getEntryPath();

    List<FileIndex.Entry> listEntries() throws IOException;

    Optional<FileIndex.Entry> findEntry(String path) throws IOException;
  }

  private final Index index;
  private final LongFunction<SeekableByteChannel> titleChannelFactory;

  /**
   * Applications call {@link OpenTitle#getFiles} instead.
   *
   * @param titleChannelFactory opens a channel on the title's concatenated pieces, for a reader
   *     that will stop at the given position
   */
  public TitleFiles(Index index, LongFunction<SeekableByteChannel> titleChannelFactory) {
    this.index = index;
    this.titleChannelFactory = titleChannelFactory;
  }

  /** Returns true for an HLS or DASH title, and false for a single file. */
  public boolean isDirectory() {
    return index.isDirectory();
  }

  /**
   * Returns the path of the file that a player opens: the only one, the master playlist or the MPD.
   */
  public String getEntryPath() {
    return index.getEntryPath();
  }

  /** Returns every file, beginning with that of {@link #getEntryPath}. It needs the whole index. */
  public List<TitleFile> listFiles() throws IOException {
    return index.listEntries().stream().map(TitleFiles::describeEntry).toList();
  }

  /**
   * Looks up a path that is not percent-encoded, or else a canonically equivalent one, or else one
   * with spaces for its plus signs.
   */
  public Optional<TitleFile> findFile(String path) throws IOException {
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
    return openFile(path, Long.MAX_VALUE);
  }

  /**
   * As {@link #openFile(String)}, for a reader that expects to stop at {@code endPosition}, as for
   * a byte range. Later bytes can be read, but less efficiently.
   */
  public SeekableByteChannel openFile(String path, long endPosition) throws IOException {
    Arguments.checkRange("endPosition", endPosition, 0, Long.MAX_VALUE);
    FileIndex.Entry entry = findEntry(path).orElseThrow(() -> new NoSuchFileException(path));
    long tailBytes = Math.min(endPosition - entry.head().remaining(), entry.tailLength());
    SeekableByteChannel channel =
        new TitleFileChannel(entry, titleChannelFactory.apply(entry.tailOffset() + tailBytes));
    try {
      return channel.position(0);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** The playlists of a title on S3 may have a plus sign for each space. */
  private Optional<FileIndex.Entry> findEntry(String path) throws IOException {
    Optional<FileIndex.Entry> entry = index.findEntry(path);
    return entry.isEmpty() && path.contains("+") ? index.findEntry(path.replace('+', ' ')) : entry;
  }

  private static TitleFile describeEntry(FileIndex.Entry entry) {
    return new TitleFile(entry.path(), entry.getLength());
  }
}
