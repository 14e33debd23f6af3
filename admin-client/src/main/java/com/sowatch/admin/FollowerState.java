package com.sowatch.admin;

import com.sowatch.protocol.io.Json;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a follower would still enforce after a restart. It accompanies a {@link CataloguePoll} as a
 * header, since trackers of earlier releases refuse unknown members of a body.
 *
 * @param position of the stored catalogue
 * @param revocationVersion the {@link RevocationUpdate#version} of the stored revocations, or empty
 * @param instanceId higher for each start of an account service, whose follower id may not be
 *     unique
 * @param previousInstanceIds those of earlier starts; empty if none is stored
 * @param divergedHashes of the first stored withdrawals and deletions that the trackers lack
 */
public record FollowerState(
    @Nullable CataloguePosition position,
    String revocationVersion,
    @Nullable String instanceId,
    @Nullable List<String> previousInstanceIds,
    @Nullable List<Integer> divergedHashes) {
  public static final String HEADER = "Sowatch-Follower-State";
  public static final Pattern INSTANCE_ID = Pattern.compile("[0-9a-f]{16}");

  public static final int MAX_HASH_COUNT = 32;

  public FollowerState {
    if (divergedHashes != null && divergedHashes.size() > MAX_HASH_COUNT) {
      throw new IllegalArgumentException("diverged_hashes has over " + MAX_HASH_COUNT + " entries");
    }
    if (revocationVersion == null) {
      throw new IllegalArgumentException("revocation_version is required");
    }
    if (instanceId != null && !INSTANCE_ID.matcher(instanceId).matches()) {
      throw new IllegalArgumentException("instance_id must have 16 hexadecimal digits");
    }
  }

  /** Returns the state of a caller that confirms only {@code position}. */
  public static FollowerState fromPosition(@Nullable CataloguePosition position) {
    return new FollowerState(position, "", null, null, null);
  }

  public static int hashRecord(TitleRecord record) {
    return Json.toText(record).hashCode();
  }
}
