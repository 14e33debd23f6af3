package com.sowatch.tracker.control;

import com.sowatch.admin.LostWrite;
import com.sowatch.admin.LostWrite.Kind;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.LostSubject.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes to the policy, and the unverified revocations, that followers have and the trackers
 * lack. They stay beside the policy until the operator imports, repeats or discards them. See
 * journal/policy-copies.md. Thread-safe.
 */
public final class LostWrites {
  private static final String KEY_PREFIX = "lost-writes/";

  /**
   * Any follower can invent unverified writes, and keeps them while the pending subjects have this
   * many characters. That is enough for 10,000 revocations and as many writes to the policy.
   */
  private static final int MAX_PENDING_CHARS = 8_000_000;

  private static final int MAX_UNVERIFIED_SUBJECT_LENGTH = 1_024;
  private static final int DECISION_BATCH_SIZE = 500;

  private final ControlStore store;

  public LostWrites(ControlStore store) {
    this.store = store;
  }

  /** Stores the lost ones of a follower's {@code writes}, and returns those that it must keep. */
  public List<PolicyWrite> reportWrites(List<PolicyWrite> writes, PolicySigner signer)
      throws InterruptedException {
    List<PolicyWrite> known =
        writes.stream().filter(each -> PolicyLever.findLever(each.subject()) != null).toList();
    return recordReports(known, signer::isAuthentic);
  }

  /** Reads the local copy. */
  public List<LostWrite> listWrites() {
    return streamSubjects().flatMap(LostSubject::describeWrites).toList();
  }

  /** Returns null unless a write awaits the operator's decision. */
  public @Nullable String findWarning() {
    List<LostWrite> writes = listWrites();
    long lostCount = writes.stream().filter(each -> each.kind() == Kind.LOST).count();
    if (lostCount > 0) {
      return ("the trackers have lost writes to the policy: %d, of which %d restrict peers and"
              + " are in force. See `sowatch policy diff`, then run `policy import` or `policy"
              + " discard`")
          .formatted(lostCount, writes.stream().filter(LostWrite::isInForce).count());
    }
    return writes.isEmpty()
        ? null
        : ("followers have revocations or policy writes that the trackers do not apply: %d. See"
                + " `sowatch policy diff`, repeat those that apply, then run `policy discard`")
            .formatted(writes.size());
  }

  /** Imports or discards one batch of subjects, and returns whether more remain. */
  public boolean resolveWrites(WriteGuard guard, boolean isImport) throws InterruptedException {
    Predicate<LostSubject> isSelected =
        each -> isImport ? each.findImportableWrite() != null : each.isPending();
    store.confirmCopy();
    List<LostSubject> batch =
        streamSubjects().filter(isSelected).limit(DECISION_BATCH_SIZE).toList();
    store.runTransaction(draft -> {
      if (draft.claimSubject(guard, "lost-writes")) {
        resolveBatch(
            draft,
            guard,
            batch.stream()
                .map(each -> parseSubject(draft.getValue(KEY_PREFIX + each.subject())))
                .filter(Objects::nonNull)
                .filter(isSelected)
                .toList(),
            isImport);
      }
      return true;
    });
    return streamSubjects().anyMatch(isSelected);
  }

  /**
   * Ends the reports about {@code subject}, which the operator writes. Returns whether it had any.
   */
  static boolean resolveSubject(ControlStore.Draft draft, String subject) {
    LostSubject lost = parseSubject(draft.getValue(KEY_PREFIX + subject));
    if (lost == null || !lost.isPending()) {
      return false;
    }
    draft.putValue(KEY_PREFIX + subject, Json.toText(lost.resolveReports()));
    return true;
  }

  /** Returns those of {@code writes} that await a decision. */
  List<PolicyWrite> recordReports(List<PolicyWrite> writes, Predicate<PolicyWrite> isAuthentic)
      throws InterruptedException {
    List<PolicyWrite> pending = new ArrayList<>();
    List<PolicyWrite> unknown = new ArrayList<>();
    // Every follower reports the same writes, and only the first needs a transaction.
    for (PolicyWrite write : writes) {
      if (!PolicyLog.includesWrite(store.getValue(PolicyLog.formatKey(write.subject())), write)) {
        LostSubject lost = parseSubject(store.getValue(KEY_PREFIX + write.subject()));
        Report report =
            lost == null ? null : lost.findCoveringReport(write, findOrigin(write, isAuthentic));
        if (report == null) {
          unknown.add(write);
        } else if (report.isPending()) {
          pending.add(write);
        }
      }
    }
    if (!unknown.isEmpty()) {
      boolean isOmitted = unknown.stream().noneMatch(isAuthentic) && isFull();
      pending.addAll(isOmitted ? unknown : commitReports(unknown, isAuthentic));
    }
    return pending;
  }

  private List<PolicyWrite> commitReports(
      List<PolicyWrite> writes, Predicate<PolicyWrite> isAuthentic) throws InterruptedException {
    store.confirmCopy();
    store.getFeatureVersion().completeUpgrade();
    store.getColdStartDetector().checkStart(store);
    return store.runTransaction(draft -> {
      // Concurrent reports may have filled the table while this one waited.
      boolean isFull = !writes.stream().allMatch(isAuthentic) && isFull();
      var edit = new PolicyEdit(draft);
      List<PolicyWrite> pending = new ArrayList<>();
      // A draft does not read its own writes.
      Map<String, LostSubject> changed = new HashMap<>();
      for (PolicyWrite write : writes) {
        Kind kind = findOrigin(write, isAuthentic);
        boolean isOmitted = kind == Kind.UNVERIFIED && (isFull || !isPrintable(write.subject()));
        if (isOmitted || addReport(draft, edit, changed, write.withSignature(""), kind)) {
          pending.add(write);
        }
      }
      changed.values().forEach(each -> putSubject(draft, edit, each));
      edit.writePolicy();
      return pending;
    });
  }

  private boolean isFull() {
    return store.getValues(KEY_PREFIX).values().stream()
            .filter(text -> Json.MAPPER.readValue(text, LostSubject.class).isPending())
            .mapToLong(String::length)
            .sum()
        >= MAX_PENDING_CHARS;
  }

  private Kind findOrigin(PolicyWrite write, Predicate<PolicyWrite> isAuthentic) {
    if (!isAuthentic.test(write)) {
      return Kind.UNVERIFIED;
    }
    return Ancestry.fromTable(store.getCopy()).canHaveLost(write, System.currentTimeMillis())
        ? Kind.LOST
        : Kind.OTHER_CLUSTER;
  }

  /** Returns whether {@code write} awaits a decision. */
  private static boolean addReport(
      ControlStore.Draft draft,
      PolicyEdit edit,
      Map<String, LostSubject> changed,
      PolicyWrite write,
      Kind origin) {
    String subject = write.subject();
    if (PolicyLog.includesWrite(draft.getValue(PolicyLog.formatKey(subject)), write)) {
      return false;
    }
    Kind kind =
        origin == Kind.LOST && PolicyLog.isWrittenSinceStart(draft, subject)
            ? Kind.CONFLICT
            : origin;
    LostSubject lost =
        changed.containsKey(subject) ? changed.get(subject) : readSubject(draft, edit, subject);
    Report report = lost.findCoveringReport(write, kind);
    if (report == null) {
      // Also if it has the trackers' value, since it may supersede another follower's write.
      report = new Report(write, kind, true);
      changed.put(subject, lost.addReport(report));
    }
    return report.isPending();
  }

  private static void resolveBatch(
      ControlStore.Draft draft, WriteGuard guard, List<LostSubject> batch, boolean isImport) {
    var edit = new PolicyEdit(draft);
    List<PolicyWrite> imported = new ArrayList<>();
    for (LostSubject selected : batch) {
      LostSubject lost = readSubject(draft, edit, selected.subject());
      long revision = draft.getEntry(KEY_PREFIX + lost.subject()).revision();
      guard.checkData(draft, "the lost writes", revision);
      PolicyWrite write = isImport ? lost.findImportableWrite() : null;
      LostSubject resolved = write == null ? lost.resolveReports() : lost.adoptWrite(write);
      if (write != null) {
        imported.add(write);
      }
      putSubject(draft, edit, resolved);
    }
    PolicyLog.importWrites(draft, imported);
    edit.writePolicy();
  }

  /** A map's new names and a tracker of release 0.4.0 change the policy without a record. */
  private static LostSubject readSubject(
      ControlStore.Draft draft, PolicyEdit edit, String subject) {
    String value = PolicyLever.findLever(subject) == null ? "false" : edit.getValue(subject);
    LostSubject stored = parseSubject(draft.getValue(KEY_PREFIX + subject));
    return stored != null && stored.computeEffectiveValue().equals(value)
        ? stored
        : new LostSubject(subject, value, stored == null ? List.of() : stored.reports());
  }

  private static void putSubject(ControlStore.Draft draft, PolicyEdit edit, LostSubject lost) {
    draft.putValue(KEY_PREFIX + lost.subject(), Json.toText(lost));
    if (PolicyLever.findLever(lost.subject()) == null) {
      Revocations.advanceHead(draft); // Followers then ask again which revocations to keep.
    } else {
      edit.setValue(lost.subject(), lost.computeEffectiveValue());
    }
  }

  /** The subject is printed on the operator's terminal. */
  private static boolean isPrintable(String subject) {
    return subject.length() <= MAX_UNVERIFIED_SUBJECT_LENGTH
        && subject.chars().noneMatch(Character::isISOControl);
  }

  private Stream<LostSubject> streamSubjects() {
    return store.getValues(KEY_PREFIX).values().stream()
        .map(text -> Json.MAPPER.readValue(text, LostSubject.class));
  }

  private static @Nullable LostSubject parseSubject(@Nullable String text) {
    return text == null ? null : Json.MAPPER.readValue(text, LostSubject.class);
  }
}
