package com.sowatch.admin;

import java.util.List;

/**
 * The revocations, for operators.
 *
 * @param restoredSubjects those that the trackers had lost, and that followers have returned
 * @param sequence counts the writes
 * @param storedSequence the latest write that a follower has stored, and so can return after a loss
 */
public record RevocationStatus(
    List<String> subjects, List<String> restoredSubjects, long sequence, long storedSequence) {}
