package com.sowatch.lab.cluster;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.MeasurementsFormat;
import com.sowatch.lab.report.RunDescription;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;

/**
 * What one host of a run measured.
 *
 * @param runId the same on all hosts of one run, and on no others
 * @param extras what the report shows for this host alone; empty in cluster mode
 * @param appliedEvents what this host did to the trackers, and when
 */
public record HostResult(
    String runId,
    RunDescription run,
    int hostIndex,
    Measurements measurements,
    Map<String, Object> extras,
    List<String> appliedEvents,
    List<String> voidReasons) {
  private static final String FORMAT = "sowatch-lab-result/1";

  /** Writes gzip: a line with the format, then JSON. */
  public void writeFile(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write((FORMAT + "\n").getBytes(StandardCharsets.UTF_8));
      MeasurementsFormat.MAPPER.writeValue(output, this);
    }
  }

  /** Reads what {@link #writeFile} wrote. */
  public static HostResult readFile(Path file) throws IOException {
    try (InputStream compressed = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(compressed)) {
      String format =
          new String(input.readNBytes(FORMAT.length() + 1), StandardCharsets.UTF_8).strip();
      if (!format.equals(FORMAT)) {
        throw new IOException("%s: format is '%s'; expected %s".formatted(file, format, FORMAT));
      }
      return MeasurementsFormat.MAPPER.readValue(input, HostResult.class);
    } catch (ZipException | EOFException | JacksonException | IllegalArgumentException e) {
      throw new IOException(file + ": not a complete lab result: " + e.getMessage(), e);
    }
  }
}
