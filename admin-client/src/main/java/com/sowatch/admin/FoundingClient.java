package com.sowatch.admin;

import com.sowatch.http.HttpError;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operator's client of the route that founds a cluster. All its attempts have one {@code
 * requestId}, by which trackers recognize their founding even after other writes.
 */
public record FoundingClient(AdminClient client, String requestId) {
  public static final String PATH = "/v1/founding";
  public static final String BASE_PATH = PATH + "/revision";
  public static final String BACKUP_MEDIA_TYPE = "application/zip";

  /** The client's Unix time in ms, which numbers a backup's versions if the tracker's is behind. */
  public static final String TIME_HEADER = "Sowatch-Time-Ms";

  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  public FoundingClient(AdminClient client) {
    this(client, AdminClient.createRequestId());
  }

  /**
   * Founds a cluster on empty seeds, and returns once it accepts writes.
   *
   * @param backup a ZIP archive, or null for an empty cluster
   * @param timeout how long to try again while a seed does not answer
   */
  public Founding foundCluster(@Nullable Path backup, Duration timeout)
      throws IOException, InterruptedException {
    BodyPublisher body = backup == null ? BodyPublishers.noBody() : BodyPublishers.ofFile(backup);
    Consumer<HttpRequest.Builder> customizer =
        request ->
            request
                .POST(body)
                .header("Content-Type", BACKUP_MEDIA_TYPE)
                .header(TIME_HEADER, Long.toString(System.currentTimeMillis()))
                .timeout(REQUEST_TIMEOUT);
    // An empty file must not pass for the absence of a backup.
    if (backup != null && body.contentLength() == 0) {
      throw new IOException(backup + " is empty");
    }
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return AdminClient.readJson(
            client.sendRequest(
                PATH, customizer.andThen(client.fetchGuardHeaders(BASE_PATH, requestId))),
            Founding.class);
      } catch (HttpError e) {
        if ((e.getStatus() != 503 && !e.isRetryable()) || System.nanoTime() - deadlineNs > 0) {
          throw e;
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }
}
