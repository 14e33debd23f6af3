package com.sowatch.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link RevocationPoll}.
 *
 * @param version changes with each write and each new active key, and repeats in no history
 * @param sequence counts the writes of one history
 * @param isCurrent false if the tracker is cut off from the control leader
 * @param revocations all that are in force; null if the poll's version is this one
 * @param rejectedSubjects of the poll's missing revocations that this cluster cannot verify
 */
public record RevocationUpdate(
    String version,
    long sequence,
    boolean isCurrent,
    @Nullable List<Revocation> revocations,
    List<String> rejectedSubjects) {}
