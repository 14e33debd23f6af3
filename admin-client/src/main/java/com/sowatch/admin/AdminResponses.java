package com.sowatch.admin;

import com.sowatch.http.HttpError;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.tls.ClientTls;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Turns the responses that an {@link AdminClient} does not accept into exceptions. */
final class AdminResponses {
  private static final int MAX_ERROR_BYTES = 16_384;

  private AdminResponses() {}

  static void checkCertificate(HttpResponse<InputStream> response) throws IOException {
    try {
      ClientTls.checkServerCertificate(response);
    } catch (IOException e) {
      response.body().close();
      throw e;
    }
  }

  /** Trackers give {@code Retry-After} in seconds. A proxy's date is ignored. */
  static HttpError readError(HttpResponse<InputStream> response, Duration timeout)
      throws IOException {
    Duration retryDelay =
        response
            .headers()
            .firstValue("Retry-After")
            .filter(text -> text.matches("[0-9]{1,9}"))
            .map(text -> Duration.ofSeconds(Long.parseLong(text)))
            .orElse(null);
    try (InputStream body = IdleWatchdog.guardInput(response.body(), timeout)) {
      int status = response.statusCode();
      String message = ServiceRequests.describeResponse(status, body.readNBytes(MAX_ERROR_BYTES));
      return new HttpError(status, message).withRetryDelay(retryDelay);
    }
  }
}
