package com.sowatch.core;

import java.util.Map;

/**
 * A shard's viewers, for operators.
 *
 * @param countsByTitleId those of its busiest titles
 */
public record ViewerCounts(int totalCount, Map<Integer, Integer> countsByTitleId) {}
