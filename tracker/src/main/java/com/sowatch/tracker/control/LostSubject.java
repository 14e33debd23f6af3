package com.sowatch.tracker.control;

import com.sowatch.admin.LostWrite;
import com.sowatch.admin.LostWrite.Kind;
import com.sowatch.admin.PolicyWrite;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes to one subject that followers have reported: the latest of each {@link Kind}, and the
 * latest lost one of each cluster, since one of those may have been a test cluster.
 *
 * @param ownValue the trackers' value, which a discard restores
 */
record LostSubject(String subject, String ownValue, List<Report> reports) {
  /** A report that is no longer pending stays, to answer the followers that return later. */
  record Report(PolicyWrite write, Kind kind, boolean isPending) {
    /** Anyone can choose an unverified version, so a decision about it covers no other. */
    boolean covers(PolicyWrite other, Kind otherKind) {
      return sharesHistory(other, otherKind)
          ? write.version() == other.version()
              || (write.version() > other.version() && (isPending || kind != Kind.UNVERIFIED))
          : write.version() == other.version() && kind != Kind.UNVERIFIED;
    }

    private boolean sharesHistory(PolicyWrite other, Kind otherKind) {
      return kind == otherKind
          && (kind != Kind.LOST || write.foundingTimeMs() == other.foundingTimeMs());
    }
  }

  @Nullable Report findCoveringReport(PolicyWrite write, Kind kind) {
    return reports.stream().filter(each -> each.covers(write, kind)).findFirst().orElse(null);
  }

  LostSubject addReport(Report report) {
    return new LostSubject(
        subject,
        ownValue,
        Stream.concat(
                reports.stream().filter(each -> !each.sharesHistory(report.write, report.kind)),
                Stream.of(report))
            .sorted(Comparator.comparingLong(each -> each.write.version()))
            .toList());
  }

  /** Returns the state after a discard, or the operator's own write. */
  LostSubject resolveReports() {
    return new LostSubject(
        subject,
        ownValue,
        reports.stream().map(each -> new Report(each.write, each.kind, false)).toList());
  }

  /** Returns the state after the import of {@code write}. Other kinds still need a decision. */
  LostSubject adoptWrite(PolicyWrite write) {
    return new LostSubject(
        subject,
        write.value(),
        reports.stream()
            .map(each -> each.kind == Kind.LOST ? new Report(each.write, each.kind, false) : each)
            .toList());
  }

  boolean isPending() {
    return reports.stream().anyMatch(Report::isPending);
  }

  @Nullable PolicyWrite findImportableWrite() {
    return streamLostWrites().max(Comparator.comparingLong(PolicyWrite::version)).orElse(null);
  }

  /** A lost restriction of peers applies until the decision, as a lost withdrawal does. */
  String computeEffectiveValue() {
    PolicyLever lever = PolicyLever.findLever(subject);
    return streamLostWrites()
        .map(PolicyWrite::value)
        .reduce(
            ownValue,
            (value, lost) -> lever != null && lever.restrictsPeers(lost, value) ? lost : value);
  }

  Stream<LostWrite> describeWrites() {
    PolicyLever lever = PolicyLever.findLever(subject);
    return reports.stream()
        .filter(Report::isPending)
        .map(each ->
            new LostWrite(
                lever == null
                    ? Revocations.formatCommand(subject)
                    : lever.formatCommand(subject, each.write.value()),
                each.kind,
                each.kind == Kind.LOST
                    && each.write.value().equals(computeEffectiveValue())
                    && !each.write.value().equals(ownValue)));
  }

  private Stream<PolicyWrite> streamLostWrites() {
    return reports.stream()
        .filter(each -> each.isPending && each.kind == Kind.LOST)
        .map(Report::write);
  }
}
