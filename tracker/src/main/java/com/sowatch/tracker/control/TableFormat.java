package com.sowatch.tracker.control;

import com.sowatch.protocol.io.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;

/** The stored form of a table, in snapshots and in a tracker's copy: gzip of versioned JSON. */
final class TableFormat {
  private static final String FORMAT = "sowatch-control-table/1";

  /** Has the same fields. Release dc6fd203 refuses it, and so cannot write after an upgrade. */
  private static final String UPGRADED_FORMAT = "sowatch-control-table/2";

  private record Document(String format, ControlTable.Page table) {}

  private TableFormat() {}

  static byte[] encodeTable(ControlTable.Page table) throws IOException {
    boolean isUpgraded =
        table.entries().stream().anyMatch(entry -> entry.key().equals(FeatureVersion.KEY));
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      Json.MAPPER.writeValue(output, new Document(isUpgraded ? UPGRADED_FORMAT : FORMAT, table));
    }
    return bytes.toByteArray();
  }

  /**
   * Reads a table.
   *
   * @throws IOException if the data is damaged
   * @throws IllegalArgumentException if it is intact but in another format
   */
  static ControlTable.Page decodeTable(InputStream input) throws IOException {
    return parseTable(new GZIPInputStream(input).readAllBytes());
  }

  /** Like {@link #decodeTable}, after decompression. */
  static ControlTable.Page parseTable(byte[] json) {
    JsonNode document = Json.MAPPER.readTree(json);
    if (!document.path("format").asString("").equals(FORMAT)) {
      checkFormat(document, UPGRADED_FORMAT);
    }
    return Json.MAPPER.treeToValue(document, Document.class).table();
  }

  static void checkFormat(JsonNode document, String expected) {
    String format = document.path("format").asString("");
    if (!format.equals(expected)) {
      throw new IllegalArgumentException(
          "format \"%s\" is unknown; expected \"%s\"".formatted(format, expected));
    }
  }
}
