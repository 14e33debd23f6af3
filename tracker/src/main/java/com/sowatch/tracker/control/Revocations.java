package com.sowatch.tracker.control;

import com.google.common.primitives.Longs;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationPoll;
import com.sowatch.admin.RevocationStatus;
import com.sowatch.admin.RevocationUpdate;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.shard.DataPlane;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked subjects in the control table. An undo leaves a tombstone for each revocation's id.
 * Followers return every revocation that disappears, so one without a tombstone was lost, and is
 * put in force again. See journal/login.md. Thread-safe.
 */
public final class Revocations {
  private static final Logger LOGGER = LoggerFactory.getLogger(Revocations.class);

  /** Every follower downloads all revocations after a change. */
  private static final int MAX_REVOCATION_COUNT = 10_000;

  private static final String HEAD_KEY = "revocations/head";
  private static final String STORED_SEQUENCE_KEY = "revocations/stored-sequence";
  private static final String ACTIVE_PREFIX = "revocations/active/";
  private static final String TOMBSTONE_PREFIX = "revocations/undone/";

  /** Precedes a subject in write guards and in {@link LostWrites}. */
  private static final String SUBJECT_PREFIX = "revocation/";

  /** By subject, the result of {@link #readStartMs} at its latest undo. */
  private static final String UNDO_START_PREFIX = "revocations/undo-start/";

  private record Head(long sequence, String writeId) {}

  /** {@code sequence} is that of its write, or null if release 0.4.0 wrote it. */
  private record Entry(String id, String subject, boolean isRestored, @Nullable Long sequence) {
    long getSequence() {
      return Objects.requireNonNullElse(sequence, 0L);
    }
  }

  /** The value of an undo's tombstone. Any other tombstone is empty. */
  private record Undo(List<Integer> stateIds, long sequence) {}

  private record Snapshot(
      Head head, List<Entry> entries, RevokedSubjects subjects, TitleStateLog stateLog) {}

  private record SignedList(String version, List<Revocation> revocations) {}

  private final ControlStore store;
  private volatile Snapshot snapshot =
      new Snapshot(parseHead(null), List.of(), RevokedSubjects.NONE, new TitleStateLog(List.of()));
  private volatile @Nullable SignedList signedList;

  Revocations(ControlStore store) {
    this.store = store;
  }

  /** Reads the local copy. */
  public RevocationStatus getStatus() {
    Snapshot current = readSnapshot();
    return new RevocationStatus(
        listSubjects(current, _ -> true),
        listSubjects(current, Entry::isRestored),
        current.head.sequence,
        parseSequence(store.getValue(STORED_SEQUENCE_KEY)));
  }

  /** A repetition also acknowledges a restored revocation. */
  public void revokeSubject(WriteGuard guard, String subject) throws InterruptedException {
    store.runTransaction(draft -> {
      if (draft.claimSubject(guard, SUBJECT_PREFIX + subject)) {
        List<Entry> entries = readEntries(draft);
        List<Entry> own = selectEntries(entries, subject);
        if (own.isEmpty() && entries.size() >= MAX_REVOCATION_COUNT) {
          throw new IllegalArgumentException(
              MAX_REVOCATION_COUNT
                  + " subjects are revoked already; undo those that the identity provider has"
                  + " disabled");
        }
        // A new id outlasts any lost undo of the earlier ones.
        endEntries(draft, own, "");
        String id = UUID.randomUUID() + "@" + readStartMs(draft, subject);
        LostWrites.resolveSubject(draft, SUBJECT_PREFIX + subject);
        putEntry(draft, new Entry(id, subject, false, advanceHead(draft)));
      }
      return true;
    });
  }

  /** Ends the revocations of {@code subject}, also lost ones that a follower has yet to return. */
  public void undoRevocation(WriteGuard guard, String subject) throws InterruptedException {
    checkStart();
    store.runTransaction(draft -> {
      if (draft.claimSubject(guard, SUBJECT_PREFIX + subject)) {
        draft.putValue(UNDO_START_PREFIX + subject, "@" + readStartMs(draft, subject));
        boolean wasReported = LostWrites.resolveSubject(draft, SUBJECT_PREFIX + subject);
        List<Entry> own = selectEntries(readEntries(draft), subject);
        if (!own.isEmpty() || wasReported) {
          var undo = new Undo(RevokedSubjects.listStateIds(subject), advanceHead(draft));
          endEntries(draft, own, Json.toText(undo));
        }
      }
      return true;
    });
  }

  /** Restores the lost revocations of {@code poll} before it answers. */
  public RevocationUpdate answerPoll(RevocationPoll poll, DocumentSigner signer)
      throws InterruptedException {
    boolean isCurrent = store.isFollowingLeader();
    Predicate<Revocation> isAuthentic =
        each -> signer.isAuthentic(formatRevocation(each.id(), each.subject()), each.signature());
    List<Revocation> missing = poll.missingRevocations();
    if (!missing.isEmpty()) {
      restoreRevocations(missing.stream().filter(isAuthentic).toList());
    }
    List<Revocation> unverified = missing.stream().filter(isAuthentic.negate()).toList();
    List<Revocation> pending = reportUnverified(unverified);
    Snapshot current = readSnapshot();
    String version = current.head.writeId + "/" + signer.signText("version");
    boolean isUnchanged = version.equals(poll.version());
    if (isCurrent && isUnchanged && poll.isStored()) {
      recordStoredCopy(current.head);
    }
    return new RevocationUpdate(
        version,
        current.head.sequence,
        isCurrent,
        isUnchanged ? null : signEntries(current, version, signer),
        unverified.stream()
            .filter(each -> !pending.contains(each))
            .map(Revocation::subject)
            .toList(),
        pending.stream().map(Revocation::id).toList());
  }

  /** Returns the shell command for a revocation in {@link LostWrites}. */
  static String formatCommand(String lostSubject) {
    return "sowatch subject revoke -- "
        + ConflictAdvice.quoteArgument(lostSubject.substring(SUBJECT_PREFIX.length()));
  }

  /** Reads the local copy. */
  void applyTo(DataPlane dataPlane) {
    Snapshot current = readSnapshot();
    dataPlane.setRevokedSubjects(current.subjects, current.stateLog, current.head.sequence);
  }

  /**
   * Marks those of these revocations that are in force as restored, for the operator's decision.
   */
  public void markLostUndos(Set<String> ids) throws InterruptedException {
    Predicate<Entry> isUnmarked = each -> !each.isRestored && ids.contains(each.id);
    // Every follower reports the same ids, and only the first needs a transaction.
    if (readSnapshot().entries.stream().noneMatch(isUnmarked)) {
      return;
    }
    store.runTransaction(draft -> {
      List<Entry> entries = readEntries(draft).stream().filter(isUnmarked).toList();
      entries.forEach(
          each -> putEntry(draft, new Entry(each.id, each.subject, true, each.sequence)));
      if (!entries.isEmpty()) {
        advanceHead(draft);
      }
      return true;
    });
  }

  /** Returns the revoked and the released keys, in the order of their writes. */
  public TitleStateLog getStateLog() {
    return readSnapshot().stateLog;
  }

  /** Returns the sequence that a follower needs to enforce every revocation. */
  public long getRequiredSequence() {
    return readSnapshot().entries.stream().mapToLong(Entry::getSequence).max().orElse(0);
  }

  /** Returns the current sequence if {@code version} is that of the current list, or else 0. */
  public long findSequence(String version) {
    Head head = readSnapshot().head;
    return version.startsWith(head.writeId + "/") ? head.sequence : 0;
  }

  private void restoreRevocations(List<Revocation> missing) throws InterruptedException {
    // After an ordinary undo, every follower gets here, and needs no transaction.
    if (missing.stream().allMatch(each -> store.getValue(TOMBSTONE_PREFIX + each.id()) != null)) {
      return;
    }
    store.getFeatureVersion().completeUpgrade();
    checkStart();
    List<Revocation> restored =
        store.runTransaction(draft -> {
          List<Revocation> lost = new ArrayList<>();
          for (Revocation each : missing) {
            if (draft.getValue(ACTIVE_PREFIX + each.id()) != null
                || draft.getValue(TOMBSTONE_PREFIX + each.id()) != null) {
              continue;
            }
            if (precedesUndo(draft::getEntry, each)) {
              draft.putValue(TOMBSTONE_PREFIX + each.id(), "");
            } else {
              lost.add(each);
            }
          }
          if (!lost.isEmpty()) {
            long sequence = advanceHead(draft);
            lost.forEach(
                each -> putEntry(draft, new Entry(each.id(), each.subject(), true, sequence)));
          }
          return lost;
        });
    if (!restored.isEmpty()) {
      LOGGER.warn(
          "A follower has returned {} revocations that the trackers had lost", restored.size());
    }
  }

  /** Returns those of {@code unverified} that await the operator's decision. */
  private List<Revocation> reportUnverified(List<Revocation> unverified)
      throws InterruptedException {
    if (unverified.isEmpty()) {
      return List.of();
    }
    checkStart();
    Set<String> subjects = Set.copyOf(listSubjects(readSnapshot(), _ -> true));
    Map<PolicyWrite, Revocation> byWrite = new HashMap<>();
    for (Revocation each : unverified) {
      if (!subjects.contains(each.subject())
          && store.getValue(TOMBSTONE_PREFIX + each.id()) == null
          && !precedesUndo(store.getCopy()::getEntry, each)) {
        // The version only tells one revocation of the subject from another.
        long version = Integer.toUnsignedLong(each.id().hashCode());
        byWrite.put(
            new PolicyWrite(SUBJECT_PREFIX + each.subject(), "true", version, 0, 0, ""), each);
      }
    }
    return new LostWrites(store)
        .recordReports(List.copyOf(byWrite.keySet()), _ -> false).stream()
            .map(byWrite::get)
            .toList();
  }

  /**
   * A revocation whose history has an undo has at least that undo's start. Without clocks, an undo
   * since the trackers' latest start also follows every revocation of another start.
   */
  private static boolean precedesUndo(
      Function<String, ControlTable.Entry> entries, Revocation revocation) {
    ControlTable.Entry undo = entries.apply(UNDO_START_PREFIX + revocation.subject());
    ControlTable.Entry start = entries.apply(ColdStartDetector.START_KEY);
    if (undo.value() == null) {
      return false;
    }
    Long revocationStartMs = parseStartMs(revocation.id());
    return (undo.revision() > start.revision() && !revocation.id().endsWith("@" + start.value()))
        || (revocationStartMs != null
            && revocationStartMs < Objects.requireNonNullElse(parseStartMs(undo.value()), 0L));
  }

  private void checkStart() throws InterruptedException {
    store.confirmCopy();
    store.getColdStartDetector().checkStart(store);
  }

  /**
   * Returns the latest cold start or epoch, or the start of the subject's undo if that is higher.
   */
  private static long readStartMs(ControlStore.Draft draft, String subject) {
    return Math.max(
        parseSequence(draft.getValue(ColdStartDetector.START_KEY)),
        Objects.requireNonNullElse(parseStartMs(draft.getValue(UNDO_START_PREFIX + subject)), 0L));
  }

  /** Parses what follows the "@". The id of a revocation that release 0.4.0 wrote has none. */
  private static @Nullable Long parseStartMs(@Nullable String text) {
    return text == null ? null : Longs.tryParse(text.substring(text.indexOf('@') + 1));
  }

  private void recordStoredCopy(Head head) throws InterruptedException {
    if (parseSequence(store.getValue(STORED_SEQUENCE_KEY)) < head.sequence) {
      store.runTransaction(draft -> {
        if (parseSequence(draft.getValue(STORED_SEQUENCE_KEY)) < head.sequence) {
          draft.putValue(STORED_SEQUENCE_KEY, Long.toString(head.sequence));
        }
        return true;
      });
    }
  }

  private List<Revocation> signEntries(Snapshot current, String version, DocumentSigner signer) {
    SignedList list = signedList;
    if (list == null || !list.version.equals(version)) {
      list =
          new SignedList(
              version,
              current.entries.stream()
                  .map(each ->
                      new Revocation(
                          each.id,
                          each.subject,
                          signer.signText(formatRevocation(each.id, each.subject))))
                  .toList());
      signedList = list;
    }
    return list.revocations;
  }

  private Snapshot readSnapshot() {
    Snapshot current = snapshot;
    if (current.head.equals(parseHead(store.getValue(HEAD_KEY)))) {
      return current;
    }
    Head head;
    List<String> texts;
    List<String> tombstones;
    ControlTable table = store.getCopy();
    synchronized (table) {
      head = parseHead(store.getValue(HEAD_KEY));
      texts = List.copyOf(store.getValues(ACTIVE_PREFIX).values());
      tombstones = List.copyOf(store.getValues(TOMBSTONE_PREFIX).values());
    }
    List<Entry> entries =
        texts.stream().map(text -> Json.MAPPER.readValue(text, Entry.class)).toList();
    current = createSnapshot(head, entries, tombstones);
    snapshot = current;
    return current;
  }

  private static Snapshot createSnapshot(Head head, List<Entry> entries, List<String> tombstones) {
    Map<Integer, Long> revokedSequences = new HashMap<>();
    for (Entry entry : entries) {
      RevokedSubjects.listStateIds(entry.subject)
          .forEach(id -> revokedSequences.merge(id, entry.getSequence(), Math::max));
    }
    Map<Integer, Long> sequences = new HashMap<>();
    tombstones.stream()
        .filter(text -> !text.isEmpty())
        .map(text -> Json.MAPPER.readValue(text, Undo.class))
        .forEach(
            undo -> undo.stateIds.forEach(id -> sequences.merge(id, undo.sequence, Math::max)));
    sequences.putAll(revokedSequences);
    List<TitleStateLog.Entry> log =
        sequences.entrySet().stream()
            .map(each ->
                new TitleState(
                    each.getKey(), each.getValue(), !revokedSequences.containsKey(each.getKey())))
            .sorted(
                Comparator.comparingLong(TitleState::version).thenComparingInt(TitleState::titleId))
            .map(state -> new TitleStateLog.Entry(state.version(), state))
            .toList();
    return new Snapshot(
        head,
        entries,
        RevokedSubjects.fromStateIds(revokedSequences.keySet()),
        new TitleStateLog(log));
  }

  /** Every change writes the head, so reading it makes the transaction depend on all entries. */
  private List<Entry> readEntries(ControlStore.Draft draft) {
    var _ = draft.getValue(HEAD_KEY);
    return readSnapshot().entries;
  }

  private static List<Entry> selectEntries(List<Entry> entries, String subject) {
    return entries.stream().filter(each -> each.subject.equals(subject)).toList();
  }

  private static List<String> listSubjects(Snapshot current, Predicate<Entry> filter) {
    return current.entries.stream().filter(filter).map(Entry::subject).distinct().sorted().toList();
  }

  private static void putEntry(ControlStore.Draft draft, Entry entry) {
    draft.putValue(ACTIVE_PREFIX + entry.id, Json.toText(entry));
  }

  private static void endEntries(ControlStore.Draft draft, List<Entry> entries, String tombstone) {
    for (Entry entry : entries) {
      draft.putValue(ACTIVE_PREFIX + entry.id, null);
      draft.putValue(TOMBSTONE_PREFIX + entry.id, tombstone);
    }
  }

  /**
   * Returns the new sequence. It is at least the time, so that a write after a restore exceeds the
   * lost ones, which followers compare with it while they reach no tracker.
   */
  static long advanceHead(ControlStore.Draft draft) {
    long sequence =
        Math.max(parseHead(draft.getValue(HEAD_KEY)).sequence + 1, System.currentTimeMillis());
    draft.putValue(HEAD_KEY, Json.toText(new Head(sequence, UUID.randomUUID().toString())));
    return sequence;
  }

  private static Head parseHead(@Nullable String text) {
    return text == null ? new Head(0, "") : Json.MAPPER.readValue(text, Head.class);
  }

  private static long parseSequence(@Nullable String text) {
    return Long.parseLong(Objects.requireNonNullElse(text, "0"));
  }

  /** A subject has no control character. */
  private static String formatRevocation(String id, String subject) {
    return id + "\n" + subject;
  }
}
