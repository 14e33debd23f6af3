package com.sowatch.tracker.control;

import static java.util.Objects.requireNonNull;

import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The control table as any tracker uses it. Reads come from a local copy, which is stored on disk
 * and so outlasts the control group. Writes go to that group's leader. Thread-safe.
 */
public final class ControlStore implements AutoCloseable {

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(8);

  /** Below the 5 s that clients wait for a read, so that they get the 503. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  private final ControlTable copy = new ControlTable();
  private final CatalogueIndex catalogueIndex = new CatalogueIndex(copy);
  private final Revocations revocations = new Revocations(this);
  private final TableFile file;
  private final FoundingReservation reservation;
  private final NodeRpc rpc;
  private final ColdStartDetector coldStartDetector;
  private final FeatureVersion featureVersion;
  private final ControlServer server;
  private final DivergedCopies divergedCopies;
  private final Supplier<List<Integer>> contactIds;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final ReentrantLock writeLock = new ReentrantLock(true);
  private final ReentrantLock fileLock = new ReentrantLock();
  private final AtomicInteger contactIndex = new AtomicInteger();
  private final AtomicReference<@Nullable Long> confirmationNs = new AtomicReference<>();
  private final ReadBarrier barrier = new ReadBarrier();
  private final List<RepeatingTask> tasks;
  private volatile boolean hasSaveFailed;

  private volatile int lastLeaderId = Replica.NO_LEADER;
  private volatile IntPredicate isRemovedNode = _ -> false;

  /** The reads and writes of one attempt at a transaction. */
  public final class Draft {
    private final Map<String, Long> expectedRevisions = new HashMap<>();
    private final Map<String, @Nullable String> writes = new HashMap<>();
    private final Map<String, String> guardWrites = new HashMap<>();
    private @Nullable RuntimeException refusal;
    private @Nullable Long minEpoch;

    private Draft() {}

    /** Reads {@code key}. The transaction commits only if the value is still current then. */
    public @Nullable String getValue(String key) {
      return getEntry(key).value();
    }

    /** Writes {@code key}, or deletes it if {@code value} is null. */
    public void putValue(String key, @Nullable String value) {
      writes.put(key, value);
    }

    /**
     * Records that {@code guard}'s request decides about {@code subject}, even if it changes
     * nothing. If another request has done so since this one was sent, or an epoch has started, a
     * transaction that writes anything throws an {@link java.io.UncheckedIOException} with the
     * {@link com.sowatch.http.HttpError} for the client.
     *
     * @return false if the request has already committed, so that the body must not write again
     */
    public boolean claimSubject(WriteGuard guard, String subject) {
      return guard.claimSubject(this, subject);
    }

    /** Refuses this draft's writes if any subject {@code category/...} has a later claim. */
    public void checkCategory(WriteGuard guard, String category) {
      guard.checkCategory(this, category);
    }

    ControlTable.Entry getEntry(String key) {
      ControlTable.Entry entry = copy.getEntry(key);
      expectedRevisions.putIfAbsent(key, entry.revision());
      return entry;
    }

    void putGuardValue(String key, String value) {
      guardWrites.put(key, value);
    }

    void refuseWrites(RuntimeException cause) {
      refusal = cause;
    }

    boolean isRefused() {
      return refusal != null;
    }

    void startEpoch(long newMinEpoch) {
      writes.putAll(Transaction.createEpochStart(newMinEpoch).writes());
      minEpoch = newMinEpoch;
    }
  }

  /** {@code contactIds} gives the nodes to ask while the leader is unknown. */
  ControlStore(Path file, NodeRpc rpc, Supplier<List<Integer>> contactIds) throws IOException {
    this.file = new TableFile(file, copy);
    reservation = new FoundingReservation(file.resolveSibling(file.getFileName() + ".reservation"));
    this.rpc = rpc;
    coldStartDetector = new ColdStartDetector(rpc);
    featureVersion = new FeatureVersion(rpc, this);
    this.contactIds = contactIds;
    this.file.loadTable();
    server = new ControlServer(rpc, copy);
    divergedCopies =
        new DivergedCopies(requireNonNull(file.toAbsolutePath().getParent()), copy, rpc);
    tasks =
        List.of(
            new RepeatingTask("control-follower", RETRY_INTERVAL, this::followLeader),
            new RepeatingTask("control-barrier", RETRY_INTERVAL, this::serveBarrier),
            new RepeatingTask("control-saver", Duration.ofSeconds(1), this::saveCopy));
  }

  /** Returns the local copy's value, which may be behind the leader's. */
  public @Nullable String getValue(String key) {
    return copy.getEntry(key).value();
  }

  /** Returns the local copy's values of the keys that start with {@code prefix}. */
  public SortedMap<String, String> getValues(String prefix) {
    return copy.getValues(prefix);
  }

  /** Returns whether {@link #getValues} would return any, without copying them. */
  public boolean hasValues(String prefix) {
    return copy.hasValues(prefix);
  }

  /** Returns about what the table takes of this tracker's heap. */
  public long estimateHeapBytes() {
    return copy.estimateHeapBytes();
  }

  /** Adds a listener that runs after each change of the local copy. It must not block. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns whether this node leads the control group. Two nodes may briefly both say so. */
  public boolean isLeader() {
    return server.isLeader();
  }

  /**
   * Runs {@code body} and commits its writes atomically, running it again whenever a value that it
   * read was stale. Afterwards the local copy has the writes. A lost response also causes a rerun,
   * so {@code body} must recognize its own effect, as {@link Draft#claimSubject} does. An exception
   * from {@code body} is rethrown once its reads have proved current.
   *
   * @throws ReplicationException if the control group is unavailable; the outcome is then unknown
   */
  public <T> T runTransaction(Function<Draft, T> body) throws InterruptedException {
    long deadlineNs = System.nanoTime() + WRITE_TIMEOUT.toNanos();
    // Local transactions take turns, or they would mostly invalidate each other.
    if (!writeLock.tryLock(WRITE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new ReplicationException("the control group is unavailable or busy");
    }
    try {
      String cause = "concurrent writes conflict";
      do {
        Draft draft = new Draft();
        Supplier<T> outcome = evaluateBody(body, draft);
        int nodeId = chooseContact();
        boolean isCommitted = false;
        try {
          var transaction =
              new Transaction(
                  draft.expectedRevisions, draft.writes, draft.minEpoch != null, draft.minEpoch);
          boolean isApplied = ControlServer.sendCommit(rpc, nodeId, transaction);
          isCommitted = fetchChanges(nodeId, false) && isApplied;
        } catch (ReplicationException e) {
          cause = String.valueOf(e.getMessage());
          lastLeaderId = Replica.NO_LEADER;
          Thread.sleep(RETRY_INTERVAL);
        }
        if (isCommitted) {
          return outcome.get();
        }
      } while (System.nanoTime() - deadlineNs < 0);
      throw new ReplicationException("the control group is unavailable: " + cause);
    } finally {
      writeLock.unlock();
    }
  }

  /**
   * Waits until the local copy has every write that was committed before the call.
   *
   * @throws ReplicationException if the control group does not confirm that
   */
  public void confirmCopy() throws InterruptedException {
    confirmCopy(READ_TIMEOUT);
  }

  /** Returns whether a commit through this tracker succeeds within {@code timeout}. */
  public boolean canCommit(Duration timeout) throws InterruptedException {
    return barrier.awaitConfirmation(timeout);
  }

  private void confirmCopy(Duration timeout) throws InterruptedException {
    if (!barrier.awaitConfirmation(timeout)) {
      throw new ReplicationException(
          "the control group is unavailable, so this tracker's copy may be out of date");
    }
  }

  /** Returns the latest revision, and waits for the control group as a write does. */
  public long readLatestRevision() throws InterruptedException {
    confirmCopy(WRITE_TIMEOUT);
    return copy.getRevision();
  }

  /** Returns how long ago the copy was known to have every committed write. */
  public long getConfirmationAgeMs() {
    Long timeNs = confirmationNs.get();
    return timeNs == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timeNs);
  }

  @Override
  public void close() throws IOException {
    tasks.forEach(RepeatingTask::close);
    saveCopy();
  }

  void start() {
    tasks.forEach(RepeatingTask::start);
  }

  void setRemovedNodes(IntPredicate newIsRemovedNode) {
    isRemovedNode = newIsRemovedNode;
  }

  ReadBarrier getBarrier() {
    return barrier;
  }

  public FeatureVersion getFeatureVersion() {
    return featureVersion;
  }

  ColdStartDetector getColdStartDetector() {
    return coldStartDetector;
  }

  public DivergedCopies getDivergedCopies() {
    return divergedCopies;
  }

  ControlServer getServer() {
    return server;
  }

  public Revocations getRevocations() {
    return revocations;
  }

  CatalogueIndex getCatalogueIndex() {
    return catalogueIndex;
  }

  /** Returns whether the latest fetch came from the leader, so that the copy is current. */
  public boolean isFollowingLeader() {
    return lastLeaderId != Replica.NO_LEADER && getConfirmationAgeMs() < READ_TIMEOUT.toMillis();
  }

  ControlTable getCopy() {
    return copy;
  }

  FoundingReservation getReservation() {
    return reservation;
  }

  /** Returns false if this tracker has a copy. */
  boolean reserveFounding(String foundingId, int founderId) throws IOException {
    synchronized (copy) {
      if (copy.getRevision() > 0) {
        return false;
      }
      reservation.addFounding(foundingId, founderId);
      return true;
    }
  }

  /** Makes {@code table} the durable copy of an empty tracker. Returns false if it has one. */
  boolean createCopy(ControlTable.Page table) throws IOException {
    fileLock.lock();
    try {
      synchronized (copy) {
        if (copy.getRevision() > 0) {
          return false;
        }
        file.createTable(table);
        server.publishFoundingId();
      }
    } finally {
      fileLock.unlock();
    }
    listeners.forEach(Runnable::run);
    return true;
  }

  /** Makes the local copy durable, if it has changed. */
  void saveCopy() throws IOException {
    fileLock.lock();
    try {
      file.saveTable();
      hasSaveFailed = false;
    } catch (IOException e) {
      hasSaveFailed = true;
      throw e;
    } finally {
      fileLock.unlock();
    }
  }

  /** Returns whether the latest {@link #saveCopy} failed. It is repeated every second. */
  boolean hasSaveFailed() {
    return hasSaveFailed;
  }

  private static <T> Supplier<T> evaluateBody(Function<Draft, T> body, Draft draft) {
    try {
      T result = body.apply(draft);
      if (draft.refusal != null && !draft.writes.isEmpty()) {
        throw draft.refusal;
      }
      draft.writes.putAll(draft.guardWrites);
      return () -> result;
    } catch (RuntimeException e) {
      draft.writes.clear();
      draft.minEpoch = null;
      return () -> {
        throw e;
      };
    }
  }

  private void followLeader() throws InterruptedException {
    try {
      long startNs = System.nanoTime();
      Duration quorumAge = fetchWithQuorumAge(chooseContact(), true);
      if (quorumAge != null) {
        recordConfirmation(startNs - quorumAge.toNanos());
      }
    } catch (ReplicationException _) {
      lastLeaderId = Replica.NO_LEADER;
      followMember();
    }
  }

  /** A leader that reaches this node may be unreachable from it. Other copies have its writes. */
  private void followMember() throws InterruptedException {
    try {
      fetchChanges(chooseNextMember(), false);
    } catch (ReplicationException _) {
      lastLeaderId = Replica.NO_LEADER;
    }
  }

  /** Only a commit proves leadership: a deposed leader still answers fetches for a while. */
  private void serveBarrier() throws InterruptedException {
    try {
      while (true) {
        barrier.startAttempt();
        long startNs = System.nanoTime();
        int nodeId = chooseContact();
        ControlServer.sendCommit(rpc, nodeId, new Transaction(Map.of(), Map.of()));
        if (fetchChanges(nodeId, false)) {
          recordConfirmation(startNs);
          barrier.confirmAttempt();
        }
      }
    } catch (ReplicationException _) {
      lastLeaderId = Replica.NO_LEADER;
    }
  }

  private void recordConfirmation(long timeNs) {
    confirmationNs.updateAndGet(
        lastNs -> lastNs == null || timeNs - lastNs > 0 ? Long.valueOf(timeNs) : lastNs);
  }

  private int chooseContact() {
    int leaderId = server.getLeaderId() == Replica.NO_LEADER ? lastLeaderId : server.getLeaderId();
    return leaderId == Replica.NO_LEADER ? chooseNextMember() : leaderId;
  }

  private int chooseNextMember() {
    List<Integer> nodeIds = contactIds.get();
    return nodeIds.get(Math.floorMod(contactIndex.getAndIncrement(), nodeIds.size()));
  }

  /** Adopts what {@code nodeId} has beyond the local copy, and returns whether that node leads. */
  boolean fetchChanges(int nodeId, boolean waitsForChange) throws InterruptedException {
    return fetchWithQuorumAge(nodeId, waitsForChange) != null;
  }

  /**
   * Returns null unless {@code nodeId} leads, which it may believe long after losing its quorum.
   */
  private @Nullable Duration fetchWithQuorumAge(int nodeId, boolean waitsForChange)
      throws InterruptedException {
    TermHistory own = TermHistory.fromTable(copy);
    long startRevision = own.revision();
    ControlServer.FetchResponse response = fetchPage(nodeId, startRevision, waitsForChange);
    // The nodes that a forced recovery has retired may lead the epoch that it ended.
    if (ControlTable.getEpoch(response.page().tableRevision())
            < ControlTable.getEpoch(startRevision)
        && isRemovedNode.test(nodeId)) {
      lastLeaderId = Replica.NO_LEADER;
      return null;
    }
    lastLeaderId = response.isLeader() ? nodeId : Replica.NO_LEADER;
    if (response.isLeader()) {
      contactIndex.set(0);
    }
    TermHistory other = response.history();
    if (response.isLeader() && response.excludes(own)) {
      divergedCopies.resolveDivergence(nodeId);
      response = fetchPage(nodeId, startRevision, false);
    } else if (other != null && other.divergesFrom(own)) {
      return null;
    }
    Duration quorumAge =
        response.isLeader()
            ? Duration.ofMillis(Objects.requireNonNullElse(response.quorumAgeMs(), 0L))
            : null;
    ControlTable.Page page = response.page();
    if (page.tableRevision() <= startRevision) {
      return quorumAge;
    }
    long epoch = ControlTable.getEpoch(page.tableRevision());
    boolean isWhole = epoch != ControlTable.getEpoch(startRevision);
    if (isWhole) {
      page = fetchPage(nodeId, 0, false).page();
    }
    // Only the last page completes a consistent state, so they are applied together.
    List<ControlTable.Entry> entries = new ArrayList<>(page.entries());
    long tableRevision = page.tableRevision();
    while (!page.isLast()) {
      page = fetchPage(nodeId, page.endRevision(), false).page();
      entries.addAll(page.entries());
      tableRevision = Math.max(tableRevision, page.tableRevision());
    }
    if (page.tableRevision() < tableRevision || ControlTable.getEpoch(tableRevision) != epoch) {
      throw new ReplicationException("node " + nodeId + " changed its table during a transfer");
    }
    var changes = new ControlTable.Page(entries, tableRevision, tableRevision);
    synchronized (copy) {
      // An empty tracker may have fetched from two foundings at once.
      if (startRevision == 0
          && (copy.getRevision() > 0
              || !reservation.allowsFounding(TermOpening.findFoundingId(changes)))) {
        return null;
      }
      if (tableRevision > copy.getRevision()) {
        copy.applyPage(changes, isWhole);
        server.publishFoundingId();
      }
    }
    listeners.forEach(Runnable::run);
    return quorumAge;
  }

  private ControlServer.FetchResponse fetchPage(
      int nodeId, long afterRevision, boolean waitsForChange) throws InterruptedException {
    // A long poll must notice a paused leader soon. If it times out, followMember fetches in bulk.
    return rpc.callNode(
        nodeId,
        waitsForChange && afterRevision > 0 ? ControlServer.FETCH : ControlServer.BULK_FETCH,
        new ControlServer.FetchRequest(afterRevision, waitsForChange));
  }
}
