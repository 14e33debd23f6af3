package com.sowatch.admin;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a follower would still enforce after a restart. It accompanies a {@link CataloguePoll} as a
 * header, since trackers of earlier releases refuse unknown members of a body.
 *
 * @param position of the stored catalogue
 * @param revocationVersion the {@link RevocationUpdate#version} of the stored revocations, or empty
 * @param instanceId random for each start of an account service, whose follower id may not be
 *     unique
 * @param previousInstanceIds in the first polls, those of earlier starts; empty if none is stored
 */
public record FollowerState(
    @Nullable CataloguePosition position,
    String revocationVersion,
    @Nullable String instanceId,
    @Nullable List<String> previousInstanceIds) {
  public static final String HEADER = "Sowatch-Follower-State";
  public static final Pattern INSTANCE_ID = Pattern.compile("[0-9a-f]{16}");

  public FollowerState {
    if (revocationVersion == null) {
      throw new IllegalArgumentException("revocation_version is required");
    }
    if (instanceId != null && !INSTANCE_ID.matcher(instanceId).matches()) {
      throw new IllegalArgumentException("instance_id must have 16 hexadecimal digits");
    }
  }
}
