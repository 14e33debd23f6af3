package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The SHA-256 of every piece of a title and, from version 2, its {@link FileIndex}. Immutable. The
 * digest, which is the SHA-256 of the encoding, identifies the content. A single file keeps version
 * 1, and so its digest. Passes, tickets and caches are bound to the digest, so further hashes of a
 * registered title are in another document, its tree; see {@link TreeHeader}. docs/pieces.md has
 * the encoding.
 */
public final class Manifest {
  public static final int HASH_BYTES = 32;

  /** No manifest is shorter, and these first bytes give its {@link Layout}. */
  public static final int MAX_HEADER_BYTES = 24;

  private static final int FILE_HEADER_BYTES = 20;
  private static final byte[] MAGIC = "SWMF".getBytes(US_ASCII);
  private static final int FILE_VERSION = 1;
  private static final int DIRECTORY_VERSION = 2;
  private static final Pattern DIGEST_PATTERN = Pattern.compile("[0-9a-f]{64}");

  private final byte[] encoding;
  private final Layout layout;
  private final String digest;
  private volatile byte @Nullable [] compressedEncoding;

  /**
   * What a manifest's header says.
   *
   * @param indexBytes the length of the encoded file index, or 0 for a single file
   */
  public record Layout(long byteCount, int pieceBytes, int indexBytes) {
    public Layout {
      Arguments.checkRange("pieceBytes", pieceBytes, 1, Title.MAX_PIECE_BYTES);
      Arguments.checkRange("byteCount", byteCount, 1, (long) pieceBytes * Limits.MAX_PIECE_COUNT);
      Arguments.checkRange("indexBytes", indexBytes, 0, FileIndex.MAX_ENCODED_BYTES);
    }

    /** Validates the header at the position of {@code buffer}. */
    public static Layout parseHeader(ByteBuffer buffer) {
      ByteBuffer header = buffer.slice();
      if (header.remaining() < MAX_HEADER_BYTES
          || !header.slice(0, MAGIC.length).equals(ByteBuffer.wrap(MAGIC))) {
        throw new IllegalArgumentException("not a manifest: the SWMF header is missing");
      }
      int version = header.getInt(4);
      if (version != FILE_VERSION && version != DIRECTORY_VERSION) {
        throw new IllegalArgumentException(
            "unsupported manifest version " + version + "; expected 1 or 2");
      }
      int indexBytes = version == FILE_VERSION ? 0 : header.getInt(FILE_HEADER_BYTES);
      return new Layout(header.getLong(8), header.getInt(16), indexBytes);
    }

    public int getPieceCount() {
      return (int) Numbers.ceilDiv(byteCount, pieceBytes);
    }

    public int getPieceLength(int piece) {
      Arguments.checkRange("piece", piece, 0, getPieceCount() - 1);
      return (int) Math.min(pieceBytes, byteCount - (long) piece * pieceBytes);
    }

    /** Returns the offset of a piece's hash in the manifest. The index's hash follows the last. */
    public int getHashOffset(int piece) {
      return (indexBytes == 0 ? FILE_HEADER_BYTES : MAX_HEADER_BYTES) + HASH_BYTES * piece;
    }

    public int getManifestLength() {
      return getHashOffset(getPieceCount()) + (indexBytes == 0 ? 0 : HASH_BYTES + indexBytes);
    }
  }

  private Manifest(byte[] encoding) {
    this.encoding = encoding;
    layout = Layout.parseHeader(ByteBuffer.wrap(encoding));
    int expectedLength = layout.getManifestLength();
    Arguments.checkRange("manifest length", encoding.length, expectedLength, expectedLength);
    // A server has no digest to compare with, so it needs this hash to notice a damaged index.
    if (layout.indexBytes > 0 && !matchesHash(getPieceCount(), getIndexEncoding())) {
      throw new IllegalArgumentException("the manifest's file index does not match its hash");
    }
    digest = HexFormat.of().formatHex(hashBytes(ByteBuffer.wrap(encoding)));
  }

  /** Creates a single file's manifest from the concatenated {@link #hashBytes hashes}. */
  public static Manifest fromHashes(long byteCount, int pieceBytes, byte[] hashes) {
    return fromHashes(byteCount, pieceBytes, hashes, null);
  }

  /** Creates a manifest; {@code index} is null for a single file. */
  public static Manifest fromHashes(
      long byteCount, int pieceBytes, byte[] hashes, @Nullable FileIndex index) {
    byte[] indexBytes = index == null ? new byte[0] : index.encode();
    ByteBuffer output =
        ByteBuffer.allocate(MAX_HEADER_BYTES + hashes.length + HASH_BYTES + indexBytes.length)
            .put(MAGIC)
            .putInt(index == null ? FILE_VERSION : DIRECTORY_VERSION)
            .putLong(byteCount)
            .putInt(pieceBytes);
    if (index == null) {
      output.put(hashes);
    } else {
      output.putInt(indexBytes.length).put(hashes);
      output.put(hashBytes(ByteBuffer.wrap(indexBytes))).put(indexBytes);
    }
    return new Manifest(Arrays.copyOf(output.array(), output.position()));
  }

  /** Throws {@link IllegalArgumentException} if {@code encoding} is not exactly one manifest. */
  public static Manifest decode(byte[] encoding) {
    return new Manifest(encoding.clone());
  }

  /** As {@link #decode}, for the result of {@link #compressEncoding}. */
  public static Manifest decompress(byte[] compressed, int maxLength) {
    try (var input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      return new Manifest(input.readNBytes(maxLength));
    } catch (IOException e) {
      throw new IllegalArgumentException("the manifest is not valid gzip: " + e.getMessage(), e);
    }
  }

  /** Returns the SHA-256 of the remaining bytes, without consuming them. */
  public static byte[] hashBytes(ByteBuffer bytes) {
    MessageDigest sha256 = createSha256();
    sha256.update(bytes.duplicate());
    return sha256.digest();
  }

  static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} has the form of a digest. */
  public static void checkDigest(String text) {
    if (!isDigest(text)) {
      throw new IllegalArgumentException("manifestDigest is not 64 lowercase hexadecimal digits");
    }
  }

  public static boolean isDigest(String text) {
    return DIGEST_PATTERN.matcher(text).matches();
  }

  /** Returns whether the remaining bytes of {@code bytes} are exactly the piece. */
  public boolean matchesPiece(int piece, ByteBuffer bytes) {
    return bytes.remaining() == getPieceLength(piece) && matchesHash(piece, bytes);
  }

  public ByteBuffer getPieceHash(int piece) {
    return getEncoding().slice(layout.getHashOffset(piece), HASH_BYTES);
  }

  /** Decodes the file index; returns null for a single file. */
  public @Nullable FileIndex findFileIndex() {
    return layout.indexBytes == 0 ? null : FileIndex.decode(getIndexEncoding());
  }

  /** Returns where an origin has the title's bytes. */
  public OriginFiles listOriginFiles() {
    FileIndex index = findFileIndex();
    return index == null ? OriginFiles.forSingleFile(layout.byteCount) : index.listOriginFiles();
  }

  /** Decodes the tracks, which partition the pieces. A single file has none. */
  public List<Track> getTracks() {
    return layout.indexBytes == 0 ? List.of() : FileIndex.decodeTracks(getIndexEncoding());
  }

  public ByteBuffer getEncoding() {
    return ByteBuffer.wrap(encoding).asReadOnlyBuffer();
  }

  /** Returns the encoding in gzip, which shrinks a file index to about a fifth. It is kept. */
  public ByteBuffer compressEncoding() {
    byte[] compressed = compressedEncoding;
    if (compressed == null) {
      var output = new ByteArrayOutputStream();
      try (var gzip = new GZIPOutputStream(output)) {
        gzip.write(encoding);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      compressed = output.toByteArray();
      compressedEncoding = compressed;
    }
    return ByteBuffer.wrap(compressed).asReadOnlyBuffer();
  }

  /** Returns the digest as 64 lowercase hexadecimal digits. */
  public String getDigest() {
    return digest;
  }

  public Layout getLayout() {
    return layout;
  }

  public long getByteCount() {
    return layout.byteCount;
  }

  public int getPieceBytes() {
    return layout.pieceBytes;
  }

  public int getPieceCount() {
    return layout.getPieceCount();
  }

  public int getPieceLength(int piece) {
    return layout.getPieceLength(piece);
  }

  private boolean matchesHash(int piece, ByteBuffer bytes) {
    return getPieceHash(piece).equals(ByteBuffer.wrap(hashBytes(bytes)));
  }

  private ByteBuffer getIndexEncoding() {
    return getEncoding().slice(encoding.length - layout.indexBytes, layout.indexBytes);
  }
}
