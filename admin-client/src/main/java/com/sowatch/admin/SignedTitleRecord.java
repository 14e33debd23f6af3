package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Objects;

/**
 * A record with a tracker's MAC, so that a follower can report it to a catalogue that has lost it,
 * and cannot alter it.
 *
 * @param writeIds the title's latest writes, oldest first; empty if only releases up to dc6fd203
 *     have written it
 * @param isServed whether a server has had this successor of a replaced title. Not signed
 * @param keepsFile whether an import, and no command, has deleted or replaced the title. Servers
 *     then rename its file instead of deleting it. Not signed
 */
@JsonIgnoreProperties("history") // In the files of release dc6fd203's followers.
public record SignedTitleRecord(
    TitleRecord record,
    String signature,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> writeIds,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean isServed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean keepsFile) {
  /** The most records or registrations in one request, whose body is limited to 1 MiB. */
  public static final int MAX_BATCH_SIZE = 500;

  public static final int MAX_WRITE_ID_COUNT = 16;

  public SignedTitleRecord {
    writeIds = Objects.requireNonNullElse(writeIds, List.of());
    if (record == null || signature == null || writeIds.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("record and signature are required, and no null write id");
    }
  }

  public SignedTitleRecord(TitleRecord record, String signature, List<String> writeIds) {
    this(record, signature, writeIds, false, false);
  }

  public SignedTitleRecord withServed(boolean newIsServed) {
    return new SignedTitleRecord(record, signature, writeIds, newIsServed, keepsFile);
  }

  public SignedTitleRecord withKeepsFile(boolean newKeepsFile) {
    return new SignedTitleRecord(record, signature, writeIds, isServed, newKeepsFile);
  }

  /**
   * Returns whether a holder of {@code other} provably loses no write by taking this record
   * instead. Only trackers can prove that of a record that is older than {@code writeIds}.
   */
  public boolean includes(SignedTitleRecord other) {
    // An expiry does not end the withdrawal of a name, which the successor must inherit.
    boolean endsTitle =
        record.state() == TitleRecord.State.DELETED
            && (record.deletionEpochSecond() == 0 || other.record.deletionEpochSecond() != 0);
    return record.entry().equals(other.record.entry())
        && (endsTitle
            || record.equals(other.record)
            || (other.writeIds.isEmpty()
                ? !other.record.isNewerThan(record)
                : descendsFrom(other)));
  }

  /** Returns whether this record's history provably has the latest write of {@code other}. */
  public boolean descendsFrom(SignedTitleRecord other) {
    return record.entry().equals(other.record.entry())
        && (other.writeIds.isEmpty()
            ? record.equals(other.record)
            : writeIds.contains(other.writeIds.getLast()));
  }
}
