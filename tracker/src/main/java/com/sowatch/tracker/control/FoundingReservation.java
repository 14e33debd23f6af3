package com.sowatch.tracker.control;

import com.sowatch.protocol.io.Json;
import com.sowatch.replication.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The foundings that have reserved an empty tracker. It takes no other table, such as a leftover
 * tracker's, until their founders say that they have abandoned them. Thread-safe.
 */
final class FoundingReservation {
  private final Path file;
  private volatile Map<String, Integer> founderIdsByFoundingId;

  private record Content(Map<String, Integer> founderIdsByFoundingId) {}

  FoundingReservation(Path file) throws IOException {
    this.file = file;
    try {
      founderIdsByFoundingId =
          Files.exists(file)
              ? Json.MAPPER.readValue(Files.readAllBytes(file), Content.class)
                  .founderIdsByFoundingId
              : Map.of();
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged; delete it", e);
    }
  }

  Map<String, Integer> getFounderIds() {
    return founderIdsByFoundingId;
  }

  boolean allowsFounding(@Nullable String foundingId) {
    Map<String, Integer> current = founderIdsByFoundingId;
    return current.isEmpty() || (foundingId != null && current.containsKey(foundingId));
  }

  synchronized void addFounding(String foundingId, int founderId) throws IOException {
    var changed = new HashMap<>(founderIdsByFoundingId);
    changed.put(foundingId, founderId);
    saveContent(changed);
  }

  synchronized void removeFounding(String foundingId) throws IOException {
    var changed = new HashMap<>(founderIdsByFoundingId);
    changed.remove(foundingId);
    saveContent(changed);
  }

  private void saveContent(Map<String, Integer> changed) throws IOException {
    if (changed.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      DurableFiles.writeAtomically(file, Json.toBytes(new Content(changed)));
    }
    founderIdsByFoundingId = Map.copyOf(changed);
  }
}
