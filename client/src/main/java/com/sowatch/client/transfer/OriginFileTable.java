package com.sowatch.client.transfer;

import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.OriginAccess;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.content.TreeFile;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.origin.OriginException;
import com.sowatch.source.origin.OriginRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which files of an origin hold a piece of the open title, and their signatures. Until the
 * manifest is there, it uses the tree's pages, or asks the account service piece by piece. Then it
 * needs that only to renew signatures. Thread-safe.
 */
final class OriginFileTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OriginFileTable.class);

  private static final int MAX_LIST_BYTES = 256 << 20;
  private static final int MAX_PIECE_LIST_COUNT = 64;
  private static final int RETRY_DELAY_MS = 5_000;

  private record SignedList(OriginAccess access, OriginFiles files) {}

  private record PieceKey(int piece, String signatureTag) {}

  private final OriginConnections connections;
  private final OriginDownloader.TitleState title;
  private final Map<PieceKey, OriginFiles> pieceLists = new ConcurrentHashMap<>();
  private final NavigableMap<Long, OriginFiles.Extent> pageFilesByOffset =
      new ConcurrentSkipListMap<>();
  private final AtomicBoolean isFetchingSignedList = new AtomicBoolean();
  private volatile @Nullable OriginFiles manifestList;
  private volatile @Nullable SignedList signedList;
  private volatile boolean isClosed;

  OriginFileTable(OriginConnections connections, OriginDownloader.TitleState title) {
    this.connections = connections;
    this.title = title;
  }

  /**
   * Returns files that include the title's bytes from {@code start} to before {@code end}, which
   * are in one piece. It may block, until {@code fetch} is cancelled.
   */
  OriginFiles loadFiles(
      TitleDescriptor descriptor, OriginAccess access, long start, long end, HttpFetch fetch)
      throws IOException {
    if (!title.isDirectory()) {
      return OriginFiles.forSingleFile(descriptor.title().byteCount());
    }
    SignedList signed = signedList;
    Manifest manifest = title.findManifest();
    if (access.signatureTag().isEmpty() && manifest != null) {
      return getManifestList(manifest);
    }
    // Earlier signatures stay valid while their successors are fetched.
    if (signed != null && hasEqualOrigins(signed.access, access)) {
      return signed.files;
    }
    OriginFiles known = access.signatureTag().isEmpty() ? findInPages(start, end) : null;
    if (known != null) {
      return known;
    }
    int piece = (int) (start / descriptor.title().pieceBytes());
    var key = new PieceKey(piece, access.signatureTag());
    OriginFiles files = pieceLists.get(key);
    if (files == null) {
      files =
          fetchList(descriptor, "piece-files?tag=" + key.signatureTag + "&piece=" + piece, fetch);
      if (pieceLists.size() >= MAX_PIECE_LIST_COUNT) {
        pieceLists.clear();
      }
      pieceLists.put(key, files);
    }
    return files;
  }

  void addPage(ByteBuffer page) {
    TreeFile.listExtents(page).forEach(file -> pageFilesByOffset.put(file.titleOffset(), file));
  }

  /** Fetches the signatures of all files in the background, unless it has the descriptor's. */
  void updateSignatures() {
    if (findOutdatedDescriptor() != null && isFetchingSignedList.compareAndSet(false, true)) {
      OriginClient.EXECUTOR.execute(this::fetchSignedList);
    }
  }

  void close() {
    isClosed = true;
  }

  /** Returns null if there is a gap, which may be padding or a file of another page. */
  private @Nullable OriginFiles findInPages(long start, long end) {
    List<OriginFiles.Extent> files = new ArrayList<>();
    for (long position = start;
        position < end;
        position = files.get(files.size() - 1).getTitleEnd()) {
      Map.Entry<Long, OriginFiles.Extent> floor = pageFilesByOffset.floorEntry(position);
      if (floor == null || floor.getValue().getTitleEnd() <= position) {
        return null;
      }
      files.add(floor.getValue());
    }
    return new OriginFiles(files);
  }

  private @Nullable TitleDescriptor findOutdatedDescriptor() {
    TitleDescriptor descriptor = title.getDescriptor();
    String tag = descriptor.origins() == null ? "" : descriptor.origins().signatureTag();
    SignedList signed = signedList;
    return isClosed
            || tag.isEmpty()
            || title.findManifest() == null
            || (signed != null && signed.access.signatureTag().equals(tag))
        ? null
        : descriptor;
  }

  private void fetchSignedList() {
    TitleDescriptor descriptor = findOutdatedDescriptor();
    int delayMs = 0;
    try {
      if (descriptor != null) {
        OriginAccess access = Objects.requireNonNull(descriptor.origins());
        signedList =
            new SignedList(
                access, fetchList(descriptor, "files?tag=" + access.signatureTag(), null));
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot fetch the signatures of the title's files: {}", e.getMessage());
      delayMs = RETRY_DELAY_MS;
    }
    CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, OriginClient.EXECUTOR)
        .execute(() -> {
          isFetchingSignedList.set(false);
          updateSignatures();
        });
  }

  private OriginFiles fetchList(
      TitleDescriptor descriptor, String reference, @Nullable HttpFetch fetch) throws IOException {
    try (OriginRequest request = connections.createServiceRequest(descriptor, reference)) {
      if (fetch != null) {
        fetch.attachRequest(request::close, request::getConnectedMs);
      }
      try {
        return OriginAccess.decodeFiles(request.readFile(MAX_LIST_BYTES, ignored -> {}));
      } catch (OriginException | IllegalArgumentException e) {
        if (request.getStatus() == 409) {
          title.requestDescriptor();
        }
        // Not an OriginException, since the origin is not at fault.
        throw new IOException("cannot list the origin's files: " + e.getMessage(), e);
      }
    }
  }

  private OriginFiles getManifestList(Manifest manifest) {
    OriginFiles files = manifestList;
    if (files == null) {
      files = manifest.listOriginFiles();
      manifestList = files;
    }
    return files;
  }

  private static boolean hasEqualOrigins(OriginAccess first, OriginAccess second) {
    UnaryOperator<URI> remover = url -> TitleOrigins.replaceQuery(url, null);
    return first.getOrigins().mapUrls(remover).equals(second.getOrigins().mapUrls(remover));
  }
}
