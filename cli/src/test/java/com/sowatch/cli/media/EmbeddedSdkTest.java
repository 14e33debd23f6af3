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
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The SDK in an application's JVM: Java 17, no options, and no other module of the project. */
@Timeout(120)
class EmbeddedSdkTest {
  private static final List<String> SDK_MODULES =
      List.of("messages", "protocol", "agent", "source", "client");
  private static final Pattern SDK_MODULE =
      Pattern.compile(".*/(" + String.join("|", SDK_MODULES) + ")/target/.*");

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static LocalDelivery delivery;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(findJava17() != null, "JDK 17 is not installed; CI installs it");
    cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1));
    delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 20);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void exampleSavesAFile() throws Exception {
    byte[] content = new byte[9_000_123];
    new Random(1).nextBytes(content);
    Path title = Files.write(directory.resolve("title"), content);

    String log = publishAndSave(title, "--bitrate=4");

    assertThat(directory.resolve("saved-title")).hasSameBinaryContentAs(title);
    // A viewer that cannot seal a datagram would still get every piece directly.
    assertThat(log)
        .contains("pieceCount=5", "serverBytes=9000123")
        .doesNotContain("directBytes=9000123", "ERROR");
  }

  @Test
  void exampleSavesHlsAndDashAsADirectoryThatFfprobeOpens() throws Exception {
    Path title = Files.createDirectories(directory.resolve("ladder/0")).getParent();
    Files.createDirectory(title.resolve("1"));
    runProgram(
        ("ffmpeg -nostdin -v fatal -f lavfi -i testsrc2=size=160x90:rate=10:duration=6 -f lavfi"
                + " -i sine=duration=6 -c:v libx264 -preset ultrafast -g 10 -f dash -seg_duration 1"
                + " -hls_playlist 1 -media_seg_name $RepresentationID$/$Number$.m4s ladder/a.mpd")
            .split(" "));

    publishAndSave(title, "--piece-bytes=65536");

    Path saved = directory.resolve("saved-ladder");
    try (Stream<Path> files = Files.walk(title)) {
      assertThat(files.filter(Files::isRegularFile))
          .hasSizeGreaterThan(12)
          .allSatisfy(file ->
              assertThat(saved.resolve(title.relativize(file))).hasSameBinaryContentAs(file));
    }
    for (String playlist : List.of("master.m3u8", "a.mpd")) {
      assertThat(runProgram("ffprobe", saved.resolve(playlist).toString()))
          .contains("Video: h264", "Audio: aac");
    }
  }

  /** The module path refuses a package that is in two jars. */
  @Test
  void noPackageSpansTwoModulesOfTheSdk() throws IOException {
    List<Path> packages = new ArrayList<>();
    for (String module : SDK_MODULES) {
      Path root = Path.of("..", module, "src/main/java");
      try (Stream<Path> files = Files.walk(root)) {
        files
            .filter(Files::isRegularFile)
            .map(file -> root.relativize(file.getParent()))
            .distinct()
            .forEach(packages::add);
      }
    }

    assertThat(packages).hasSizeGreaterThan(SDK_MODULES.size()).doesNotHaveDuplicates();
  }

  /** Saves {@code title} as {@code saved-NAME}, and returns the example's output. */
  private static String publishAndSave(Path title, String publishOption) throws Exception {
    var published =
        CommandRunner.forCluster(cluster)
            .tryCommand(
                "publish",
                title,
                publishOption,
                "--content-directory=" + delivery.getContentDirectory());
    assertThat(published.getAllOutput()).startsWith("Published");
    String name = title.getFileName().toString();
    return runProgram(
        String.valueOf(findJava17()),
        "-cp",
        buildClassPath(),
        Path.of("../examples/SaveTitle.java").toAbsolutePath().toString(),
        delivery.getAccountUri().toString(),
        "state-" + name,
        name,
        "saved-" + name);
  }

  private static String runProgram(String... arguments) throws Exception {
    Path log = directory.resolve("program.log");
    var command = new ProcessBuilder(arguments).directory(directory.toFile());
    command.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
    Process process = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor()).as(() -> readLog(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
    return readLog(log);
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
