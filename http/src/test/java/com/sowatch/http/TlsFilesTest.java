package com.sowatch.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsFilesTest {
  @TempDir Path directory;

  /** Prints the kind of context that the given files yield. */
  static final class ContextPrinter {
    private ContextPrinter() {}

    static void main(String[] arguments) throws IOException {
      var files = new TlsFiles(Path.of(arguments[0]), Path.of(arguments[1]));
      System.out.println(files.createServerContext(null).getClass().getSimpleName());
    }
  }

  @Test
  void keyOfAnotherCertificateIsRefused() throws IOException {
    TlsFiles files = generateFiles("new");
    var mismatched = new TlsFiles(files.certificateFile(), generateFiles("old").keyFile());

    assertThat(files.createServerContext(null).isServer()).isTrue();
    assertThatThrownBy(() -> mismatched.createServerContext(null))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("old.key is not the key of the first certificate");
  }

  @Test
  void jdkProviderIsUsedIfTheNativeLibraryCannotBeExtracted() throws Exception {
    TlsFiles files = generateFiles("tls");
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dio.netty.native.workdir=" + files.keyFile().resolve("not-a-directory"),
                "-cp",
                System.getProperty("java.class.path"),
                ContextPrinter.class.getName(),
                files.certificateFile().toString(),
                files.keyFile().toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(log)).isZero();
    assertThat(Files.readString(log)).contains("JdkSslServerContext");
  }

  private TlsFiles generateFiles(String name) throws IOException {
    var files = new TlsFiles(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    files.generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    return files;
  }
}
