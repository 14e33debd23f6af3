package com.sowatch.lab.cluster;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Trackers that someone else runs, and applies the timeline's tracker events to. */
public final class ExternalFleet implements TrackerFleet {
  private static final String CPU_METRIC = "sowatch_tracker_cpu_seconds_total ";
  private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(1);

  private final KeyRing keyRing;
  private final AdminClient admin;

  /** {@code keyRing} is the trackers' own, from which the lab issues every credential. */
  public ExternalFleet(AdminSettings settings, KeyRing keyRing) throws IOException {
    this.keyRing = keyRing;
    String credential =
        keyRing
            .issueCredential(
                Role.OPERATOR, 0, Instant.now().plus(ClientSocket.TOKEN_VALIDITY), null)
            .toText();
    admin = new AdminClient(settings, () -> credential);
  }

  @Override
  public KeyRing getKeyRing() {
    return keyRing;
  }

  @Override
  public AdminClient getAdminClient() {
    return admin;
  }

  /** The catalogue may have other content under the ids of the lab's titles, now or later. */
  @Override
  public @Nullable ContentTag getContentTag() {
    return null;
  }

  @Override
  public @Nullable Duration readCpuTime(ClusterStatus.Node node) {
    try (InputStream body =
        admin
            .sendRequest(node.adminUrl(), "/metrics", request -> request.timeout(METRICS_TIMEOUT))
            .body()) {
      // The request's timeout ends with the headers, and a power loss closes no connection.
      byte[] metrics = IdleWatchdog.guardInput(body, METRICS_TIMEOUT).readAllBytes();
      return new String(metrics, StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(CPU_METRIC))
          .map(line ->
              Duration.ofMillis(
                  Math.round(1e3 * Double.parseDouble(line.substring(CPU_METRIC.length())))))
          .findFirst()
          .orElse(null);
    } catch (IOException _) {
      return null; // It is killed or paused.
    }
  }

  @Override
  public void close() {
    admin.close();
  }
}
