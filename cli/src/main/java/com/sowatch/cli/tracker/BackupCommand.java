package com.sowatch.cli.tracker;

import static java.util.Objects.requireNonNull;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.FileMoves;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Downloads a backup. */
@Command(
    name = "backup",
    description = "Save the catalogue, the policy and the maps to a file. It has no keys.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The ZIP archive to create.")
  Path file = Path.of("");

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  private record Result(String file, long byteCount) {}

  @Override
  public Integer call() throws IOException {
    // A backup of an emptied cluster must never replace the last good one.
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    // Only its owner can read a temporary file. A subscription may hold a password.
    Path partialFile =
        Files.createTempFile(
            requireNonNull(file.toAbsolutePath().getParent()).toRealPath(), ".backup", ".tmp");
    try (AdminClient client = admin.createClient();
        InputStream body =
            client
                .sendRequest("/v1/backup", request -> request.timeout(IdleWatchdog.DEFAULT_TIMEOUT))
                .body();
        FileChannel channel = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
      long byteCount =
          IdleWatchdog.guardInput(body, IdleWatchdog.DEFAULT_TIMEOUT)
              .transferTo(Channels.newOutputStream(channel));
      channel.force(true);
      FileMoves.moveDurably(partialFile, file);
      output.printResult(
          new Result(file.toString(), byteCount),
          "wrote %s (%d bytes). Keep a copy of the key file too: a backup has no keys"
              .formatted(file, byteCount));
    } finally {
      Files.deleteIfExists(partialFile);
    }
    return 0;
  }
}
