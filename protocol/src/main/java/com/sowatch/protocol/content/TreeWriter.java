package com.sowatch.protocol.content;

import static com.sowatch.protocol.content.Manifest.HASH_BYTES;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes a title's tree, and keeps only one hash of each piece in memory. Servers rebuild trees
 * whose roots are registered already, so the output for a given title must never change.
 */
public final class TreeWriter {
  /** Takes the parts of a tree, in any order and from any thread. */
  @FunctionalInterface
  public interface Output {
    /** The position of {@code bytes} is 0. */
    void writeBytes(long offset, ByteBuffer bytes) throws IOException;
  }

  private static final int MIN_PAGE_BYTES = 4_096;

  /** About what a page adds to the header. With it, the header is about as long as a page. */
  private static final int PAGE_OVERHEAD_BYTES = 64;

  private final Manifest.Layout layout;
  private final Output output;
  private final List<Track> tracks;
  private final String entryPath;
  private final List<TreeHeader.Page> pages = new ArrayList<>();
  private final ByteBuffer pieceNodes;
  private final long recordsOffset;

  /** Writes the directory. {@code index} is null for a single file. */
  public TreeWriter(Manifest.Layout layout, @Nullable FileIndex index, Output output)
      throws IOException {
    this.layout = layout;
    this.output = output;
    tracks = index == null ? List.of() : index.tracks();
    entryPath = index == null ? "" : index.files().get(0).path();
    pieceNodes = ByteBuffer.allocate(layout.getPieceCount() * HASH_BYTES);
    recordsOffset = writeDirectory(splitPages(index == null ? List.of() : index.files()));
  }

  /** Pieces of one block gain nothing by a tree, which could even be larger than they are. */
  public static boolean needsTree(int pieceBytes) {
    return pieceBytes > Title.BLOCK_BYTES;
  }

  /** Call once for each piece, from any thread. It does not consume {@code bytes}. */
  public void addPiece(int piece, ByteBuffer bytes) throws IOException {
    BlockHashes hashes = BlockHashes.fromPiece(layout, piece, bytes);
    pieceNodes.put(piece * HASH_BYTES, hashes.computeNode(), 0, HASH_BYTES);
    ByteBuffer padded = ByteBuffer.allocate(BlockHashes.computeSiblingsOffset(layout));
    output.writeBytes(locateRecord(piece), padded.put(hashes.getHashes()).clear());
  }

  /** Completes the tree. Every call of {@link #addPiece} must have happened before. */
  public TreeRoot finishTree(String manifestDigest) throws IOException {
    List<ByteBuffer> levels = computeLevels();
    int treeHeight = levels.size() - 1;
    for (int piece = 0; piece < layout.getPieceCount(); piece++) {
      ByteBuffer siblings = ByteBuffer.allocate(treeHeight * HASH_BYTES);
      for (int height = 0; height < treeHeight; height++) {
        siblings.put(findNode(levels.get(height), (piece >> height) ^ 1));
      }
      output.writeBytes(
          locateRecord(piece) + BlockHashes.computeSiblingsOffset(layout), siblings.flip());
    }
    var header =
        new TreeHeader(
            manifestDigest,
            layout,
            levels.get(treeHeight),
            recordsOffset,
            tracks,
            entryPath,
            pages);
    TreePart part = writePart(0, header.encode());
    byte[] digest = new byte[HASH_BYTES];
    part.hash().get(digest);
    return new TreeRoot(HexFormat.of().formatHex(digest), part.length());
  }

  private long locateRecord(int piece) {
    return recordsOffset + (long) piece * BlockHashes.computeRecordBytes(layout);
  }

  /** Returns the concatenated nodes of each height. */
  private List<ByteBuffer> computeLevels() {
    List<ByteBuffer> levels = new ArrayList<>(List.of(pieceNodes));
    for (int height = 1; height <= BlockHashes.computeTreeHeight(layout); height++) {
      ByteBuffer children = levels.get(height - 1);
      int nodeCount = Numbers.ceilDiv(layout.getPieceCount(), 1 << height);
      ByteBuffer nodes = ByteBuffer.allocate(nodeCount * HASH_BYTES);
      for (int node = 0; node < nodeCount; node++) {
        nodes.put(
            TreeHash.joinNodes(
                node << height,
                height,
                findNode(children, 2 * node),
                findNode(children, 2 * node + 1)));
      }
      levels.add(nodes.flip());
    }
    return levels;
  }

  /** An absent node is all zeros. */
  private static ByteBuffer findNode(ByteBuffer level, int index) {
    return index * HASH_BYTES < level.limit()
        ? level.slice(index * HASH_BYTES, HASH_BYTES)
        : ByteBuffer.allocate(HASH_BYTES);
  }

  private static List<List<FileIndex.Entry>> splitPages(List<FileIndex.Entry> files) {
    Map<String, FileIndex.Entry> filesByPath = new TreeMap<>(TreeHeader.PATH_ORDER);
    files.forEach(file -> filesByPath.put(file.path(), file));
    long balancedBytes =
        (long) Math.sqrt((double) PAGE_OVERHEAD_BYTES * countEncodedBytes(filesByPath.values()));
    List<List<FileIndex.Entry>> filesByPage = new ArrayList<>();
    long pageBytes = Long.MAX_VALUE;
    for (FileIndex.Entry file : filesByPath.values()) {
      if (pageBytes >= Math.max(MIN_PAGE_BYTES, balancedBytes)) {
        filesByPage.add(new ArrayList<>());
        pageBytes = 0;
      }
      filesByPage.get(filesByPage.size() - 1).add(file);
      pageBytes += TreeFile.computeEncodedLength(file);
    }
    return filesByPage;
  }

  private static int countEncodedBytes(Collection<FileIndex.Entry> files) {
    return files.stream().mapToInt(TreeFile::computeEncodedLength).sum();
  }

  /** Writes the pages and then the large heads. Returns the offset after them. */
  private long writeDirectory(List<List<FileIndex.Entry>> filesByPage) throws IOException {
    List<String> firstPaths = filesByPage.stream().map(files -> files.get(0).path()).toList();
    long pageOffset = TreeHeader.computeEncodedLength(tracks, entryPath, firstPaths);
    long headOffset =
        pageOffset + filesByPage.stream().mapToLong(TreeWriter::countEncodedBytes).sum();
    for (List<FileIndex.Entry> files : filesByPage) {
      ByteBuffer page = ByteBuffer.allocate(countEncodedBytes(files));
      for (FileIndex.Entry file : files) {
        TreePart headPart = null;
        if (file.head().remaining() > TreeFile.MAX_INLINE_HEAD_BYTES) {
          headPart = writePart(headOffset, file.head());
          headOffset += headPart.length();
        }
        new TreeFile(file, headPart).encodeFile(page);
      }
      pages.add(new TreeHeader.Page(files.get(0).path(), writePart(pageOffset, page.flip())));
      pageOffset += page.limit();
    }
    return headOffset;
  }

  private TreePart writePart(long offset, ByteBuffer bytes) throws IOException {
    TreePart part = TreePart.fromBytes(offset, bytes);
    output.writeBytes(offset, bytes);
    return part;
  }
}
