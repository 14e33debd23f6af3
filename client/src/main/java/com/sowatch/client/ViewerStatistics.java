package com.sowatch.client;

import com.sowatch.source.http.UploadStatistics;

/**
 * A viewer's totals since its start. Byte counts include rejected and abandoned transfers.
 *
 * @param latePieceCount pieces that missed their deadline, also those that never arrived
 * @param rejectedPieceCount copies that did not match the manifest
 * @param directBytes the part of {@code serverBytes} that was fetched without an assignment
 */
public record ViewerStatistics(
    long pieceCount,
    long latePieceCount,
    long rejectedPieceCount,
    long peerBytes,
    long serverBytes,
    long directBytes,
    UploadStatistics uploads) {}
