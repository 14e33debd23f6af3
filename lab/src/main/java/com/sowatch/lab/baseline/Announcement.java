package com.sowatch.lab.baseline;

/**
 * A baseline viewer's heartbeat for one title. Without pieces, it withdraws the viewer.
 *
 * @param firstPiece the piece for which the viewer asks for a list, or -1
 * @param sentMs the run time
 */
public record Announcement(int titleId, Listing listing, int firstPiece, long sentMs) {}
