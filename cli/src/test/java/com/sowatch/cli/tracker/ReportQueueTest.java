package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class ReportQueueTest {
  /** Lacks its last byte. */
  private static final String REPORT_START =
      """
      {"follower_id": "test", "records": [{"signature": "", "record": %s}]\
      """
          .formatted(
              Json.toText(
                  TitleRecord.fromEntry(
                      ControlFailureTest.createRegistration("film").createEntry(0))));

  @Test
  void trackerReadsAtMost16ReportsAtOnce(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false);
        var resources = Closer.create()) {
      List<Socket> incomplete = new ArrayList<>();
      for (int index = 0; index < 16; index++) {
        incomplete.add(resources.register(sendBatch(single, REPORT_START)));
      }
      Socket queued = awaitQueuedRequest(single, resources);

      incomplete.getFirst().getOutputStream().write('}');

      queued.setSoTimeout(30_000);
      assertThat(queued.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    }
  }

  @Test
  void pausedFollowersDoNotBlockAnothersReport(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false);
        var resources = Closer.create()) {
      for (int index = 0; index < 16; index++) {
        resources.register(sendBatch(single, REPORT_START));
      }

      Socket queued = awaitQueuedRequest(single, resources);

      queued.setSoTimeout(30_000);
      assertThat(queued.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    }
  }

  /** Returns a complete request that has no response, which shows that all permits are taken. */
  private static Socket awaitQueuedRequest(SingleTracker single, Closer resources) {
    List<Socket> sockets = new ArrayList<>();
    await()
        .atMost(Duration.ofSeconds(15))
        .untilAsserted(() -> {
          sockets.add(resources.register(sendBatch(single, REPORT_START + "}")));
          sockets.getLast().setSoTimeout(2_000);
          assertThatThrownBy(() -> sockets.getLast().getInputStream().read())
              .isInstanceOf(SocketTimeoutException.class);
        });
    return sockets.getLast();
  }

  /** Announces a whole report, and sends {@code body}. */
  private static Socket sendBatch(SingleTracker single, String body) throws IOException {
    URI url = single.settings.urls().getFirst();
    String request =
        """
        POST /v1/catalogue/diverged-records HTTP/1.1\r
        Host: localhost\r
        Authorization: Bearer %s\r
        Content-Length: %d\r
        \r
        %s\
        """
            .formatted(
                Files.readString(single.directory.resolve("operator.credential")).strip(),
                REPORT_START.length() + 1,
                body);
    var socket = new Socket(url.getHost(), url.getPort());
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }
}
