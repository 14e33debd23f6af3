package com.sowatch.tracker.map;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.ImmutableIntArray;
import com.sowatch.alto.MapDeltaCodec;
import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapTopology;
import com.sowatch.replication.storage.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A version as it is stored and sent between trackers: a header, a {@link MapDeltaCodec} body, the
 * locality codes if they changed, and a CRC-32C. The body of a snapshot applies to no maps, and
 * that of a delta to the parent version.
 */
record MapFile(Path path, VersionInfo info, boolean isSnapshot) {
  private static final int MAGIC = 0x53574d50; // "SWMP"
  private static final int FORMAT_VERSION = 2;

  /** Still readable. Its locality codes follow from the costs alone. */
  private static final int FORMAT_WITHOUT_CODES = 1;

  private static final int BUFFER_SIZE = 1 << 16;

  /** Above the encoding of any maps within the size limits. */
  private static final long MAX_FILE_LENGTH = 1L << 30;

  /** The file was written by a release with another format; unlike corruption, this is fatal. */
  static final class UnknownFormatException extends IOException {
    private static final long serialVersionUID = 1;

    UnknownFormatException(Path path, int formatVersion) {
      super(
          path
              + " has map format "
              + formatVersion
              + "; this release reads up to "
              + FORMAT_VERSION);
    }
  }

  /** Writes a delta from {@code parent}, or a snapshot if it is null. */
  static void writeVersion(
      VersionInfo info, @Nullable MapContent parent, MapContent content, OutputStream stream)
      throws IOException {
    CheckedOutputStream checked = new CheckedOutputStream(stream, new CRC32C());
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(checked, BUFFER_SIZE));
    output.writeInt(MAGIC);
    output.writeInt(FORMAT_VERSION);
    output.writeLong(info.version());
    output.writeLong(info.id());
    output.writeLong(info.parentId());
    output.writeLong(info.requestId());
    output.writeLong(info.timeMs());
    output.writeUTF(info.description());
    output.writeBoolean(parent == null);
    MapContent base = parent == null ? MapContent.EMPTY : parent;
    MapDeltaCodec.writeDelta(base.sources(), content.sources(), output);
    int[] codes =
        content.localityCodes().equals(base.localityCodes())
            ? new int[0]
            : content.localityCodes().toArray();
    output.writeChar(codes.length);
    for (int code : codes) {
      output.writeInt(code);
    }
    output.flush();
    output.writeInt((int) checked.getChecksum().getValue());
    output.flush();
  }

  /** Copies {@code input} to {@code path} and reads its header. */
  static MapFile receiveFile(InputStream input, Path path) throws IOException {
    try (OutputStream output = DurableFiles.openSyncedOutput(path)) {
      ByteStreams.limit(input, MAX_FILE_LENGTH).transferTo(output);
    }
    return openFile(path);
  }

  /** Reads only the header of {@code path}. */
  static MapFile openFile(Path path) throws IOException {
    try (InputStream stream = new BufferedInputStream(Files.newInputStream(path))) {
      var input = new DataInputStream(stream);
      readFormatVersion(path, input);
      return readHeader(path, input);
    }
  }

  private static int readFormatVersion(Path path, DataInputStream input) throws IOException {
    if (input.readInt() != MAGIC) {
      throw new IOException(path + " is not a map file");
    }
    int formatVersion = input.readInt();
    if (formatVersion != FORMAT_VERSION && formatVersion != FORMAT_WITHOUT_CODES) {
      throw hasValidChecksum(path)
          ? new UnknownFormatException(path, formatVersion)
          : new IOException(
              "%s has map format %d and a wrong checksum".formatted(path, formatVersion));
    }
    return formatVersion;
  }

  /** Reads the fields after the format version. */
  private static MapFile readHeader(Path path, DataInputStream input) throws IOException {
    VersionInfo info =
        new VersionInfo(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readUTF());
    return new MapFile(path, info, input.readBoolean());
  }

  /** Every format must end with this checksum, which tells another format from a damaged header. */
  static boolean hasValidChecksum(Path path) throws IOException {
    try (var checked = new CheckedInputStream(Files.newInputStream(path), new CRC32C())) {
      ByteStreams.exhaust(
          ByteStreams.limit(checked, Math.max(0, Files.size(path) - Integer.BYTES)));
      return (int) checked.getChecksum().getValue() == new DataInputStream(checked).readInt();
    }
  }

  void checkChecksum() throws IOException {
    if (!hasValidChecksum(path)) {
      throw new IOException(path + " has a wrong checksum");
    }
  }

  /** Returns whether this file yields a later version when applied to {@code current}. */
  boolean isApplicableTo(VersionInfo current) {
    return isSnapshot
        ? info.version() > current.version()
        : info.version() == current.version() + 1 && info.parentId() == current.id();
  }

  /** Reads and verifies the body. A snapshot ignores {@code parent}. */
  MapContent readContent(MapContent parent) throws IOException {
    try (CheckedInputStream checked =
        new CheckedInputStream(
            new BufferedInputStream(Files.newInputStream(path), BUFFER_SIZE), new CRC32C())) {
      DataInputStream input = new DataInputStream(checked);
      boolean hasCodes = readFormatVersion(path, input) != FORMAT_WITHOUT_CODES;
      readHeader(path, input);
      MapContent base = isSnapshot ? MapContent.EMPTY : parent;
      MapSources sources = MapDeltaCodec.readDelta(base.sources(), input);
      int[] codes = new int[hasCodes ? input.readChar() : 0];
      for (int index = 0; index < codes.length; index++) {
        codes[index] = input.readInt();
      }
      if ((int) checked.getChecksum().getValue() != input.readInt()) {
        throw new IOException(path + " has a wrong checksum");
      }
      if (!hasCodes) {
        var topology = new MapTopology(info.version(), sources.computeEffectiveMaps());
        return new MapContent(sources, topology.getLocalityCodes());
      }
      return new MapContent(
          sources, codes.length == 0 ? base.localityCodes() : ImmutableIntArray.copyOf(codes));
    } catch (IllegalArgumentException e) {
      throw new IOException(path + " is corrupt: " + e.getMessage(), e);
    }
  }
}
