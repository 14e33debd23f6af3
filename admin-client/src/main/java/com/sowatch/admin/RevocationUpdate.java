package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link RevocationPoll}.
 *
 * @param version changes with each write and each new active key, and repeats in no history
 * @param sequence counts the writes of one history
 * @param isCurrent false if the tracker is cut off from the control leader
 * @param revocations all that are in force; null if the poll's version is this one
 * @param rejectedSubjects of the poll's missing revocations that this cluster cannot verify, and
 *     that end
 * @param pendingIds of those that await the operator's decision instead. The follower keeps them
 */
public record RevocationUpdate(
    String version,
    long sequence,
    boolean isCurrent,
    @Nullable List<Revocation> revocations,
    List<String> rejectedSubjects,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> pendingIds) {}
