package com.sowatch.cli.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.cli.CommandRunner;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The SDK in an application's JVM: Java 17, no options, and no other module of the project. */
@Timeout(120)
class EmbeddedSdkTest {
  private static final Pattern SDK_MODULE =
      Pattern.compile(".*/(protocol|source|client)/target/.*");

  @Test
  void exampleSavesATitleOnJava17(@TempDir Path directory) throws Exception {
    Path java = findJava17();
    assumeTrue(java != null, "JDK 17 is not installed; CI installs it");
    byte[] content = new byte[9_000_123];
    new Random(1).nextBytes(content);
    Path title = Files.write(directory.resolve("title"), content);
    Path log = directory.resolve("example.log");
    try (var cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1))) {
      var delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 20);
      var published =
          CommandRunner.forCluster(cluster)
              .tryCommand(
                  "publish",
                  title,
                  "--bitrate=4",
                  "--content-directory=" + delivery.getContentDirectory());
      assertThat(published.getAllOutput()).startsWith("Published");
      var command =
          new ProcessBuilder(
              String.valueOf(java),
              "-cp",
              buildClassPath(),
              "../examples/SaveTitle.java",
              delivery.getAccountUri().toString(),
              directory.resolve("state").toString(),
              "title",
              directory.resolve("saved").toString());
      command.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
      Process example = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
      try {
        assertThat(example.waitFor()).as(() -> readLog(log)).isZero();
      } finally {
        example.destroyForcibly();
      }
    }

    assertThat(Files.mismatch(directory.resolve("saved"), title)).isEqualTo(-1);
    // A viewer that cannot seal a datagram would still get every piece directly.
    assertThat(readLog(log))
        .contains("pieceCount=5", "serverBytes=9000123")
        .doesNotContain("directBytes=9000123", "ERROR");
  }

  private static String buildClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> !entry.contains("/target/") || SDK_MODULE.matcher(entry).matches())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static @Nullable Path findJava17() throws IOException {
    Path root = Path.of("/usr/lib/jvm");
    if (Files.isDirectory(root)) {
      try (DirectoryStream<Path> homes = Files.newDirectoryStream(root, "*-17-*")) {
        for (Path home : homes) {
          if (Files.isExecutable(home.resolve("bin/javac"))) {
            return home.resolve("bin/java");
          }
        }
      }
    }
    return null;
  }

  private static String readLog(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
