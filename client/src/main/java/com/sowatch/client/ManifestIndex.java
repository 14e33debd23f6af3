package com.sowatch.client;

import com.sowatch.protocol.content.FileIndex;
import java.nio.ByteBuffer;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A title's files, from its whole manifest. Immutable. */
public final class ManifestIndex implements TitleFiles.Index {
  private final Map<String, FileIndex.Entry> entriesByPath = new LinkedHashMap<>();
  private final Map<String, FileIndex.Entry> entriesByNormalPath = new HashMap<>();
  private final boolean isDirectory;

  /** {@code index} is null for a single file, whose path is {@code titleName}. */
  public ManifestIndex(String titleName, long byteCount, @Nullable FileIndex index) {
    isDirectory = index != null;
    List<FileIndex.Entry> entries =
        index != null
            ? index.files()
            : List.of(new FileIndex.Entry(titleName, ByteBuffer.allocate(0), 0, byteCount));
    entries.forEach(entry -> entriesByPath.put(entry.path(), entry));
    entries.forEach(entry -> entriesByNormalPath.putIfAbsent(normalizePath(entry.path()), entry));
  }

  @Override
  public boolean isDirectory() {
    return isDirectory;
  }

  @Override
  public String getEntryPath() {
    return entriesByPath.keySet().iterator().next();
  }

  @Override
  public List<FileIndex.Entry> listEntries() {
    return List.copyOf(entriesByPath.values());
  }

  @Override
  public Optional<FileIndex.Entry> findEntry(String path) {
    return Optional.ofNullable(entriesByPath.get(path))
        .or(() -> Optional.ofNullable(entriesByNormalPath.get(normalizePath(path))));
  }

  private static String normalizePath(String path) {
    return Normalizer.normalize(path, Normalizer.Form.NFC);
  }
}
