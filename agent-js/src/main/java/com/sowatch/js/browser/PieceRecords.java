package com.sowatch.js.browser;

import com.sowatch.client.logic.PieceRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes piece records as JSON. Their values are numbers and names, which need no escaping. */
final class PieceRecords {
  private PieceRecords() {}

  static String formatRecords(List<PieceRecord> records) {
    List<String> objects = new ArrayList<>();
    for (PieceRecord record : records) {
      List<String> transfers = new ArrayList<>();
      record.transfers().forEach(transfer -> transfers.add(formatTransfer(transfer)));
      objects.add(
          ("{\"piece\":" + record.piece())
              + (",\"startMs\":" + record.startMs())
              + (",\"durationMs\":" + record.durationMs())
              + (",\"isComplete\":" + record.isComplete())
              + (",\"lateCause\":" + formatName(record.lateCause()))
              + (",\"transfers\":[" + String.join(",", transfers) + "]}"));
    }
    return "[" + String.join(",", objects) + "]";
  }

  private static String formatTransfer(PieceRecord.TransferRecord transfer) {
    return ("{\"sourceId\":\"" + transfer.sourceId())
        + ("\",\"sourceKind\":" + formatName(transfer.sourceKind()))
        + (",\"startMs\":" + transfer.startMs())
        + (",\"durationMs\":" + transfer.durationMs())
        + (",\"offset\":" + transfer.offset())
        + (",\"byteCount\":" + transfer.byteCount())
        + (",\"failure\":" + formatName(transfer.failure()) + "}");
  }

  private static String formatName(@Nullable Enum<?> value) {
    return value == null ? "null" : "\"" + value.name() + "\"";
  }
}
