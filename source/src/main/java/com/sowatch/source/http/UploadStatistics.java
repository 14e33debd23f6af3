package com.sowatch.source.http;

/**
 * A source's uploads. All but {@code activeCount} are totals since its start.
 *
 * @param peakActiveCount the most uploads that ever ran at once
 * @param abortedCount admitted uploads that ended before their last byte
 * @param busyCount requests that found no slot
 * @param unauthorizedCount requests without a valid ticket or access pass
 */
public record UploadStatistics(
    int activeCount,
    int peakActiveCount,
    long ticketedCount,
    long directCount,
    long abortedCount,
    long busyCount,
    long unauthorizedCount,
    long byteCount) {}
