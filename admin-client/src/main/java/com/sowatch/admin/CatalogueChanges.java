package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the records that have changed after a revision.
 *
 * @param revision where the next request continues
 * @param checksum the sum of {@link TitleRecord#computeChecksum} over the whole catalogue
 * @param keyId the key that signed the records
 * @param isCurrent false if this tracker is cut off from the control group's leader
 * @param clusterId the configured {@code cluster_id}; null from a tracker of an earlier release
 * @param publicationChecksum the sum of {@link TitleHistory#publicationMs} over the whole
 *     catalogue; null likewise
 * @param samplePass an expired access pass under the active key; null likewise
 * @param versionTime null likewise
 */
public record CatalogueChanges(
    List<SignedTitleRecord> records,
    long revision,
    boolean isLast,
    int checksum,
    int keyId,
    boolean isCurrent,
    @Nullable String clusterId,
    @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable Long publicationChecksum,
    @Nullable String samplePass,
    @Nullable VersionTime versionTime) {}
