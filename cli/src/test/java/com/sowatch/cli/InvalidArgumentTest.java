package com.sowatch.cli;

import static com.sowatch.cli.CommandRunner.tryLocal;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InvalidArgumentTest {
  @TempDir private Path directory;

  @Test
  void emptyPathIsNotTheWorkingDirectory() {
    assertThat(tryLocal("map", "check", "", "").errors()).contains("the path is empty");
  }

  @Test
  void emptyTrustFileCountsAsUnset() {
    assertThat(tryLocal("watch", "film", "--account=http://127.0.0.1:1", "--trust-file=").errors())
        .contains("cannot connect");
  }

  @Test
  void urlNeedsAValidPort() {
    assertThat(tryLocal("watch", "film", "--account=http://127.0.0.1:74020").errors())
        .contains("--account", "port is 74020");
  }

  @Test
  void certificateDoesNotOverwriteItsKey() {
    Path file = directory.resolve("tls.pem");

    assertThat(tryLocal("keys", "certificate", file, file, "--host=a").errors())
        .contains("are both");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failedCertificateLeavesNoKey() {
    Path certificateFile = directory.resolve("missing/tls.pem");

    assertThat(
            tryLocal(
                    "keys",
                    "certificate",
                    certificateFile,
                    directory.resolve("tls.key"),
                    "--host=a")
                .errors())
        .contains("no such file");
    assertThat(directory).isEmptyDirectory();
  }
}
