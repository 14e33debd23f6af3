package com.sowatch.admin;

import com.sowatch.http.HttpError;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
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

  /**
   * The client's Unix time in ms. It numbers a backup's versions if the tracker's is behind, and
   * decides between trackers whose clocks differ.
   */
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
   * @param timeout ends the call, unless a tracker is restoring {@code backup}; 0 for one attempt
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
    if (timeout.isZero()) {
      return sendFounding(customizer.andThen(client.fetchGuardHeaders(BASE_PATH, requestId)));
    }
    var deadline = Deadline.after(timeout);
    String cause = "no tracker has answered";
    try {
      while (!deadline.hasPassed()) {
        try {
          return attemptFounding(customizer, backup != null, deadline);
        } catch (HttpError e) {
          if (e.getStatus() != 503 && !e.isRetryable()) {
            throw e;
          }
          cause = String.valueOf(e.getMessage());
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    } catch (TimeoutException | CancellationException _) {
      throw describeTimeout(timeout, cause);
    }
    throw describeTimeout(timeout, cause);
  }

  private Founding attemptFounding(
      Consumer<HttpRequest.Builder> customizer, boolean hasBackup, Deadline deadline)
      throws IOException, InterruptedException, TimeoutException {
    Consumer<HttpRequest.Builder> guarded =
        customizer.andThen(
            deadline.runRequest(() -> client.fetchGuardHeaders(BASE_PATH, requestId)));
    if (!hasBackup) {
      return deadline.runRequest(() -> sendFounding(guarded));
    }
    // A large restore takes minutes. It goes on while its tracker answers, but no other starts.
    return sendFounding(
        guarded.andThen(_ -> {
          if (deadline.hasPassed()) {
            throw new CancellationException();
          }
        }));
  }

  private Founding sendFounding(Consumer<HttpRequest.Builder> customizer) throws IOException {
    return AdminClient.readJson(client.sendRequest(PATH, customizer), Founding.class);
  }

  private static HttpError describeTimeout(Duration timeout, String cause) {
    return new HttpError(
        503,
        "the founding is not confirmed within the timeout of %d s, and is safe to repeat: %s"
            .formatted(timeout.toSeconds(), cause));
  }
}
