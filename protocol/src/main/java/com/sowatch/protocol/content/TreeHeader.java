package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Track;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first part of a title's tree. It locates and authenticates every other part, so any of them
 * takes one range request to a host that needs no trust. docs/pieces.md has the encoding.
 *
 * @param rootNode the top of the binary hash tree over the pieces
 * @param entryPath the playlist that a player opens; empty for a single file, like {@code tracks}
 *     and {@code pages}
 */
public record TreeHeader(
    String manifestDigest,
    Manifest.Layout layout,
    ByteBuffer rootNode,
    long recordsOffset,
    List<Track> tracks,
    String entryPath,
    List<Page> pages) {
  /** The manifest's digest follows the magic number and the version. */
  public static final int MANIFEST_DIGEST_OFFSET = 8;

  /** Shorter paths come first, so that segments with unpadded numbers are consecutive too. */
  static final Comparator<String> PATH_ORDER =
      Comparator.comparing(
          path -> path.getBytes(UTF_8),
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(Arrays::compareUnsigned));

  private static final byte[] MAGIC = "SWHT".getBytes(US_ASCII);
  private static final int VERSION = 1;
  private static final int FIXED_BYTES = 96;

  /** A directory page has the files from {@code firstPath} to before the next page's. */
  public record Page(String firstPath, TreePart part) {}

  public TreeHeader {
    rootNode = rootNode.slice().asReadOnlyBuffer();
    tracks = List.copyOf(tracks);
    pages = List.copyOf(pages);
  }

  /** Throws {@link IllegalArgumentException} unless {@code bytes} are the header of the root. */
  public static TreeHeader decode(TreeRoot root, byte[] bytes) {
    ByteBuffer input = root.locateHeader().verifyBytes(bytes);
    try {
      if (!FileIndex.takeBytes(input, MAGIC.length).equals(ByteBuffer.wrap(MAGIC))
          || input.getInt() != VERSION) {
        throw new IllegalArgumentException("not the header of a tree of version " + VERSION);
      }
      byte[] digest = new byte[Manifest.HASH_BYTES];
      input.get(digest);
      return new TreeHeader(
          HexFormat.of().formatHex(digest),
          new Manifest.Layout(input.getLong(), input.getInt(), input.getInt()),
          FileIndex.takeBytes(input, Manifest.HASH_BYTES),
          input.getLong(),
          FileIndex.decodeTracks(input),
          FileIndex.decodePath(input),
          decodePages(input));
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("the tree's header is truncated", e);
    }
  }

  @Override
  public ByteBuffer rootNode() {
    return rootNode.duplicate();
  }

  /** Returns the only page that can have {@code path}, or null. */
  public @Nullable TreePart locatePage(String path) {
    TreePart part = null;
    for (Page page : pages) {
      if (PATH_ORDER.compare(page.firstPath, path) > 0) {
        break;
      }
      part = page.part;
    }
    return part;
  }

  /** Returns the offset of the {@link BlockHashes#computeRecordBytes} bytes of a piece's record. */
  public long locateRecord(int piece) {
    return recordsOffset + (long) piece * BlockHashes.computeRecordBytes(layout);
  }

  static int computeEncodedLength(List<Track> tracks, String entryPath, List<String> firstPaths) {
    return FIXED_BYTES
        + FileIndex.computeTracksLength(tracks)
        + FileIndex.computePathLength(entryPath)
        + Integer.BYTES
        + firstPaths.stream()
            .mapToInt(path -> FileIndex.computePathLength(path) + TreePart.ENCODED_BYTES)
            .sum();
  }

  ByteBuffer encode() {
    List<String> firstPaths = pages.stream().map(Page::firstPath).toList();
    ByteBuffer output = ByteBuffer.allocate(computeEncodedLength(tracks, entryPath, firstPaths));
    output.put(MAGIC).putInt(VERSION).put(HexFormat.of().parseHex(manifestDigest));
    output.putLong(layout.byteCount()).putInt(layout.pieceBytes()).putInt(layout.indexBytes());
    output.put(rootNode()).putLong(recordsOffset);
    FileIndex.encodeTracks(tracks, output);
    FileIndex.encodePath(entryPath, output);
    output.putInt(pages.size());
    for (Page page : pages) {
      FileIndex.encodePath(page.firstPath, output);
      output.putLong(page.part.offset()).putInt(page.part.length()).put(page.part.hash());
    }
    return output.flip();
  }

  private static List<Page> decodePages(ByteBuffer input) {
    List<Page> pages = new ArrayList<>();
    for (int count = input.getInt(); count > 0; count--) {
      pages.add(
          new Page(
              FileIndex.decodePath(input),
              new TreePart(
                  input.getLong(),
                  input.getInt(),
                  FileIndex.takeBytes(input, Manifest.HASH_BYTES))));
    }
    return pages;
  }
}
