package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.cli.Main;
import com.sowatch.protocol.auth.KeyRing;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecretGroupTest {
  @ParameterizedTest
  @CsvSource({"rw-r-----, false", "rw-r--r--, true", "rw-------, true"})
  void updateFailsOnlyIfAReaderNeedsTheGroupThatItCannotKeep(
      String permissions, boolean isUpdated, @TempDir Path directory) throws Exception {
    String keys = KeyRing.generate().toText();
    Path file = Files.writeString(directory.resolve("cluster.keys"), keys);
    assumeTrue(Files.getAttribute(file, "unix:uid").equals(0), "only root can set a foreign group");
    Files.setAttribute(file, "unix:gid", 1235);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(permissions));

    // Without this capability, root is like any owner that is not in the group.
    Process process =
        new ProcessBuilder(
                "setpriv",
                "--bounding-set=-chown",
                ProcessHandle.current().info().command().orElseThrow(),
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                "keys",
                "add",
                "--key-file=" + file)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(process.waitFor()).isEqualTo(isUpdated ? 0 : 1);
    assertThat(Files.readString(file).equals(keys)).isNotEqualTo(isUpdated);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo(permissions);
  }
}
