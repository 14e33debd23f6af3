package com.sowatch.admin;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a long-running client the cluster's members, so that it outlives its configured trackers.
 * It also has all of them vote on the {@link TrackerClock}.
 */
public final class TrackerDiscovery implements AutoCloseable {
  /** Whether a list of members is from a copy that the control leader has just confirmed. */
  public static final String CONFIRMED_HEADER = "Sowatch-Confirmed";

  private static final Logger LOGGER = LoggerFactory.getLogger(TrackerDiscovery.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Reads the URLs that the configuration has now. */
  @FunctionalInterface
  public interface UrlReader {
    List<URI> readUrls() throws IOException;
  }

  private final AdminClient client;
  private final Thread thread;
  private volatile boolean isReachable;
  private volatile @Nullable UrlReader urlReader;
  private volatile BooleanSupplier hasQuorum = () -> true;
  private List<URI> configuredUrls;
  private List<URI> memberUrls = List.of();
  private boolean areMembersConfirmed;

  public TrackerDiscovery(AdminClient client, Duration interval) {
    this.client = client;
    configuredUrls = client.getUrls();
    thread = Thread.ofVirtual().unstarted(() -> pollUntilInterrupted(interval));
    thread.start();
  }

  /** Returns whether a tracker answered the latest poll. */
  public boolean isReachable() {
    return isReachable;
  }

  /**
   * Polls {@code reader} while no tracker answers or none has a quorum, since restored trackers may
   * have other URLs.
   */
  public void setUrlReader(UrlReader reader, BooleanSupplier hasQuorum) {
    this.hasQuorum = hasQuorum;
    urlReader = reader;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void pollUntilInterrupted(Duration interval) {
    try {
      while (true) {
        try {
          pollMembers();
          isReachable = true;
        } catch (IOException e) {
          isReachable = false;
          LOGGER.debug("Cannot list the trackers: {}", e.getMessage());
        }
        if (client.getClock().tryStartSurvey()) {
          client.getUrls().forEach(url -> Thread.startVirtualThread(() -> sampleClock(url)));
        }
        if (!isReachable || !hasQuorum.getAsBoolean()) {
          reloadConfiguredUrls();
        }
        Thread.sleep(interval);
      }
    } catch (InterruptedException _) {
      LOGGER.debug("The discovery of trackers has ended");
    }
  }

  /** The client records the date of any response. */
  private void sampleClock(URI url) {
    try {
      client
          .sendRequest(url, "/health", request -> request.timeout(REQUEST_TIMEOUT))
          .body()
          .close();
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("Cannot read the clock of {}: {}", url, e.getMessage());
    }
  }

  private void reloadConfiguredUrls() {
    UrlReader reader = urlReader;
    try {
      List<URI> urls = reader == null ? configuredUrls : reader.readUrls();
      if (!Set.copyOf(urls).equals(Set.copyOf(configuredUrls))) {
        LOGGER.info("trackers.urls has changed to {}", urls);
        configuredUrls = urls;
        memberUrls = List.of();
        // The earlier URLs stay until a tracker answers, in case the new ones are wrong.
        client.setUrls(Stream.concat(urls.stream(), client.getUrls().stream()).distinct().toList());
      }
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("Cannot read trackers.urls again: {}", e.getMessage());
    }
  }

  private void pollMembers() throws IOException {
    var response =
        client.sendRequest(
            "/v1/trackers",
            request ->
                request
                    .timeout(REQUEST_TIMEOUT)
                    .header(FoundingClient.TIME_HEADER, Long.toString(System.currentTimeMillis())));
    adoptMembers(
        List.of(AdminClient.readJson(response, URI[].class)),
        response.headers().allValues(CONFIRMED_HEADER).contains("true"));
  }

  /** An unconfirmed list may predate every current member, so it only adds URLs. */
  private void adoptMembers(List<URI> urls, boolean isConfirmed) {
    if (urls.equals(memberUrls) && (areMembersConfirmed || !isConfirmed)) {
      return;
    }
    memberUrls = urls;
    areMembersConfirmed = isConfirmed;
    // A plain URL is on the tracker's loopback, which is not ours if we reach it by TLS.
    boolean isLocal = configuredUrls.stream().anyMatch(url -> url.getScheme().equals("http"));
    List<URI> usableUrls = new ArrayList<>(urls);
    usableUrls.removeIf(url -> !isLocal && !"https".equals(url.getScheme()));
    Collections.shuffle(usableUrls);
    List<URI> keptUrls = isConfirmed ? configuredUrls : client.getUrls();
    client.setUrls(Stream.concat(keptUrls.stream(), usableUrls.stream()).distinct().toList());
    if (Collections.disjoint(configuredUrls, urls)) {
      LOGGER.warn(
          "trackers.urls names none of the members {}; before a restart, check that it reaches one",
          urls);
    }
  }
}
