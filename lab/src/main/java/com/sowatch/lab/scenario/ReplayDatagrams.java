package com.sowatch.lab.scenario;

import com.sowatch.configuration.Range;
import java.time.Duration;

/**
 * For a while, a share of the exchanges is copied. Each copy is sent within {@code maxDelay}, from
 * another address than the original.
 */
public record ReplayDatagrams(
    Duration at,
    Duration duration,
    @Range(max = 1) double share,
    @Range(max = 600) Duration maxDelay)
    implements TimelineEvent {}
