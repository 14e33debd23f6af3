package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.DirectClient;
import com.sowatch.server.catalogue.StoredCopy;
import com.sowatch.source.http.AnnouncedAddresses;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a few other servers of one title. A process that has not yet reached a tracker may have a
 * new address, and announces it to them, where account services find it. One thread runs the steps.
 */
final class AddressAnnouncer implements AutoCloseable {
  static final Duration STEP_INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(AddressAnnouncer.class);
  private static final int RECIPIENT_COUNT = 8;
  private static final int MAX_REFRESH_INTERVAL_MS = 600_000;

  private record Recipients(CatalogueEntry title, List<ServerAddress> servers) {}

  private final long serverId;
  private final Endpoint address;
  private final AdminClient admin;
  private final CatalogueFollower catalogue;
  private final Supplier<AccessKeys> accessKeys;
  private final StoredCopy<Recipients> file;
  private final DirectClient client;
  private @Nullable Recipients recipients;
  private boolean hasReachedTracker;
  private long refreshIntervalMs = STEP_INTERVAL.toMillis();
  private long nextRefreshMs = Long.MIN_VALUE;

  AddressAnnouncer(
      long serverId,
      Endpoint address,
      AdminClient admin,
      CatalogueFollower catalogue,
      Supplier<AccessKeys> accessKeys,
      Path directory) {
    this.serverId = serverId;
    this.address = address;
    this.admin = admin;
    this.catalogue = catalogue;
    this.accessKeys = accessKeys;
    // Recipients record the request's source address, and a host may have several.
    InetAddress host = address.toSocketAddress().getAddress();
    client = new DirectClient(STEP_INTERVAL, host.isAnyLocalAddress() ? null : host);
    file =
        new StoredCopy<>(
            directory.resolve(".servers-" + serverId + ".gz"),
            "sowatch-servers/1",
            Recipients.class);
    recipients = file.readContent();
  }

  void runStep(Supplier<BitSet> heldTitleIds) {
    long nowMs = MonotonicClock.readMs();
    if (catalogue.isCurrent()) {
      hasReachedTracker = true;
      if (nowMs >= nextRefreshMs) {
        refreshRecipients(heldTitleIds.get(), nowMs);
      }
    } else if (!hasReachedTracker && recipients != null) {
      sendAnnouncements(recipients);
    }
  }

  @Override
  public void close() {
    client.close();
    file.flushContent();
  }

  private void refreshRecipients(BitSet titleIds, long nowMs) {
    int firstId = ThreadLocalRandom.current().nextInt(Math.max(1, titleIds.length()));
    int titleId = titleIds.nextSetBit(firstId);
    TitleRecord record = titleId < 0 ? null : catalogue.getEffectiveRecords().findRecord(titleId);
    if (record == null || !record.isAvailable()) {
      return;
    }
    try {
      List<ServerAddress> servers =
          admin
              .locateTitle(record.entry().name(), titleId, address.toSocketAddress().getAddress())
              .servers()
              .stream()
              .filter(server -> server.serverId() != serverId && server.keyFingerprint() != null)
              .limit(RECIPIENT_COUNT)
              .toList();
      if (!servers.isEmpty()) {
        recipients = new Recipients(record.entry(), servers);
        file.setPendingContent(recipients);
        file.startFlush();
      }
      refreshIntervalMs =
          servers.size() == RECIPIENT_COUNT ? MAX_REFRESH_INTERVAL_MS : refreshIntervalMs;
    } catch (IOException e) {
      LOGGER.debug("Cannot locate the other servers of title {}", titleId, e);
    }
    nextRefreshMs =
        nowMs + ThreadLocalRandom.current().nextLong(refreshIntervalMs / 2, refreshIntervalMs);
    refreshIntervalMs = Math.min(2 * refreshIntervalMs, MAX_REFRESH_INTERVAL_MS);
  }

  /** The next step repeats a request that has failed. */
  private void sendAnnouncements(Recipients stored) {
    int titleId = stored.title.title().id();
    String pass =
        accessKeys
            .get()
            .issuePass(
                0,
                titleId,
                stored.title.manifestDigest(),
                admin.getClock().instant().plusSeconds(600));
    String path = PieceProtocol.formatPiecePath(titleId, Limits.MAX_PIECE_COUNT);
    for (ServerAddress server : stored.servers) {
      var request =
          DirectClient.createRequest(server, path, pass)
              .header(
                  PieceProtocol.ADDRESS_HEADER,
                  AnnouncedAddresses.formatAnnouncement(serverId, address.port()))
              .timeout(STEP_INTERVAL);
      var _ = client.sendRequest(server, request.build(), BodyHandlers.discarding());
    }
  }
}
