package com.sowatch.protocol.auth;

import com.sowatch.protocol.io.FileMoves;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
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
    replaceFile(file, text, /* retainsAccess= */ false);
  }

  /**
   * Like {@link #writeSecret}, for a file that services read: it follows a symbolic link, and keeps
   * an existing file's owner and, unless everyone can read it, its permissions.
   */
  public static void updateSecret(Path file, String text) throws IOException {
    if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      writeSecret(file, text);
    } else if (Files.isRegularFile(file)) {
      replaceFile(file.toRealPath(), text, /* retainsAccess= */ true);
    } else {
      throw new IOException(file + " is not a regular file, or a link to one");
    }
  }

  private static void replaceFile(Path target, String text, boolean retainsAccess)
      throws IOException {
    Path directory = Objects.requireNonNull(target.toAbsolutePath().getParent()).toRealPath();
    Path temporaryFile = Files.createTempFile(directory, ".secret", ".tmp");
    try {
      if (retainsAccess) {
        // Only a copy carries an access control list. It ignores a failure to set the owner.
        Files.copy(
            target,
            temporaryFile,
            StandardCopyOption.COPY_ATTRIBUTES,
            StandardCopyOption.REPLACE_EXISTING);
        Files.setOwner(temporaryFile, Files.getOwner(target));
        Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-------"));
      }
      Files.writeString(
          temporaryFile, text, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
      if (retainsAccess && !isPublic(directory, target)) {
        copyPermissions(target, temporaryFile);
      }
      FileMoves.moveDurably(temporaryFile, target);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static void copyPermissions(Path source, Path target) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
    if (attributes.permissions().contains(PosixFilePermission.GROUP_READ)
        && !attributes.permissions().contains(PosixFilePermission.OTHERS_READ)) {
      try {
        Files.setAttribute(target, "posix:group", attributes.group());
      } catch (FileSystemException e) {
        throw new IOException(
            "%s is unchanged: only root or a member can keep its group %s"
                .formatted(source, attributes.group().getName()),
            e);
      }
    }
    Files.setPosixFilePermissions(target, attributes.permissions());
  }

  private static boolean isPublic(Path directory, Path file) throws IOException {
    for (Path path = directory; path != null; path = path.getParent()) {
      if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        return false;
      }
    }
    return Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ);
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
