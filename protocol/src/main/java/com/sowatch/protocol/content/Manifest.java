package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Title;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The SHA-256 of every piece of a title. Immutable. The encoding is big-endian: the magic {@code
 * SWMF}, a 32-bit version, the 64-bit byte count, the 32-bit piece length, then the hashes in
 * order. The digest, which is the SHA-256 of the encoding, identifies the content.
 */
public final class Manifest {
  public static final int HASH_BYTES = 32;
  public static final int HEADER_BYTES = 20;

  private static final byte[] MAGIC = "SWMF".getBytes(US_ASCII);
  private static final int VERSION = 1;
  private static final Pattern DIGEST_PATTERN = Pattern.compile("[0-9a-f]{64}");

  private final byte[] encoding;
  private final long byteCount;
  private final int pieceBytes;
  private final String digest;

  private Manifest(byte[] encoding) {
    this.encoding = encoding;
    int expectedLength = readEncodedLength(ByteBuffer.wrap(encoding));
    Arguments.checkRange("manifest length", encoding.length, expectedLength, expectedLength);
    byteCount = ByteBuffer.wrap(encoding).getLong(8);
    pieceBytes = ByteBuffer.wrap(encoding).getInt(16);
    digest = HexFormat.of().formatHex(hashBytes(ByteBuffer.wrap(encoding)));
  }

  /** Creates a manifest from the concatenated {@link #hashBytes hashes} of the pieces. */
  public static Manifest fromHashes(long byteCount, int pieceBytes, byte[] hashes) {
    return new Manifest(
        ByteBuffer.allocate(HEADER_BYTES + hashes.length)
            .put(MAGIC)
            .putInt(VERSION)
            .putLong(byteCount)
            .putInt(pieceBytes)
            .put(hashes)
            .array());
  }

  /** Throws {@link IllegalArgumentException} if {@code encoding} is not exactly one manifest. */
  public static Manifest decode(byte[] encoding) {
    return new Manifest(encoding.clone());
  }

  /** Validates the header at the position of {@code buffer}, and returns the manifest's length. */
  public static int readEncodedLength(ByteBuffer buffer) {
    ByteBuffer header = buffer.slice();
    if (header.remaining() < HEADER_BYTES
        || !header.slice(0, MAGIC.length).equals(ByteBuffer.wrap(MAGIC))) {
      throw new IllegalArgumentException("not a manifest: the SWMF header is missing");
    }
    if (header.getInt(4) != VERSION) {
      throw new IllegalArgumentException(
          "unsupported manifest version " + header.getInt(4) + "; expected " + VERSION);
    }
    return getEncodedLength(header.getLong(8), header.getInt(16));
  }

  /** Returns the length of the manifest of such content, after checking both limits. */
  public static int getEncodedLength(long byteCount, int pieceBytes) {
    Arguments.checkRange("pieceBytes", pieceBytes, 1, Title.MAX_PIECE_BYTES);
    Arguments.checkRange("byteCount", byteCount, 1, (long) pieceBytes * Limits.MAX_PIECE_COUNT);
    return HEADER_BYTES + HASH_BYTES * (int) Numbers.ceilDiv(byteCount, pieceBytes);
  }

  /** Returns the SHA-256 of the remaining bytes, without consuming them. */
  public static byte[] hashBytes(ByteBuffer bytes) {
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      sha256.update(bytes.duplicate());
      return sha256.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} has the form of a digest. */
  public static void checkDigest(String text) {
    if (!DIGEST_PATTERN.matcher(text).matches()) {
      throw new IllegalArgumentException("manifestDigest is not 64 lowercase hexadecimal digits");
    }
  }

  /** Returns whether the remaining bytes of {@code bytes} are exactly the piece. */
  public boolean matchesPiece(int piece, ByteBuffer bytes) {
    int offset = HEADER_BYTES + piece * HASH_BYTES;
    return bytes.remaining() == getPieceLength(piece)
        && Arrays.equals(hashBytes(bytes), 0, HASH_BYTES, encoding, offset, offset + HASH_BYTES);
  }

  public ByteBuffer getEncoding() {
    return ByteBuffer.wrap(encoding).asReadOnlyBuffer();
  }

  /** Returns the digest as 64 lowercase hexadecimal digits. */
  public String getDigest() {
    return digest;
  }

  public long getByteCount() {
    return byteCount;
  }

  public int getPieceBytes() {
    return pieceBytes;
  }

  public int getPieceCount() {
    return (encoding.length - HEADER_BYTES) / HASH_BYTES;
  }

  public int getPieceLength(int piece) {
    Arguments.checkRange("piece", piece, 0, getPieceCount() - 1);
    return (int) Math.min(pieceBytes, byteCount - (long) piece * pieceBytes);
  }
}
