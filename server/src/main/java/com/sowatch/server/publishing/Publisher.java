package com.sowatch.server.publishing;

import com.google.common.base.Throwables;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.io.FileMoves;
import com.sowatch.server.catalogue.CatalogueFile;
import com.sowatch.server.content.PieceCopier;
import com.sowatch.server.content.StagedTitle;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes titles: copies and hashes each, registers them in batches, then makes them visible to
 * servers. Repeating a run is harmless, and completes one that was interrupted.
 */
public final class Publisher {

  /** Small titles wait for the disk's syncs, which a file system merges. */
  private static final int THREAD_COUNT = 32;

  /** A title counts as one thread for each of these, so that at most two large ones are read. */
  private static final long BYTES_PER_THREAD = 8 << 20;

  /** An interruption loses at most about this much work, and the titles that are being copied. */
  private static final long MAX_BATCH_NS = Duration.ofSeconds(1).toNanos();

  /** {@code isCopied} is false for a title that an earlier run has completed. */
  public record Result(CatalogueEntry entry, boolean isCopied, boolean isWithdrawn) {}

  /** {@code staged} is null if the content directory has the title. */
  private record Prepared(
      PublishRequest request,
      TitleRegistration registration,
      @Nullable StagedTitle staged,
      String digestLine) {}

  private final AdminClient admin;
  private final Path contentDirectory;
  private final @Nullable Duration replacedRetention;
  private final Map<String, CatalogueEntry> entriesByName = new ConcurrentHashMap<>();
  private final Set<String> withdrawnNames = new HashSet<>();
  private final Semaphore diskPermits = new Semaphore(THREAD_COUNT, true);
  private final AtomicBoolean hasWarned = new AtomicBoolean();
  private @Nullable SourceDigests digests;
  private boolean isLookupStale;
  private boolean hasReservedIds;

  /**
   * Creates a publisher for one run.
   *
   * @param replacedRetention if set, a request that differs from its name's title replaces that,
   *     which its viewers may go on watching for this long
   */
  public Publisher(AdminClient admin, Path contentDirectory, @Nullable Duration replacedRetention) {
    this.admin = admin;
    this.contentDirectory = contentDirectory;
    this.replacedRetention = replacedRetention;
  }

  /** Publishes one file whose bitrate is known. */
  public static CatalogueEntry publishFile(
      AdminClient admin,
      Path file,
      Path contentDirectory,
      String name,
      int pieceBytes,
      double bitsPerSecond)
      throws IOException {
    var request =
        new PublishRequest(
            file, name, OptionalInt.of(pieceBytes), OptionalDouble.of(bitsPerSecond));
    List<Result> results = new ArrayList<>();
    new Publisher(admin, contentDirectory, null).publishTitles(List.of(request), results::add);
    return results.getFirst().entry();
  }

  /**
   * Passes each title to {@code listener} once it is durable, in the order of {@code requests}.
   * Invalid requests are refused before any change. A single title is always copied, which repairs
   * damage that no server has noticed.
   */
  public void publishTitles(List<PublishRequest> requests, Consumer<Result> listener)
      throws IOException {
    digests = requests.size() > 1 ? new SourceDigests(contentDirectory) : null;
    List<PublishRequest> resolved = checkRequests(requests);
    try (var lock = new StagingLock(contentDirectory);
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      try {
        runPipeline(resolved, lock.getRunId(), executor, listener);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /**
   * Returns the requests under their stored names. It reports all invalid titles together, because
   * each run reads the whole library.
   */
  private List<PublishRequest> checkRequests(List<PublishRequest> requests) throws IOException {
    if (requests.size() == 1) {
      checkName(requests.getFirst()); // The lookup of a single title puts its name in a URL.
    }
    fetchEntries(requests);
    Map<String, Path> pathsByName = new HashMap<>();
    List<IOException> failures = new ArrayList<>();
    var names = new TitleNames();
    entriesByName.keySet().forEach(names::addName);
    List<PublishRequest> resolved = new ArrayList<>();
    for (PublishRequest given : requests) {
      try {
        checkName(given);
        names.addName(given.name());
        PublishRequest request =
            given.withName(
                names.resolveName(
                    given.name(),
                    name -> entriesByName.containsKey(name) || pathsByName.containsKey(name)));
        resolved.add(request);
        Path other = pathsByName.put(request.name(), request.path());
        if (other != null) {
          throw new IOException("%s and %s have the same name".formatted(other, request.path()));
        }
        checkSource(request);
      } catch (IOException e) {
        failures.add(e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.size() == 1
          ? failures.getFirst()
          : new InvalidTitlesException(failures, requests.size());
    }
    return resolved;
  }

  private static void checkName(PublishRequest request) throws IOException {
    try {
      TitleRegistration.checkName(request.name());
    } catch (IllegalArgumentException e) {
      throw new IOException(request.path() + ": " + e.getMessage(), e);
    }
  }

  private void checkSource(PublishRequest request) throws IOException {
    CatalogueEntry existing = entriesByName.get(request.name());
    try {
      TitleSource source = request.readSource(existing);
      var _ = request.findPieceDurationMs(source);
      for (TitleSource.Extent extent : source.extents()) {
        FileChannel.open(extent.file()).close();
      }
      if (existing != null && replacedRetention == null && !isLookupStale) {
        checkUnchanged(request, source, existing);
      }
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** A single title is hashed while it is staged, since no other is published before it. */
  private void checkUnchanged(PublishRequest request, TitleSource source, CatalogueEntry existing)
      throws IOException {
    String difference = request.findDifference(source, existing.title());
    if (difference != null) {
      throw request.describeConflict(difference);
    }
    String digest = existing.manifestDigest();
    if (digests != null
        && !digests.containsLine(
            SourceDigests.formatLine(SourceDigests.readFingerprint(source), digest))
        && !PieceCopier.computeManifest(source).getDigest().equals(digest)) {
      throw request.describeConflict("other content");
    }
  }

  /** A stale entry only supplies defaults, so that a single title is staged during an election. */
  private void fetchEntries(List<PublishRequest> requests) throws IOException {
    List<TitleRecord> records =
        requests.size() == 1
            ? admin.listTitleRecords(requests.getFirst().name(), () -> isLookupStale = true)
            : admin.listTitleRecords();
    for (TitleRecord record : records) {
      if (record.isCurrent()) {
        entriesByName.put(record.entry().name(), record.entry());
        if (!record.isAvailable()) {
          withdrawnNames.add(record.entry().name());
        }
      }
    }
  }

  /** Copies up to one batch ahead of the registrations. */
  private void runPipeline(
      List<PublishRequest> requests,
      String runId,
      ExecutorService executor,
      Consumer<Result> listener)
      throws IOException {
    Queue<Future<Prepared>> futures = new ArrayDeque<>();
    List<Prepared> batch = new ArrayList<>();
    long batchStartNs = System.nanoTime();
    for (int index = 0; index < requests.size(); index++) {
      while (futures.size() < Math.min(requests.size() - index, SignedTitleRecord.MAX_BATCH_SIZE)) {
        PublishRequest request = requests.get(index + futures.size());
        futures.add(executor.submit(() -> prepareTitle(request, runId)));
      }
      batch.add(awaitResult(futures.remove()));
      if (batch.size() == SignedTitleRecord.MAX_BATCH_SIZE
          || index + 1 == requests.size()
          || System.nanoTime() - batchStartNs >= MAX_BATCH_NS) {
        commitBatch(batch, runId).forEach(listener);
        batch.clear();
        batchStartNs = System.nanoTime();
      }
    }
  }

  private Prepared prepareTitle(PublishRequest request, String runId)
      throws IOException, InterruptedException {
    CatalogueEntry existing = entriesByName.get(request.name());
    TitleSource source = request.readSource(existing);
    String fingerprint = SourceDigests.readFingerprint(source);
    CatalogueEntry similar =
        existing != null && request.findDifference(source, existing.title()) == null
            ? existing
            : null;
    if (similar != null && digests != null) {
      String line = SourceDigests.formatLine(fingerprint, similar.manifestDigest());
      if (digests.containsLine(line) && StagedTitle.isCommitted(contentDirectory, similar)) {
        return new Prepared(request, TitleRegistration.fromEntry(similar), null, line);
      }
    }
    StagedTitle staged = stageTitle(source, runId);
    Manifest manifest = staged.getManifest();
    int durationMs =
        similar != null && similar.manifestDigest().equals(manifest.getDigest())
            ? similar.title().pieceDurationMs()
            : request.computePieceDurationMs(source, hasWarned);
    var registration =
        new TitleRegistration(
            request.name(),
            manifest.getDigest(),
            manifest.getByteCount(),
            manifest.getPieceBytes(),
            durationMs);
    return new Prepared(
        request, registration, staged, SourceDigests.formatLine(fingerprint, manifest.getDigest()));
  }

  private StagedTitle stageTitle(TitleSource source, String runId)
      throws IOException, InterruptedException {
    int permitCount =
        Math.clamp(source.layout().byteCount() / BYTES_PER_THREAD, 1, THREAD_COUNT / 2);
    diskPermits.acquire(permitCount);
    try {
      return StagedTitle.stageTitle(source, contentDirectory, runId);
    } finally {
      diskPermits.release(permitCount);
    }
  }

  private List<Result> commitBatch(List<Prepared> batch, String runId) throws IOException {
    Map<String, CatalogueEntry> registered = registerTitles(batch);
    IOException conflict = null;
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < batch.size(); index++) {
      batch.set(index, stageIfRenumbered(batch.get(index), registered, runId));
      Prepared title = batch.get(index);
      String name = title.request.name();
      CatalogueEntry entry =
          Objects.requireNonNull(registered.getOrDefault(name, entriesByName.get(name)));
      if (!TitleRegistration.fromEntry(entry).withName(name).equals(title.registration)) {
        // The batch's other titles are registered now, and so need their files.
        conflict = title.request.describeConflict("other content");
        continue;
      }
      try {
        if (title.staged != null) {
          title.staged.commitUnsynced(entry.title().id());
        }
      } catch (IOException e) {
        conflict = e;
        continue;
      }
      results.add(new Result(entry, title.staged != null, withdrawnNames.contains(name)));
    }
    FileMoves.syncDirectory(contentDirectory);
    if (conflict != null) {
      throw conflict;
    }
    if (digests != null) {
      digests.appendLines(
          batch.stream().filter(title -> title.staged != null).map(Prepared::digestLine).toList());
    }
    return results;
  }

  /** A complete title that was deleted or replaced since the lookup has a new id, and no file. */
  private Prepared stageIfRenumbered(
      Prepared title, Map<String, CatalogueEntry> registered, String runId) throws IOException {
    CatalogueEntry entry = registered.get(title.request.name());
    if (title.staged != null || entry == null || entry.equals(entriesByName.get(entry.name()))) {
      return title;
    }
    entriesByName.put(entry.name(), entry);
    var task = new FutureTask<>(() -> prepareTitle(title.request, runId));
    task.run();
    return awaitResult(task);
  }

  /**
   * Titles that are registered already need no operator's credential. With one, they are registered
   * again, so that a deletion that was abandoned earlier cannot take effect afterwards.
   */
  private Map<String, CatalogueEntry> registerTitles(List<Prepared> batch) throws IOException {
    List<TitleRegistration> registrations = new ArrayList<>();
    Map<String, TreeRoot> trees = new HashMap<>();
    boolean isRequired = isLookupStale;
    for (Prepared title : batch) {
      CatalogueEntry existing = entriesByName.get(title.request.name());
      if (existing == null || !TitleRegistration.fromEntry(existing).equals(title.registration)) {
        if (existing != null && replacedRetention == null && !isLookupStale) {
          throw title.request.describeConflict("other content");
        }
        isRequired = true;
      }
      registrations.add(title.registration);
      TreeRoot tree = title.staged == null ? null : title.staged.getTreeRoot();
      if (tree != null) {
        trees.put(title.registration.manifestDigest(), tree);
      }
    }
    if (isRequired && !hasReservedIds) {
      reserveStoredIds();
      hasReservedIds = true;
    }
    Map<String, CatalogueEntry> entries = new HashMap<>();
    if (!registrations.isEmpty()) {
      Integer seconds = replacedRetention == null ? null : (int) replacedRetention.toSeconds();
      try {
        List<CatalogueEntry> results =
            admin.registerTitles(new RegistrationBatch(registrations, seconds, trees));
        for (int index = 0; index < results.size(); index++) {
          entries.put(registrations.get(index).name(), results.get(index));
        }
      } catch (HttpError e) {
        if (isRequired || e.getStatus() != 403) {
          throw e;
        }
      }
    }
    return entries;
  }

  /** The trackers may have lost ids that a stopped server has not reported yet. */
  private void reserveStoredIds() throws IOException {
    Optional<SignedTitleRecord> highest = CatalogueFile.findHighestRecord(contentDirectory);
    if (highest.isPresent()) {
      admin.reserveIds(highest.get());
    }
  }

  static <T> T awaitResult(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while publishing");
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
      Throwables.throwIfUnchecked(e.getCause());
      throw new IOException(e.getCause());
    }
  }
}
