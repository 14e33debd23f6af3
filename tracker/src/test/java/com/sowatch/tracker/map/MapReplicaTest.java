package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapReplicaTest {
  @Test
  void concurrentActivationsOfOneVersionAllSucceed(@TempDir Path directory) throws Exception {
    var store = new MapStore(directory);
    var replica = new MapReplica(store, _ -> {});
    try (var executor = Executors.newCachedThreadPool()) {
      for (int version = 1; version <= 100; version++) {
        String tag = stageCandidate(store, replica, 1).formatTag();
        // The rival replaces the decoded candidate, so each activation reads the file.
        stageCandidate(store, replica, 2);
        Callable<Void> activation =
            () -> {
              LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(500_000));
              replica.activateStagedVersion(tag);
              return null;
            };

        for (Future<Void> result : executor.invokeAll(Collections.nCopies(16, activation))) {
          result.get();
        }

        assertThat(replica.getActive().info().formatTag()).isEqualTo(tag);
      }
    }
  }

  private static VersionInfo stageCandidate(MapStore store, MapReplica replica, long id)
      throws IOException {
    VersionInfo parent = replica.getActive().info();
    var info = new VersionInfo(parent.version() + 1, id, parent.id(), 0, 0, "");
    Path path = store.createTemporaryFile();
    try (var output = Files.newOutputStream(path)) {
      MapFile.writeVersion(info, MapContent.EMPTY, MapContent.EMPTY, output);
    }
    replica.stageVersion(new MapFile(path, info, false));
    return info;
  }
}
