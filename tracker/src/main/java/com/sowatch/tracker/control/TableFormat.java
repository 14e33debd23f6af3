package com.sowatch.tracker.control;

import com.sowatch.protocol.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;

/** The stored form of a table, in snapshots and in a tracker's copy: gzip of versioned JSON. */
final class TableFormat {
  private static final String FORMAT = "sowatch-control-table/1";

  private record Document(String format, ControlTable.Page table) {}

  private TableFormat() {}

  static byte[] encodeTable(ControlTable.Page table) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(Json.toBytes(new Document(FORMAT, table)));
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
    checkFormat(document, FORMAT);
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
