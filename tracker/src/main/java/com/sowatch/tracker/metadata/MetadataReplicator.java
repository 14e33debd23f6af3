package com.sowatch.tracker.metadata;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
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
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each manifest on every tracker, and each tree, which is far larger and which viewers can do
 * without, on three. A file is named by its content's digest, so copies never conflict, and no
 * operation needs the control group. Thread-safe.
 */
public final class MetadataReplicator implements AutoCloseable {
  /** Makes a tracker answer from its own disk, and store only there. */
  static final String LOCAL_PARAMETER = "local";

  private static final Logger LOG = LoggerFactory.getLogger(MetadataReplicator.class);
  private static final int TREE_COPY_COUNT = 3;
  private static final int CONCURRENT_RESTORE_COUNT = 16;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private final ControlPlane control;
  private final MetadataStore store;
  private final AdminClient peerClient;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("metadata").daemon().factory());

  /** Asked last for a while, so that a silent tracker does not delay every read. */
  private final Cache<URI, Boolean> failedUrls =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(30)).build();

  public MetadataReplicator(ControlPlane control, MetadataStore store, AdminClient peerClient) {
    this.control = control;
    this.store = store;
    this.peerClient = peerClient;
  }

  /**
   * Throws status 400 unless the trackers have the manifest, and 503 unless a majority syncs it.
   */
  public void secureManifest(TitleRegistration title) throws IOException, InterruptedException {
    MetadataFile file = MetadataFile.forManifest(title.manifestDigest());
    byte[] bytes = loadManifest(file);
    Manifest.Layout layout = bytes == null ? null : file.decodeManifest(bytes).getLayout();
    if (layout == null
        || layout.byteCount() != title.byteCount()
        || layout.pieceBytes() != title.pieceBytes()) {
      throw new HttpError(
          400,
          "title \"%s\" has origins, so its manifest must be stored at %s first"
              .formatted(title.name(), file.getPath()));
    }
    replicateFile(file);
  }

  /**
   * Returns the verified file from this tracker or another, or null if every tracker lacks it.
   * Throws status 503 if that is unknown.
   */
  public byte @Nullable [] loadManifest(MetadataFile file) throws IOException {
    byte[] bytes = store.readManifest(file);
    return bytes != null || !fetchFile(file) ? bytes : store.readManifest(file);
  }

  /**
   * Copies the manifests of a backup to a majority of the seeds at {@code adminUrls}. Throws status
   * 400 for a damaged one.
   */
  public void restoreManifests(Path directory, List<URI> adminUrls)
      throws IOException, InterruptedException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (String name : new MetadataStore(directory).listNames()) {
      MetadataFile file = Objects.requireNonNull(MetadataFile.parseName(name));
      tasks.add(() -> {
        try (InputStream content = Files.newInputStream(directory.resolve(name))) {
          store.storeFile(file, content);
        }
        copyToMajority(file, adminUrls);
        return true;
      });
    }
    for (List<Callable<Boolean>> batch : Lists.partition(tasks, CONCURRENT_RESTORE_COUNT)) {
      for (Future<Boolean> result : executor.invokeAll(batch)) {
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

  /** Copies a stored file to its trackers, and returns once a majority of them have synced it. */
  void replicateFile(MetadataFile file) throws IOException, InterruptedException {
    List<URI> holders = listHolders(file);
    copyToMajority(file, holders);
    if (!holders.contains(control.getAdminUrl())) {
      Files.deleteIfExists(store.resolvePath(file));
    }
  }

  MetadataStore getStore() {
    return store;
  }

  boolean isHolder(MetadataFile file) {
    return !file.isTree() || listHolders(file).contains(control.getAdminUrl());
  }

  /** Stores another tracker's copy. Returns false if every tracker lacks one. */
  boolean fetchFile(MetadataFile file) throws IOException {
    return readFromPeers(
            file,
            "",
            content -> {
              store.storeFile(file, content);
              return true;
            })
        != null;
  }

  /** Returns null if every other tracker lacks the tree. */
  byte @Nullable [] fetchTreeBytes(MetadataFile file, long offset, int length) throws IOException {
    return readFromPeers(
        file, "&offset=" + offset + "&length=" + length, InputStream::readAllBytes);
  }

  private <T> @Nullable T readFromPeers(MetadataFile file, String query, Reader<T> reader)
      throws IOException {
    List<String> failures = new ArrayList<>();
    Map<Boolean, List<URI>> urlsByFailure =
        rankMembers(file).stream()
            .filter(url -> !url.equals(control.getAdminUrl()))
            .collect(Collectors.partitioningBy(url -> failedUrls.getIfPresent(url) != null));
    for (URI url :
        Iterables.concat(
            urlsByFailure.getOrDefault(false, List.of()),
            urlsByFailure.getOrDefault(true, List.of()))) {
      try (InputStream content =
          peerClient
              .sendRequest(
                  url, formatLocalPath(file) + query, request -> request.timeout(READ_TIMEOUT))
              .body()) {
        return reader.readContent(IdleWatchdog.guardInput(content, READ_TIMEOUT));
      } catch (IOException e) {
        if (!(e instanceof HttpError error && error.getStatus() == 404)) {
          failedUrls.put(url, true);
          failures.add(url + ": " + ServiceRequests.describeFailure(e));
        }
      }
    }
    if (!failures.isEmpty()) {
      throw new HttpError(503, "no tracker supplied " + file.getName() + ": " + failures);
    }
    return null;
  }

  private void copyToMajority(MetadataFile file, List<URI> holders)
      throws IOException, InterruptedException {
    CompletionService<Boolean> results = new ExecutorCompletionService<>(executor);
    // A dead member's URL may lead to its replacement, whose disk must count once.
    Set<URI> urls = new HashSet<>(holders);
    int missingCount = holders.size() / 2 + 1 - (urls.remove(control.getAdminUrl()) ? 1 : 0);
    for (URI url : urls) {
      InputStream content = Files.newInputStream(store.resolvePath(file));
      var _ = results.submit(() -> sendFile(url, file, content));
    }
    List<String> failures = new ArrayList<>();
    for (int index = 0; index < urls.size() && missingCount > 0; index++) {
      try {
        results.take().get();
        missingCount--;
      } catch (ExecutionException e) {
        failures.add(String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()));
      }
    }
    if (missingCount > 0) {
      throw new HttpError(
          503,
          "too few of %d trackers stored %s: %s"
              .formatted(holders.size(), file.getName(), failures));
    }
  }

  /** {@code content} stays readable after the file's deletion. */
  private boolean sendFile(URI url, MetadataFile file, InputStream content) throws IOException {
    try (content) {
      var body = BodyPublishers.ofInputStream(() -> content);
      peerClient
          .sendRequest(
              url,
              formatLocalPath(file),
              request -> request.PUT(body).timeout(MetadataClient.WRITE_TIMEOUT.dividedBy(2)))
          .body()
          .close();
      return true;
    } catch (IOException e) {
      LOG.debug("{} did not store {}", url, file.getName(), e);
      throw new IOException(url + ": " + ServiceRequests.describeFailure(e), e);
    }
  }

  private List<URI> listHolders(MetadataFile file) {
    return rankMembers(file).stream()
        .limit(file.isTree() ? TREE_COPY_COUNT : Long.MAX_VALUE)
        .toList();
  }

  /** By rendezvous hashing, so that a change of members moves few trees. */
  private List<URI> rankMembers(MetadataFile file) {
    return control.getLayout().getValue().getMembers().stream()
        .sorted(
            Comparator.comparingLong(node ->
                Hashing.murmur3_128(node.id()).hashUnencodedChars(file.manifestDigest()).asLong()))
        .map(TrackerNode::adminUrl)
        .toList();
  }

  private static String formatLocalPath(MetadataFile file) {
    return file.getPath() + "?" + LOCAL_PARAMETER + "=true";
  }

  private interface Reader<T> {
    T readContent(InputStream content) throws IOException;
  }
}
