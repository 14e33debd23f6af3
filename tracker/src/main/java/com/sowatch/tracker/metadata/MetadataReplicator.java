package com.sowatch.tracker.metadata;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.MetadataClient;
import com.sowatch.admin.MetadataFile;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.http.HttpError;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.TrackerNode;
import com.sowatch.tracker.metadata.FilePlacement.Host;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes the files of {@link FilePlacement}, on this tracker and others. A file is named
 * by its content's digest, so copies never conflict, and no operation needs the control group.
 * Thread-safe.
 */
public final class MetadataReplicator implements AutoCloseable {
  /** Makes a tracker answer from its own disk, and store only there. */
  static final String LOCAL_PARAMETER = "local";

  private static final Logger LOG = LoggerFactory.getLogger(MetadataReplicator.class);
  private static final int CONCURRENT_RESTORE_COUNT = 16;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MIN_HEDGE_DELAY = Duration.ofSeconds(2);
  private static final long MIN_BYTES_PER_SECOND = 5_000_000;

  /** Receives one manifest in gzip. */
  @FunctionalInterface
  public interface ManifestConsumer {
    void acceptManifest(MetadataFile file, byte[] content) throws IOException;
  }

  @FunctionalInterface
  private interface Read {
    byte @Nullable [] readBytes() throws IOException;
  }

  private final ControlPlane control;
  private final MetadataStore store;
  private final AdminClient peerClient;
  private final TransferBacklog backlog = new TransferBacklog();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("metadata").daemon().factory());

  /** Asked last for a while, so that a silent tracker does not delay every read. */
  private final Cache<URI, Boolean> recentFailures =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(30)).build();

  public MetadataReplicator(ControlPlane control, MetadataStore store, AdminClient peerClient) {
    this.control = control;
    this.store = store;
    this.peerClient = peerClient;
  }

  /** Throws status 400 unless the trackers have the manifest, and 503 unless enough sync it. */
  public void secureManifest(TitleRegistration title) throws IOException, InterruptedException {
    MetadataFile file = MetadataFile.forManifest(title.manifestDigest());
    byte[] bytes = loadManifest(file);
    Manifest.Layout layout = bytes == null ? null : file.decodeManifest(bytes).getLayout();
    if (bytes == null
        || layout == null
        || layout.byteCount() != title.byteCount()
        || layout.pieceBytes() != title.pieceBytes()) {
      throw new HttpError(
          400,
          "title \"%s\" has origins, so its manifest must be stored at %s first"
              .formatted(title.name(), file.getPath()));
    }
    var _ = sendFile(file, ByteSource.wrap(bytes), listRemainingHosts(), false);
  }

  /** Passes on each manifest that some tracker supplies. */
  public void loadManifests(Collection<String> digests, ManifestConsumer consumer)
      throws IOException {
    PeerReader peers = createPeerReader(Set.of(), READ_TIMEOUT);
    for (String digest : digests) {
      MetadataFile file = MetadataFile.forManifest(digest);
      byte[] bytes = null;
      try {
        bytes = loadManifest(file, peers);
      } catch (HttpError e) {
        LOG.debug("no tracker supplied {}", file.getName(), e);
      }
      if (bytes != null) {
        consumer.acceptManifest(file, bytes);
      }
    }
  }

  /** Copies the files of a backup to the seeds at {@code adminUrls}; 400 for a damaged one. */
  public void restoreManifests(Path directory, List<URI> adminUrls)
      throws IOException, InterruptedException {
    List<Host> seeds =
        adminUrls.stream()
            .map(url -> new Host(adminUrls.indexOf(url), url, url.toString()))
            .toList();
    List<Callable<Set<URI>>> tasks = new ArrayList<>();
    for (String name : new MetadataStore(directory).listNames()) {
      MetadataFile file = Objects.requireNonNull(MetadataFile.parseName(name));
      tasks.add(() -> {
        try (InputStream content = Files.newInputStream(directory.resolve(name))) {
          return storeFile(file, content, seeds);
        }
      });
    }
    for (List<Callable<Set<URI>>> batch : Lists.partition(tasks, CONCURRENT_RESTORE_COUNT)) {
      for (Future<Set<URI>> result : executor.invokeAll(batch)) {
        if (result.state() == Future.State.FAILED) {
          throw result.exceptionNow() instanceof HttpError error
              ? error
              : new HttpError(503, "cannot store a manifest: " + result.exceptionNow());
        }
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  MetadataStore getStore() {
    return store;
  }

  ExecutorService getExecutor() {
    return executor;
  }

  /** Returns once {@link FileSender} acknowledges the file. */
  void storeFile(MetadataFile file, InputStream content) throws IOException, InterruptedException {
    var _ = storeFile(file, content, listRemainingHosts());
  }

  private Set<URI> storeFile(MetadataFile file, InputStream content, List<Host> hosts)
      throws IOException, InterruptedException {
    Path path = store.resolvePath(file);
    // An earlier copy may be one that a tracker has counted.
    boolean isNew = Files.notExists(path);
    storeLocally(file, content);
    Set<URI> urls = sendFile(file, MoreFiles.asByteSource(path), hosts, true);
    if (isNew
        && !urls.contains(control.getAdminUrl())
        && FilePlacement.selectHolders(file, hosts).stream().noneMatch(this::isSelf)) {
      Files.deleteIfExists(path);
    }
    return urls;
  }

  /** A failure of the disk gives status 503, so that the client asks another tracker. */
  void storeLocally(MetadataFile file, InputStream content) throws HttpError {
    try {
      store.storeFile(file, content);
    } catch (IOException e) {
      throw e instanceof HttpError error && error.getStatus() < 500
          ? error
          : describeDiskError("store", file, e);
    }
  }

  HttpError describeDiskError(String action, MetadataFile file, IOException cause) {
    return new HttpError(
        503,
        "tracker %d cannot %s %s: %s"
            .formatted(control.getNodeId(), action, file.getName(), cause.getMessage()));
  }

  /**
   * Returns the verified file from this tracker or another, or null if every tracker lacks it.
   * Throws status 503 if that is unknown.
   */
  byte @Nullable [] loadManifest(MetadataFile file) throws IOException {
    return loadManifest(file, createPeerReader(Set.of(), READ_TIMEOUT));
  }

  private byte @Nullable [] loadManifest(MetadataFile file, PeerReader peers) throws IOException {
    return readAnyCopy(
        file,
        () -> store.readManifest(file),
        () ->
            peers.readFile(
                file,
                "",
                content -> {
                  byte[] bytes = content.readNBytes(MetadataFile.MAX_MANIFEST_BYTES);
                  return MetadataStore.isIntact(file, ByteSource.wrap(bytes)) ? bytes : null;
                }));
  }

  /** Like {@link #loadManifest}, for unverified bytes of a tree. */
  byte @Nullable [] loadTreeBytes(MetadataFile file, long offset, int length) throws IOException {
    String query = "&offset=" + offset + "&length=" + length;
    return readAnyCopy(
        file,
        () -> store.readTreeBytes(file, offset, length),
        () ->
            createPeerReader(Set.of(), READ_TIMEOUT)
                .readFile(file, query, InputStream::readAllBytes));
  }

  /** A disk whose writes fail is read last, since its reads may hang. */
  private byte @Nullable [] readAnyCopy(MetadataFile file, Read localRead, Read peerRead)
      throws IOException {
    HttpError failure = null;
    for (Read read :
        control.findDiskProblem().isEmpty()
            ? List.of(localRead, peerRead)
            : List.of(peerRead, localRead)) {
      try {
        byte[] bytes = read.readBytes();
        if (bytes != null) {
          return bytes;
        }
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        failure = e instanceof HttpError error ? error : describeDiskError("read", file, e);
      }
    }
    if (failure != null) {
      throw failure;
    }
    return null;
  }

  /** See {@link PeerReader#PeerReader}. */
  PeerReader createPeerReader(Set<URI> optionalUrls, Duration timeout) {
    List<Host> peers =
        control.getLayout().getValue().getMembers().stream()
            .map(Host::fromNode)
            .filter(host -> !isSelf(host))
            .toList();
    return new PeerReader(peerClient, peers, optionalUrls, timeout, recentFailures);
  }

  /** A copy on a tracker that is being removed does not count. */
  private List<Host> listRemainingHosts() {
    return control.getLayout().getValue().getMembers().stream()
        .filter(node -> node.state() != TrackerNode.State.REMOVING)
        .map(Host::fromNode)
        .toList();
  }

  private boolean isSelf(Host host) {
    return host.url().equals(control.getAdminUrl());
  }

  private Set<URI> sendFile(
      MetadataFile file, ByteSource content, List<Host> hosts, boolean isStoredLocally)
      throws IOException, InterruptedException {
    FileSender.Transport transport =
        url ->
            isStoredLocally && url.equals(control.getAdminUrl())
                ? CompletableFuture.completedFuture(true)
                : startTransfer(url, file, content.openStream());
    return new FileSender(file, hosts, transport, backlog)
        .sendFile(MIN_HEDGE_DELAY.plusSeconds(content.size() / MIN_BYTES_PER_SECOND));
  }

  /** {@code content} stays readable after the file's deletion. */
  private CompletableFuture<Boolean> startTransfer(
      URI url, MetadataFile file, InputStream content) {
    var result = new CompletableFuture<Boolean>();
    executor.execute(() -> {
      try (content) {
        if (url.equals(control.getAdminUrl())) {
          control.checkDisk();
          storeLocally(file, content);
        } else {
          putContent(url, file, content);
        }
        result.complete(true);
      } catch (IOException e) {
        LOG.debug("{} did not store {}", url, file.getName(), e);
        result.completeExceptionally(new IOException(ServiceRequests.describeFailure(e), e));
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  private void putContent(URI url, MetadataFile file, InputStream content) throws IOException {
    var body = BodyPublishers.ofInputStream(() -> content);
    try (InputStream response =
        peerClient
            .sendRequest(
                url,
                formatLocalPath(file),
                request -> request.PUT(body).timeout(MetadataClient.WRITE_TIMEOUT.dividedBy(2)))
            .body()) {
      // The connection is kept only after the end.
      var _ = IdleWatchdog.guardInput(response, READ_TIMEOUT).readAllBytes();
    }
  }

  static String formatLocalPath(MetadataFile file) {
    return file.getPath() + "?" + LOCAL_PARAMETER + "=true";
  }
}
