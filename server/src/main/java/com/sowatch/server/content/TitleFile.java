package com.sowatch.server.content;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.FileStamp;
import com.sowatch.source.storage.StoredPiece;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One title in a content directory, the file {@code ID.title}: the magic {@code SWTF}, a 32-bit
 * version, a 64-bit seal, the manifest, then the content. The seal is the modification time, in
 * epoch seconds, that the file was given after its content was hashed. Any later write changes that
 * time, so a server can trust a sealed file at startup without reading it.
 */
record TitleFile(Path path, Manifest.Layout layout, boolean isSealed)
    implements StoredPiece.HashSource {
  private static final byte[] MAGIC = "SWTF".getBytes(US_ASCII);
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 16;
  private static final Pattern NAME_PATTERN = Pattern.compile("(0|[1-9][0-9]{0,6})\\.title");

  /** The file was read, and its bytes are not a title file's. Reading it again cannot help. */
  static final class FormatException extends IOException {
    private static final long serialVersionUID = 1;

    FormatException(@Nullable String message) {
      super(message);
    }
  }

  /** Another title's file has matching hashes of its own, and may replace this between scans. */
  private record ScannedHashes(TitleFile title, ContentDirectory.FileVersion version)
      implements StoredPiece.HashSource {
    @Override
    public ByteBuffer readHash(FileChannel file, int piece) throws IOException {
      if (!FileStamp.readStamp(title.path).equals(version.stamp())
          && !title.readDigest().equals(version.digest())) {
        return ByteBuffer.allocate(0); // No piece has this hash.
      }
      return title.readHash(file, piece);
    }
  }

  static Path resolvePath(Path contentDirectory, int titleId) {
    return contentDirectory.resolve(titleId + ".title");
  }

  static OptionalInt parseTitleId(Path path) {
    Matcher matcher = NAME_PATTERN.matcher(path.getFileName().toString());
    int titleId = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
    return titleId >= 0 && titleId <= Limits.MAX_TITLE_ID
        ? OptionalInt.of(titleId)
        : OptionalInt.empty();
  }

  static boolean hasMagic(Path path) throws IOException {
    return Arrays.equals(MoreFiles.asByteSource(path).slice(0, MAGIC.length).read(), MAGIC);
  }

  static long getContentOffset(Manifest.Layout layout) {
    return HEADER_BYTES + (long) layout.getManifestLength();
  }

  /** Reads and validates the headers of the file and of its manifest. */
  static TitleFile readHeader(Path path) throws IOException {
    // Opening a named pipe would block.
    if (!Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
      throw new FormatException("not a regular file");
    }
    try (FileChannel file = FileChannel.open(path)) {
      ByteBuffer header =
          FileIo.readFully(file, 0, ByteBuffer.allocate(HEADER_BYTES + Manifest.MAX_HEADER_BYTES));
      if (!header.slice(0, MAGIC.length).equals(ByteBuffer.wrap(MAGIC))) {
        throw new FormatException("not a title file: the SWTF header is missing");
      }
      if (header.getInt(4) != VERSION) {
        throw new FormatException(
            "unsupported title file version " + header.getInt(4) + "; expected " + VERSION);
      }
      var layout = Manifest.Layout.parseHeader(header.position(HEADER_BYTES));
      boolean isSealed =
          Files.getLastModifiedTime(path).toInstant().getEpochSecond() == header.getLong(8)
              && file.size() == getContentOffset(layout) + layout.byteCount();
      return new TitleFile(path, layout, isSealed);
    } catch (IllegalArgumentException | EOFException e) {
      throw new FormatException(e.getMessage());
    }
  }

  /** Completes a file whose content is written, and makes it durable. */
  static void sealFile(Path path, FileChannel file, Manifest manifest) throws IOException {
    // In the past, so that a write within the current second also breaks the seal.
    long sealSeconds = Instant.now().getEpochSecond() - 2;
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    FileIo.writeFully(file, 0, header.put(MAGIC).putInt(VERSION).putLong(sealSeconds).flip());
    FileIo.writeFully(file, HEADER_BYTES, manifest.getEncoding());
    Files.setLastModifiedTime(path, FileTime.from(Instant.ofEpochSecond(sealSeconds)));
    file.force(true);
  }

  Manifest readManifest() throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      ByteBuffer encoding = ByteBuffer.allocate(layout.getManifestLength());
      return Manifest.decode(FileIo.readFully(file, HEADER_BYTES, encoding).array());
    } catch (IllegalArgumentException | EOFException e) {
      throw new FormatException(e.getMessage());
    }
  }

  /** Returns the digest of the stored manifest, without loading or validating that. */
  String readDigest() throws IOException {
    return MoreFiles.asByteSource(path)
        .slice(HEADER_BYTES, layout.getManifestLength())
        .hash(Hashing.sha256())
        .toString();
  }

  /** Returns the manifest of the stored content and file index, whatever the stored hashes are. */
  Manifest computeManifest() throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      ByteBuffer hashes = ByteBuffer.allocate(layout.getPieceCount() * Manifest.HASH_BYTES);
      ByteBuffer buffer = ByteBuffer.allocate(layout.getPieceLength(0));
      for (int index = 0; index < layout.getPieceCount(); index++) {
        StoredPiece piece = locatePiece(index);
        hashes.put(
            Manifest.hashBytes(
                FileIo.readFully(file, piece.offset(), buffer.slice(0, piece.length()))));
      }
      ByteBuffer index =
          FileIo.readFully(
              file,
              getContentOffset(layout) - layout.indexBytes(),
              ByteBuffer.allocate(layout.indexBytes()));
      return Manifest.fromHashes(
          layout.byteCount(),
          layout.pieceBytes(),
          hashes.array(),
          index.hasRemaining() ? FileIndex.decode(index) : null);
    } catch (IllegalArgumentException | EOFException e) {
      throw new FormatException(e.getMessage());
    }
  }

  StoredPiece locatePiece(int piece) {
    long offset = getContentOffset(layout) + (long) piece * layout.pieceBytes();
    return new StoredPiece(piece, layout.getPieceLength(piece), path, offset, this);
  }

  /** Like {@link #locatePiece}. The piece is damaged once the file has another manifest. */
  StoredPiece locateScannedPiece(int piece, ContentDirectory.FileVersion version) {
    StoredPiece stored = locatePiece(piece);
    return new StoredPiece(
        piece, stored.length(), path, stored.offset(), new ScannedHashes(this, version));
  }

  @Override
  public ByteBuffer readHash(FileChannel file, int piece) throws IOException {
    return FileIo.readFully(
        file, HEADER_BYTES + layout.getHashOffset(piece), ByteBuffer.allocate(Manifest.HASH_BYTES));
  }
}
