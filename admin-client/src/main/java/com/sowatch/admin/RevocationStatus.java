package com.sowatch.admin;

import java.util.List;

/**
 * The revocations, for operators.
 *
 * @param restoredSubjects those whose revocation or undo the trackers had lost, by a follower's
 *     report
 * @param sequence increases with each write
 * @param storedSequence the latest write that a follower has stored, and so can return after a loss
 */
public record RevocationStatus(
    List<String> subjects, List<String> restoredSubjects, long sequence, long storedSequence) {}
