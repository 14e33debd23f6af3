package com.sowatch.source.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/** Identifies one version of a file: a write or a replacement gives the file another stamp. */
public record FileStamp(@Nullable Object fileKey, long byteCount, FileTime modifiedTime) {
  public static FileStamp readStamp(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return new FileStamp(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
  }
}
