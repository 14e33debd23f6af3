package com.sowatch.tracker;

import com.google.common.base.Throwables;
import com.sowatch.admin.AdminClient;
import com.sowatch.tracker.control.RepeatingTask;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;

/** Calls this tracker's admin URL as the other trackers do when they send it a map. */
final class CertificateCheck implements RepeatingTask.Step {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final AdminClient client;
  private final URI url;
  private final Consumer<String> problemListener;

  /** {@code problemListener} receives why the certificate is not valid, or an empty string. */
  CertificateCheck(AdminClient client, URI url, Consumer<String> problemListener) {
    this.client = client;
    this.url = url;
    this.problemListener = problemListener;
    problemListener.accept("checking the certificate of " + url);
  }

  @Override
  public void runStep() throws IOException {
    try {
      client.sendRequest(url, "/health", request -> request.timeout(TIMEOUT)).body().close();
    } catch (SSLHandshakeException e) {
      String problem =
          "the certificate is not valid for admin.url %s: %s"
              .formatted(url, Throwables.getRootCause(e).getMessage());
      problemListener.accept(problem);
      throw new IOException(problem, e);
    } catch (IOException _) {
      // Says nothing about the certificate: a NAT may keep a machine from its own public address.
    }
    problemListener.accept("");
  }
}
