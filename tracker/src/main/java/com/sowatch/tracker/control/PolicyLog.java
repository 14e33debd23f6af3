package com.sowatch.tracker.control;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.PolicyUpdate;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.io.Json;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest write to each subject of the policy, in the order in which followers download them.
 * See journal/policy-copies.md. Thread-safe.
 */
public final class PolicyLog {
  private static final String HEAD_KEY = "policy-log/head";
  private static final String ENTRY_PREFIX = "policy-log/entry/";

  /** By id, the sequence of every entry that this history has had. */
  private static final String SEQUENCE_PREFIX = "policy-log/sequence/";

  private static final int PAGE_SIZE = 1_000;

  /** {@code sequence} is at least every version so far, and {@code id} is random. */
  private record Head(long sequence, String id) {}

  private record Entry(PolicyWrite write, long sequence, String id, boolean isImported) {}

  private record Snapshot(Head head, List<Entry> entries) {}

  private final ControlStore store;
  private Snapshot snapshot = new Snapshot(parseHead(null), List.of());

  public PolicyLog(ControlStore store) {
    this.store = store;
  }

  /** Commits the operator's write, and returns the policy. See {@link PolicyWrite} for the rest. */
  public ShardPolicy writeValue(WriteGuard guard, String subject, String value)
      throws InterruptedException {
    return store.runTransaction(draft -> {
      var edit = new PolicyEdit(draft);
      if (!draft.claimSubject(guard, formatGuardSubject(subject))) {
        return edit.writePolicy();
      }
      edit.setValue(subject, value);
      ShardPolicy policy = edit.writePolicy();
      // A late request still succeeds if it changes nothing.
      if (!draft.isRefused()) {
        Ancestry ancestry = Ancestry.fromTable(store.getCopy());
        long version =
            Math.max(parseHead(draft.getValue(HEAD_KEY)).sequence + 1, System.currentTimeMillis());
        var write =
            new PolicyWrite(
                subject,
                value,
                version,
                ancestry.getFoundingTimeMs(),
                ancestry.getFirstFoundingTimeMs(),
                "");
        putEntry(draft, write, version, false);
        LostWrites.resolveSubject(draft, subject);
      }
      return policy;
    });
  }

  public static String formatGuardSubject(String subject) {
    return "policy/" + subject;
  }

  /** Returns the unsigned writes after {@code position}, or the first ones if it is unknown. */
  public PolicyUpdate selectPage(String position, PolicySigner signer) throws InterruptedException {
    Long knownSequence = findSequence(position, signer);
    if (knownSequence == null) {
      store.confirmCopy();
      knownSequence = findSequence(position, signer);
    }
    long sequence = Objects.requireNonNullElse(knownSequence, 0L);
    List<Entry> entries =
        readSnapshot().entries.stream()
            .dropWhile(each -> each.sequence <= sequence)
            .limit(PAGE_SIZE)
            .toList();
    boolean isSnapshot = knownSequence == null;
    String unchangedPosition = isSnapshot ? "" : position;
    return new PolicyUpdate(
        entries.stream().map(Entry::write).toList(),
        entries.isEmpty() ? unchangedPosition : signer.formatPosition(entries.getLast().id),
        isSnapshot,
        entries.size() < PAGE_SIZE);
  }

  /** Returns the position of a follower that has the local copy's writes. */
  static String getPosition(ControlStore store, PolicySigner signer) {
    String text = store.getValue(HEAD_KEY);
    return text == null ? "" : signer.formatPosition(parseHead(text).id);
  }

  /** Appends lost writes with their versions, so that later lost ones still exceed them. */
  static void importWrites(ControlStore.Draft draft, List<PolicyWrite> writes) {
    long sequence = parseHead(draft.getValue(HEAD_KEY)).sequence;
    for (PolicyWrite write : writes) {
      sequence = Math.max(sequence + 1, write.version());
      putEntry(draft, write, sequence, true);
    }
  }

  /** Returns whether the trackers have {@code write}, or a later one to its subject. */
  static boolean includesWrite(@Nullable String entryText, PolicyWrite write) {
    return entryText != null && parseEntry(entryText).write.version() >= write.version();
  }

  /** Such a write is in no lost history, and follows the lost ones unless a clock is wrong. */
  static boolean isWrittenSinceStart(ControlStore.Draft draft, String subject) {
    ControlTable.Entry entry = draft.getEntry(formatKey(subject));
    String text = entry.value();
    return text != null
        && !parseEntry(text).isImported
        && entry.revision() > draft.getEntry(ColdStartDetector.START_KEY).revision();
  }

  static String formatKey(String subject) {
    return ENTRY_PREFIX + subject;
  }

  private static void putEntry(
      ControlStore.Draft draft, PolicyWrite write, long sequence, boolean isImported) {
    String id = AdminClient.createRequestId();
    draft.putValue(HEAD_KEY, Json.toText(new Head(sequence, id)));
    draft.putValue(SEQUENCE_PREFIX + id, Long.toString(sequence));
    draft.putValue(
        formatKey(write.subject()), Json.toText(new Entry(write, sequence, id, isImported)));
  }

  private @Nullable Long findSequence(String position, PolicySigner signer) {
    String id = position.substring(0, Math.max(0, position.indexOf('.')));
    String text = store.getValue(SEQUENCE_PREFIX + id);
    return text != null && position.equals(signer.formatPosition(id)) ? Long.valueOf(text) : null;
  }

  /** Every follower calls this after a write, and only the first parses the entries. */
  private synchronized Snapshot readSnapshot() {
    Snapshot current = snapshot;
    Head head;
    List<String> texts;
    synchronized (store.getCopy()) {
      head = parseHead(store.getValue(HEAD_KEY));
      if (head.equals(current.head)) {
        return current;
      }
      texts = List.copyOf(store.getValues(ENTRY_PREFIX).values());
    }
    current =
        new Snapshot(
            head,
            texts.stream()
                .map(PolicyLog::parseEntry)
                .sorted(Comparator.comparingLong(Entry::sequence))
                .toList());
    snapshot = current;
    return current;
  }

  private static Entry parseEntry(String text) {
    return Json.MAPPER.readValue(text, Entry.class);
  }

  private static Head parseHead(@Nullable String text) {
    return text == null ? new Head(0, "") : Json.MAPPER.readValue(text, Head.class);
  }
}
