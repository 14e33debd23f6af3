package com.sowatch.cli.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.client.LoginTokenProvider;
import com.sowatch.protocol.auth.SecretFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where {@code watch} gets the user's JWT. No option takes the token, which ps would show. */
final class LoginOptions {
  @Option(
      names = "--login-token-file",
      paramLabel = "FILE",
      description = "The user's JWT. It is read again for each request to the account service.")
  @Nullable Path tokenFile;

  @Option(
      names = "--login-token-command",
      paramLabel = "COMMAND",
      description =
          "A shell command that prints the user's JWT. It runs for each such request, and after a"
              + " rejection with SOWATCH_LOGIN_REJECTED=true.")
  @Nullable String tokenCommand;

  Optional<LoginTokenProvider> createProvider() {
    Path file = tokenFile;
    String command = tokenCommand;
    if (file != null && command != null) {
      throw new IllegalArgumentException(
          "--login-token-file and --login-token-command exclude each other");
    }
    if (command != null) {
      return Optional.of(isRejected -> runCommand(command, isRejected));
    }
    return file == null ? Optional.empty() : Optional.of(_ -> readFile(file));
  }

  private static String readFile(Path file) throws IOException {
    try {
      return SecretFiles.readSecret(file, String::strip);
    } catch (NoSuchFileException e) {
      throw new IOException("--login-token-file " + file + " does not exist", e);
    }
  }

  /** A token fits in the pipe's buffer, and only the wait for the exit can be interrupted. */
  private static String runCommand(String command, boolean isRejected) throws IOException {
    var builder = new ProcessBuilder("/bin/sh", "-c", command);
    builder.environment().put("SOWATCH_LOGIN_REJECTED", Boolean.toString(isRejected));
    Process process = builder.inheritIO().redirectOutput(ProcessBuilder.Redirect.PIPE).start();
    try {
      if (process.waitFor() != 0) {
        throw new IOException("--login-token-command exited with " + process.exitValue());
      }
      return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    } catch (InterruptedException e) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("--login-token-command was interrupted");
    } finally {
      process.destroyForcibly();
    }
  }
}
