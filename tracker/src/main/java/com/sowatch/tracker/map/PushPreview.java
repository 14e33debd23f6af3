package com.sowatch.tracker.map;

import com.sowatch.alto.MapChanges;
import com.sowatch.alto.MapSummary;

/**
 * What a push would do to one source's maps.
 *
 * @param droppedPrefixCount how many of the {@code oldPrefixCount} prefixes no PID would have
 */
public record PushPreview(
    long baseVersion,
    MapSummary maps,
    MapChanges changes,
    long oldPrefixCount,
    long droppedPrefixCount) {}
