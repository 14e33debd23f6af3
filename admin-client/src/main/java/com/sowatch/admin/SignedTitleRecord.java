package com.sowatch.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Json;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record with a tracker's MAC, so that a follower can report it to a catalogue that has lost it,
 * and cannot alter it.
 *
 * @param signature {@code [ORIGINS_DIGEST.]MAC}. The digest shows that the title has origins, also
 *     after a follower of an earlier release has dropped them
 * @param writeIds the title's {@link WriteIds}; empty if only releases up to dc6fd203 have written
 *     it
 * @param origins null if the title has none, or if a follower has dropped them. They may be secret
 * @param isServed whether a server has had this successor of a replaced title. Not signed
 * @param keepsFile whether an import, and no command, has deleted or replaced the title. Servers
 *     then rename its file instead of deleting it. Not signed
 */
@JsonIgnoreProperties("history") // In the files of release dc6fd203's followers.
public record SignedTitleRecord(
    TitleRecord record,
    String signature,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> writeIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TitleOrigins origins,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean isServed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean keepsFile) {
  /** The most records or registrations in one request, whose body is limited to 1 MiB. */
  public static final int MAX_BATCH_SIZE = 500;

  public static final int MAX_WRITE_ID_COUNT = 16;

  private static final int DIGEST_LENGTH = 32;

  /** A request's limit, divided by {@link #MAX_BATCH_SIZE}. */
  private static final int BYTES_PER_WEIGHT = 2_000;

  public SignedTitleRecord {
    writeIds = Objects.requireNonNullElse(writeIds, List.of());
    if (record == null || signature == null || writeIds.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("record and signature are required, and no null write id");
    }
    int separatorIndex = signature.indexOf(';');
    if (writeIds.isEmpty() && separatorIndex > 0) { // See formatWithWriteIds.
      writeIds = List.of(signature.substring(0, separatorIndex).split(",", -1));
      signature = signature.substring(separatorIndex + 1);
    }
  }

  public SignedTitleRecord(TitleRecord record, String signature, List<String> writeIds) {
    this(record, signature, writeIds, null, false, false);
  }

  /** Followers store signatures, so this digest must never change. */
  public static String computeDigest(TitleOrigins origins) {
    String text = origins.urls() + " " + origins.allowedHosts();
    byte[] hash = Manifest.hashBytes(ByteBuffer.wrap(text.getBytes(UTF_8)));
    return HexFormat.of().formatHex(hash, 0, DIGEST_LENGTH / 2);
  }

  /** Returns the digest of the title's origins, or null if it is not known to have any. */
  public @Nullable String findOriginsDigest() {
    int separatorIndex = signature.indexOf('.');
    if (separatorIndex == DIGEST_LENGTH) {
      return signature.substring(0, separatorIndex);
    }
    return origins == null ? null : computeDigest(origins);
  }

  /** Returns the signature for a follower of dc6fd203, which stores no other field. */
  public String formatWithWriteIds() {
    return writeIds.isEmpty() ? signature : String.join(",", writeIds) + ";" + signature;
  }

  /** Returns this record's share of {@link #MAX_BATCH_SIZE}, since origins can be long. */
  public int computeWeight() {
    return origins == null ? 1 : 1 + Math.ceilDiv(Json.toBytes(origins).length, BYTES_PER_WEIGHT);
  }

  public SignedTitleRecord withOrigins(@Nullable TitleOrigins newOrigins) {
    return new SignedTitleRecord(record, signature, writeIds, newOrigins, isServed, keepsFile);
  }

  public SignedTitleRecord withServed(boolean newIsServed) {
    return new SignedTitleRecord(record, signature, writeIds, origins, newIsServed, keepsFile);
  }

  public SignedTitleRecord withKeepsFile(boolean newKeepsFile) {
    return new SignedTitleRecord(record, signature, writeIds, origins, isServed, newKeepsFile);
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
    if (!record.entry().equals(other.record.entry())) {
      return false;
    }
    if (endsTitle) {
      return true;
    }
    if (other.writeIds.isEmpty()) {
      return !other.record.isNewerThan(record);
    }
    // An import from a follower that had dropped the origins adopts the write without them.
    return (record.equals(other.record) || writeIds.equals(other.writeIds))
        ? includesOrigins(other) || (descendsFrom(other) && !writeIds.equals(other.writeIds))
        : descendsFrom(other);
  }

  private boolean includesOrigins(SignedTitleRecord other) {
    String digest = other.findOriginsDigest();
    return digest == null
        || digest.equals(findOriginsDigest())
        || (other.origins == null && writeIds.equals(other.writeIds));
  }

  /** Returns whether this record's history provably has the latest write of {@code other}. */
  public boolean descendsFrom(SignedTitleRecord other) {
    return record.entry().equals(other.record.entry())
        && (other.writeIds.isEmpty()
            ? record.equals(other.record)
            : WriteIds.includesLast(writeIds, other.writeIds));
  }
}
