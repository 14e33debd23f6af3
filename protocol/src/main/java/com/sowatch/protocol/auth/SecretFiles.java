package com.sowatch.protocol.auth;

import com.sowatch.protocol.FileMoves;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.function.Function;

/** Stores the text forms of key rings, access keys and credentials. */
public final class SecretFiles {
  private static final int MAX_FILE_BYTES = 1 << 20;

  /** Windows editors add one. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private SecretFiles() {}

  /** Replaces {@code file} atomically and durably by one that only its owner can read. */
  public static void writeSecret(Path file, String text) throws IOException {
    // Replacing a symbolic link would leave a removed key in its target.
    Path target = Files.isRegularFile(file) ? file.toRealPath() : file;
    Path directory = Objects.requireNonNull(target.toAbsolutePath().getParent()).toRealPath();
    Path temporaryFile = Files.createTempFile(directory, ".secret", ".tmp");
    try {
      Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      FileMoves.moveDurably(temporaryFile, target);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /**
   * Reads {@code file} with a parser such as {@link KeyRing#parse}.
   *
   * @throws IOException naming the file, also if its content is malformed
   */
  public static <T> T readSecret(Path file, Function<String, T> parser) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES || Files.isDirectory(file)) {
      throw new IOException(file + ": expected a file of at most " + MAX_FILE_BYTES + " bytes");
    }
    try {
      String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
      return parser.apply(text.replace(BYTE_ORDER_MARK, ""));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
