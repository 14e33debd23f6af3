package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.auth.Credential;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Playback survives damage to the state directory, and no peer id returns to an older map. */
@Timeout(60)
class StateDamageTest extends ViewerFixture {
  private static final long MAP_VERSION = 1_234;
  private static final List<String> ENTRIES =
      List.of(
          "format",
          "lock",
          "credential",
          "map-version",
          "map-version-copy",
          "cache",
          "cache/5",
          "cache/5/manifest",
          "cache/5/0",
          "cache/5/incoming");

  enum Damage {
    DELETED,
    EMPTIED,
    TRUNCATED,
    GARBLED,
    REPLACED_BY_DIRECTORY;

    void applyTo(Path path) throws IOException {
      byte[] bytes = Files.isRegularFile(path) ? Files.readAllBytes(path) : new byte[10];
      deleteTree(path);
      switch (this) {
        case DELETED -> {}
        case EMPTIED -> Files.write(path, new byte[0]);
        case TRUNCATED -> Files.write(path, Arrays.copyOf(bytes, bytes.length / 2));
        case GARBLED -> {
          new Random(2).nextBytes(bytes);
          Files.write(path, bytes);
        }
        case REPLACED_BY_DIRECTORY -> Files.createDirectories(path.resolve("entry"));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "EMPTIED", mode = EnumSource.Mode.EXCLUDE)
  void startsAfterDamageToAnyEntry(Damage damage) throws IOException {
    startServer(Behavior.HONEST);
    storeMapVersion();
    countFetchedPiecesAfterRestart();

    for (String entry : ENTRIES) {
      damage.applyTo(stateDirectory.resolve(entry));

      assertThat(countFetchedPiecesAfterRestart())
          .as(entry)
          .isEqualTo(holdsThePiece(entry) ? 1 : 0);
      if (entry.equals("credential")) {
        try (StateDirectory state = StateDirectory.open(stateDirectory)) {
          assertThat(state.readMapVersion()).as("of a new peer id").isZero();
          state.writeMapVersion(MAP_VERSION);
        }
      }
      assertStateIsWhole(entry);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETED", "GARBLED", "REPLACED_BY_DIRECTORY"})
  void playsOnAfterDamageToAnyEntry(Damage damage) throws IOException {
    startServer(Behavior.HONEST);
    storeMapVersion();

    for (String entry : List.of("cache", "cache/5", "cache/5/0")) {
      deleteTree(stateDirectory.resolve("cache"));
      try (Viewer viewer = createBuilder().start()) {
        OpenTitle title = viewer.openTitle("title");
        for (String stateFile : ENTRIES.subList(0, ENTRIES.indexOf("cache"))) {
          damage.applyTo(stateDirectory.resolve(stateFile));
        }
        damage.applyTo(stateDirectory.resolve(entry));

        assertThat(Channels.newInputStream(title.openChannel()).readAllBytes()).isEqualTo(content);
      }
      assertThat(stateDirectory.resolve("cache/5/0")).as(entry).isRegularFile();
      assertStateIsWhole(entry);
    }
  }

  @Test
  void restoresADirectoryThatIsDeletedWhilePlaying() throws IOException {
    startServer(Behavior.HONEST);
    storeMapVersion();
    try (Viewer viewer = createBuilder().start()) {
      OpenTitle title = viewer.openTitle("title");
      deleteTree(stateDirectory);

      assertThat(readFirstByte(title.openChannel())).isEqualTo(content[0]);
    }

    assertStateIsWhole("the directory");
    assertThat(countFetchedPiecesAfterRestart()).isZero();
  }

  /** As on a full disk, the parent exists, and creating a directory in it fails. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void playsFromMemoryIfTheDirectoryCannotBeCreated() throws IOException {
    startServer(Behavior.HONEST);

    try (Viewer viewer = Viewer.createBuilder(this, Path.of("/proc/sowatch/state")).start()) {
      OpenTitle title = viewer.openTitle("title");

      assertThat(Channels.newInputStream(title.openChannel()).readAllBytes()).isEqualTo(content);
    }
  }

  @Test
  void playsFromMemoryWhileNothingCanBeWritten() throws IOException {
    startServer(Behavior.HONEST);
    Viewer viewer = startViewer();
    OpenTitle title = viewer.openTitle("title");
    Damage.EMPTIED.applyTo(stateDirectory);

    for (int count = 0; count < 2; count++) {
      assertThat(Channels.newInputStream(title.openChannel()).readAllBytes()).isEqualTo(content);
    }

    assertThat(viewer.getStatistics().pieceCount()).isEqualTo(1);
    Files.delete(stateDirectory);
  }

  @ParameterizedTest
  @EnumSource
  void lostMapVersionEndsThePeerId(Damage damage) throws IOException {
    storeMapVersion();
    createBuilder().start().close();

    damage.applyTo(stateDirectory.resolve("map-version"));
    damage.applyTo(stateDirectory.resolve("map-version-copy"));

    for (int count = 0; count < 2; count++) {
      try (StateDirectory state = StateDirectory.open(stateDirectory)) {
        assertThat(state.readCredential()).isNull();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"credential", "map-version map-version-copy"})
  void readErrorAtAStartDoesNotEndThePeerId(String names) throws IOException {
    Path directory = stateDirectory.resolve("state");
    Credential credential = fetchCredential(null).credential();
    try (StateDirectory state = StateDirectory.open(directory)) {
      state.writeCredential(credential);
      state.writeMapVersion(MAP_VERSION);
    }
    // A loop of links fails every read, also for root, until its second link is replaced.
    for (String name : names.split(" ", -1)) {
      Files.move(directory.resolve(name), stateDirectory.resolve(name + ".saved"));
      Files.createSymbolicLink(directory.resolve(name), stateDirectory.resolve(name));
      Files.createSymbolicLink(stateDirectory.resolve(name), directory.resolve(name));
    }

    try (StateDirectory state = StateDirectory.open(directory)) {
      assertThat(state.readCredential()).isNull();
      assertThat(state.readMapVersion()).isZero();
      state.writeCredential(fetchCredential(null).credential());
      state.writeMapVersion(1);
    }

    for (String name : names.split(" ", -1)) {
      Files.delete(stateDirectory.resolve(name));
      Files.move(stateDirectory.resolve(name + ".saved"), stateDirectory.resolve(name));
    }
    try (StateDirectory state = StateDirectory.open(directory)) {
      assertThat(state.readCredential()).isEqualTo(credential);
      assertThat(state.readMapVersion()).isEqualTo(MAP_VERSION);
    }
  }

  @Test
  void mapVersionIsRefusedIfTheStoredPeerIdWouldOutliveIt() throws IOException {
    Path parent = stateDirectory.resolve("parent");
    Credential credential = fetchCredential(null).credential();
    try (StateDirectory state = StateDirectory.open(parent.resolve("state"))) {
      state.writeCredential(credential);
      Files.move(parent, stateDirectory.resolve("unmounted"));
      Files.createFile(parent);

      assertThatThrownBy(() -> state.writeMapVersion(1)).isInstanceOf(IOException.class);
    }
  }

  private void storeMapVersion() throws IOException {
    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      state.writeCredential(fetchCredential(null).credential());
      state.writeMapVersion(MAP_VERSION);
    }
  }

  private void assertStateIsWhole(String damagedEntry) throws IOException {
    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      assertThat(state.readMapVersion()).as(damagedEntry).isEqualTo(MAP_VERSION);
      assertThat(state.readCredential()).as(damagedEntry).isEqualTo(credentials.getLast());
    }
  }

  private static boolean holdsThePiece(String entry) {
    return entry.startsWith("cache") && !entry.endsWith("incoming");
  }

  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
