package com.sowatch.cli.map;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.json.JsonInput;
import com.sowatch.alto.json.MapDraft;
import com.sowatch.alto.json.MapWriter;
import com.sowatch.alto.service.ResponseBody;
import com.sowatch.tracker.map.MapClient.Document;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Reads and writes map files, printing progress to {@code progressWriter}. */
record MapFiles(PrintWriter progressWriter) {
  static final String NETWORK_FILE_NAME = "network-map.json";
  static final String COST_FILE_NAME = "cost-map.json";

  @FunctionalInterface
  interface DocumentConsumer {
    void readDocument(InputStream input) throws IOException;
  }

  MapDraft readMaps(Path networkFile, Path costFile) throws IOException {
    MapDraft draft = new MapDraft(SourceMaps.EMPTY);
    readFile(networkFile, input -> draft.readNetworkMap(input, false));
    readFile(costFile, input -> draft.readCostMap(input, false));
    return draft;
  }

  void readFile(Path file, DocumentConsumer consumer) throws IOException {
    checkFile(file);
    try (InputStream input = new ProgressStream(file, progressWriter)) {
      consumer.readDocument(input);
    } catch (AltoException e) {
      throw e.withContext(file.toString());
    }
  }

  /** Returns a document to upload. The tracker parses it as it arrives, which sets the pace. */
  Document createDocument(Path file, boolean isPatch) throws IOException {
    checkFile(file);
    if (!Files.isRegularFile(file) || Files.size(file) == 0) {
      throw new IOException(file + ": expected a regular file that is not empty");
    }
    BodyPublisher content =
        BodyPublishers.ofInputStream(() -> {
          try {
            return new ProgressStream(file, progressWriter);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return new Document(BodyPublishers.fromPublisher(content, Files.size(file)), isPatch);
  }

  private static void checkFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + ": expected a file, but found a directory");
    }
    if (Files.size(file) > JsonInput.MAX_DOCUMENT_LENGTH) {
      throw new IOException(
          file + ": the size exceeds the limit of " + JsonInput.MAX_DOCUMENT_LENGTH + " bytes");
    }
  }

  /** Writes both maps into {@code directory} and returns a line that names the files. */
  String writeMaps(MapPair maps, Path directory) throws IOException {
    return writeMaps(
        output -> MapWriter.writeNetworkFile(maps, output),
        output -> MapWriter.writeCostFile(maps, output),
        directory);
  }

  String writeMaps(ResponseBody network, ResponseBody costs, Path directory) throws IOException {
    Path networkFile = Files.createDirectories(directory).resolve(NETWORK_FILE_NAME);
    Path costFile = directory.resolve(COST_FILE_NAME);
    writeFile(networkFile, network);
    writeFile(costFile, costs);
    return "wrote " + networkFile + " and " + costFile;
  }

  /** Replaces {@code file} only once {@code content} is complete. */
  void writeFile(Path file, ResponseBody content) throws IOException {
    Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
    Progress progress = new Progress(file.toString(), 0, progressWriter);
    try {
      try (OutputStream output =
          new FilterOutputStream(Files.newOutputStream(partialFile)) {
            @Override
            public void write(byte[] bytes, int offset, int count) throws IOException {
              out.write(bytes, offset, count);
              progress.addBytes(count);
            }
          }) {
        content.writeTo(output);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }
}
