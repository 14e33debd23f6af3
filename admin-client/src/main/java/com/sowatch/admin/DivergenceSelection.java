package com.sowatch.admin;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The diverged records that an import or a discard applies to.
 *
 * @param names empty for all
 * @param followerId if set, only what this follower has reported
 */
public record DivergenceSelection(Set<String> names, @Nullable String followerId) {
  public static final DivergenceSelection ALL = new DivergenceSelection(Set.of(), null);

  public DivergenceSelection {
    names = Objects.requireNonNullElse(names, Set.of());
  }
}
