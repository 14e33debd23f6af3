package com.sowatch.client;

import com.sowatch.client.logic.PieceRecord;
import com.sowatch.client.logic.SharingMode;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.io.Json;
import java.time.Instant;
import java.util.List;

/**
 * What an application can attach to a user's complaint. It has no credential, address or URL.
 *
 * @param peerId in decimal, as {@code sowatch explain} takes it
 * @param clockMs the clock of the pieces' times at {@code time}
 * @param pieces the latest 200 timely and 50 late ones, in the order of their ends
 */
public record ViewerDiagnostics(
    String peerId,
    Instant time,
    long clockMs,
    SharingMode sharingMode,
    Reachability reachability,
    ViewerStatistics statistics,
    List<PieceRecord> pieces) {
  public String toJson() {
    return Json.toPrettyText(this);
  }
}
