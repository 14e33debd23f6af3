package com.sowatch.lab.baseline;

import org.agrona.collections.LongArrayList;

/**
 * A baseline viewer's heartbeat for one title. Without pieces, it withdraws the viewer.
 *
 * @param firstPiece the piece for which the viewer asks for a list, or -1
 * @param keptIds the peers whose current pieces the answer includes. This stands for their own
 *     messages to the viewer, at no cost
 * @param sentMs the run time
 * @param expiryMs the run time until which the viewer is listed. To save time, a cached title is
 *     announced only when it changes and when its heartbeats would have stopped
 */
public record Announcement(
    int titleId,
    Listing listing,
    int firstPiece,
    LongArrayList keptIds,
    long sentMs,
    long expiryMs) {}
