package com.sowatch.client;

import com.sowatch.client.transfer.MetadataRequest;
import com.sowatch.client.transfer.OriginDownloader;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.content.BlockHashes;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TreeFile;
import com.sowatch.protocol.content.TreeHeader;
import com.sowatch.protocol.content.TreePart;
import com.sowatch.protocol.content.TreeRoot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The hashes and the file index of an open title. With a tree, it opens with the tree's header, and
 * fetches the parts that reads need until the whole manifest is there. The manifest also stands in
 * for a tree that the servers do not supply. Thread-safe; never block on the event loop.
 */
@SuppressWarnings("UndefinedEquals") // runningFetches compares futures by identity.
final class TitleMetadata implements TitleFiles.Index, OriginDownloader.TitleState {
  /** A manifest of this size delays no start, and so is fetched before the title opens. */
  private static final int MAX_EAGER_MANIFEST_BYTES = 16 * 1_024;

  private static final int RETRY_DELAY_MS = 2_000;

  /** It gets no work for a title without origins. */
  final OriginDownloader origins;

  private final MetadataProvider provider;
  private final TitleGrant grant;
  private final Duration readTimeout;
  private final TitleDescriptor descriptor;

  /** It fails only when the title closes. */
  private final CompletableFuture<Manifest> manifest = new CompletableFuture<>();

  /** Completes once the title can be read, or fails with the fetch that would have allowed that. */
  private final CompletableFuture<@Nullable Void> opening = new CompletableFuture<>();

  private final Set<CompletableFuture<?>> runningFetches = ConcurrentHashMap.newKeySet();
  private final Map<TreePart, CompletableFuture<ByteBuffer>> parts = new ConcurrentHashMap<>();
  private @Nullable CompletableFuture<TreeHeader> header;
  private TitleFiles.@Nullable Index manifestIndex;
  private boolean isManifestRequested;
  private volatile boolean isClosed;
  private volatile boolean wasHeaderRefused;

  private TitleMetadata(MetadataProvider provider, TitleGrant grant, Duration readTimeout) {
    this.provider = provider;
    this.grant = grant;
    this.readTimeout = readTimeout;
    descriptor = grant.getDescriptor();
    origins = new OriginDownloader(provider.origins, this);
  }

  /** Starts the renewals of {@code grant}, and blocks for the header or the manifest. */
  static TitleMetadata open(MetadataProvider provider, TitleGrant grant, Duration readTimeout)
      throws IOException {
    var metadata = new TitleMetadata(provider, grant, readTimeout);
    grant.startRenewals(() -> {}, metadata::close);
    try {
      metadata.startOpening();
      Futures.awaitResult(metadata.opening, MetadataProvider.NO_TIMEOUT);
      grant.checkAccess();
      return metadata;
    } catch (IOException e) {
      metadata.close();
      grant.checkAccess();
      throw e;
    }
  }

  boolean hasTree() {
    return descriptor.tree() != null;
  }

  /** Returns whether the servers have answered that they lack the tree, or with other bytes. */
  boolean isTreeRefused() {
    return wasHeaderRefused && findHeader() == null;
  }

  @Override
  public TitleDescriptor getDescriptor() {
    return grant.getDescriptor();
  }

  @Override
  public void requestDescriptor() {
    grant.requestUrgentRenewal();
  }

  /** A single file has none. */
  List<Track> getTracks() {
    Manifest known = findManifest();
    return known != null ? known.getTracks() : Objects.requireNonNull(findHeader()).tracks();
  }

  @Override
  public @Nullable Manifest findManifest() {
    return findResult(manifest);
  }

  /** Runs {@code listener} once the manifest is there, and cached if the disk allows that. */
  void addManifestListener(Runnable listener) {
    var unused = manifest.thenRun(listener);
  }

  /** Fetches the manifest until that succeeds or the title closes. Repeated calls do nothing. */
  synchronized void requestManifest() {
    if (!isManifestRequested && !manifest.isDone()) {
      isManifestRequested = true;
      fetchManifest();
    }
  }

  Manifest awaitManifest() throws IOException {
    requestManifest();
    return awaitResult(manifest);
  }

  CompletableFuture<BlockHashes> fetchHashes(int piece, Runnable refusalListener) {
    return fetchHeader()
        .thenCompose(known ->
            fetchRange(
                known.locateRecord(piece),
                BlockHashes.computeRecordBytes(known.layout()),
                bytes -> BlockHashes.fromRecord(known, piece, bytes),
                refusalListener));
  }

  @Override
  public boolean isDirectory() {
    return !getTracks().isEmpty();
  }

  @Override
  public String getEntryPath() {
    TreeHeader known = findHeader();
    return known == null || known.pages().isEmpty()
        ? getManifestIndex().getEntryPath()
        : known.entryPath();
  }

  @Override
  public List<FileIndex.Entry> listEntries() throws IOException {
    if (isDirectory()) {
      awaitManifest();
    }
    return getManifestIndex().listEntries();
  }

  @Override
  public Optional<FileIndex.Entry> findEntry(String path) throws IOException {
    if (findManifest() != null || !isDirectory()) {
      return getManifestIndex().findEntry(path);
    }
    TreePart pagePart = Objects.requireNonNull(findHeader()).locatePage(path);
    ByteBuffer page = pagePart == null ? ByteBuffer.allocate(0) : awaitPart(pagePart);
    TreeFile file = page == null ? null : TreeFile.findInPage(page, path);
    if (file != null) {
      origins.addPage(Objects.requireNonNull(page));
      FileIndex.Entry entry = file.entry();
      ByteBuffer head = file.headPart() == null ? entry.head() : awaitPart(file.headPart());
      if (head != null) {
        return Optional.of(new FileIndex.Entry(path, head, entry.tailOffset(), entry.tailLength()));
      }
    } else if (page != null && StandardCharsets.US_ASCII.newEncoder().canEncode(path)) {
      return Optional.empty();
    }
    // A canonically equivalent path may be in any page.
    awaitManifest();
    return getManifestIndex().findEntry(path);
  }

  /** Returns whether a page of the file index, or a file's head, is being fetched. */
  boolean isFetchingIndex() {
    return parts.values().stream().anyMatch(part -> !part.isDone());
  }

  /** Ends all fetches, and fails the calls that wait for them. */
  void close() {
    isClosed = true;
    origins.close();
    var failure = new ClosedChannelException();
    opening.completeExceptionally(failure);
    manifest.completeExceptionally(failure);
    runningFetches.forEach(fetch -> fetch.completeExceptionally(failure));
  }

  private void startOpening() {
    var unused =
        manifest.thenRun(() -> {
          parts.clear();
          origins.updateSignatures();
          opening.complete(null);
        });
    origins.connectInAdvance();
    Manifest cached = provider.findCachedManifest(descriptor);
    if (cached != null) {
      manifest.complete(cached);
    } else if (!hasTree() || provider.isTitleCached(descriptor)) {
      requestManifest();
    } else {
      var unusedHeader = fetchHeader().whenComplete(this::onFirstHeader);
    }
  }

  private void onFirstHeader(@Nullable TreeHeader known, @Nullable Throwable error) {
    if (known == null) {
      if (!wasHeaderRefused) {
        opening.completeExceptionally(error);
      }
      return;
    }
    // A start overlaps requests for the hashes and the bytes of one or two tracks.
    provider.eventLoop.execute(
        () -> provider.openSpareConnections(known.tracks().size() > 1 ? 3 : 1));
    if (known.layout().getManifestLength() <= MAX_EAGER_MANIFEST_BYTES) {
      requestManifest();
    } else {
      opening.complete(null);
      TreePart entryPage = known.locatePage(known.entryPath());
      if (entryPage != null) {
        var unused = fetchPart(entryPage);
      }
    }
  }

  private void fetchManifest() {
    var unused =
        startFetch(MetadataRequest.forManifest(descriptor), true, () -> {})
            .thenCompose(fetched -> provider.storeManifest(descriptor, fetched))
            .whenComplete((stored, error) -> {
              if (error == null) {
                manifest.complete(stored);
              } else if (!opening.completeExceptionally(error) && !isClosed) {
                var unusedRetry =
                    provider.eventLoop.schedule(
                        this::fetchManifest, RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
              }
            });
  }

  private synchronized CompletableFuture<TreeHeader> fetchHeader() {
    if (header == null || header.isCompletedExceptionally()) {
      TreeRoot root = Objects.requireNonNull(descriptor.tree());
      MetadataRequest<TreeHeader> request =
          MetadataRequest.forTreeRange(
              descriptor.title().id(),
              0,
              root.headerBytes(),
              bytes -> {
                TreeHeader decoded = TreeHeader.decode(root, bytes);
                if (!descriptor.matchesTree(decoded)) {
                  throw new IllegalArgumentException("the tree is of another manifest");
                }
                return decoded;
              });
      header =
          startFetch(
              request,
              !opening.isDone(),
              () -> {
                wasHeaderRefused = true;
                requestManifest();
              });
    }
    return header;
  }

  private synchronized @Nullable TreeHeader findHeader() {
    return header == null ? null : findResult(header);
  }

  private synchronized TitleFiles.Index getManifestIndex() {
    if (manifestIndex == null) {
      Manifest known = findManifest();
      manifestIndex =
          new ManifestIndex(
              descriptor.name(),
              descriptor.title().byteCount(),
              known == null ? null : known.findFileIndex());
    }
    return manifestIndex;
  }

  /** Returns null if the manifest has arrived first. */
  private @Nullable ByteBuffer awaitPart(TreePart part) throws IOException {
    CompletableFuture<ByteBuffer> fetch = fetchPart(part);
    awaitResult(
        CompletableFuture.anyOf(
            manifest, fetch.exceptionallyCompose(ignored -> new CompletableFuture<>())));
    return findResult(fetch);
  }

  private CompletableFuture<ByteBuffer> fetchPart(TreePart part) {
    return parts.compute(
        part,
        (ignored, known) -> {
          if (known != null && !known.isCompletedExceptionally()) {
            return known;
          }
          CompletableFuture<ByteBuffer> fetch =
              fetchRange(part.offset(), part.length(), part::verifyBytes, this::requestManifest);
          var unused =
              fetch.whenCompleteAsync(
                  (ignoredBytes, error) -> {
                    if (error != null) {
                      requestManifest();
                    }
                  },
                  provider.eventLoop);
          return fetch;
        });
  }

  private <T> CompletableFuture<T> fetchRange(
      long offset, int length, Function<byte[], T> decoder, Runnable refusalListener) {
    return startFetch(
        MetadataRequest.forTreeRange(descriptor.title().id(), offset, length, decoder),
        false,
        refusalListener);
  }

  /** {@code isEssential} renews the descriptor while none of its servers delivers. */
  private <T> CompletableFuture<T> startFetch(
      MetadataRequest<T> request, boolean isEssential, Runnable refusalListener) {
    CompletableFuture<T> fetch =
        provider.startFetch(
            request,
            grant::getDescriptor,
            isEssential ? grant::requestUrgentRenewal : () -> {},
            refusalListener);
    runningFetches.add(fetch);
    var unused = fetch.whenComplete((ignoredValue, ignoredError) -> runningFetches.remove(fetch));
    if (isClosed) {
      fetch.completeExceptionally(new ClosedChannelException());
    }
    return fetch;
  }

  /** A timeout cancels only a copy, since other readers may wait for {@code future}. */
  private <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    grant.checkAccess();
    try {
      return Futures.awaitResult(future.copy(), readTimeout);
    } catch (IOException e) {
      grant.checkAccess();
      throw e;
    }
  }

  private static <T> @Nullable T findResult(CompletableFuture<T> future) {
    return future.isDone() && !future.isCompletedExceptionally() ? future.join() : null;
  }
}
