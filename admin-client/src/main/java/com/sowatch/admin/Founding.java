package com.sowatch.admin;

/**
 * The result of founding a cluster. Without a backup, every number is 0.
 *
 * @param mapVersion the number under which the backup's {@code backupMapVersion} is served
 * @param missingMapVersion the version that the backup's table names if its maps are older, else 0
 */
public record Founding(
    String foundingId,
    int titleCount,
    long backupMapVersion,
    long mapVersion,
    long missingMapVersion) {}
