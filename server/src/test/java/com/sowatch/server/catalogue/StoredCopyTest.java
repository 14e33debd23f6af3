package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredCopyTest {
  @Test
  void finalFlushEndsWhileAWriteIsBlocked(@TempDir Path directory) throws Exception {
    // Opening a named pipe blocks until it has a reader.
    Path pipe = directory.resolve("copy.tmp");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var copy = new StoredCopy<>(directory.resolve("copy"), "test", String.class);
    copy.setPendingContent("content");

    Thread closer = Thread.ofPlatform().daemon().start(copy::flushContent);

    assertThat(closer.join(Duration.ofSeconds(20))).isTrue();
    assertThat(Files.readAllBytes(pipe)).isNotEmpty();
  }
}
