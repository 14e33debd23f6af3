package com.sowatch.source.http;

import com.sowatch.protocol.Endpoint;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The addresses that servers which started without a tracker have announced to this one, for
 * account services to fetch and verify. Thread-safe. See journal/bugs/K25.md.
 */
public final class AnnouncedAddresses {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int RETENTION_MS = 60_000;
  private static final Pattern ANNOUNCEMENT = Pattern.compile("(-?[0-9]{1,19}) ([0-9]{1,5})");

  private record Entry(Endpoint endpoint, long expiryMs) {}

  /** The least recently announced first. */
  private final Map<Long, Entry> entriesById = new LinkedHashMap<>();

  /** Returns a request's {@link PieceProtocol#ADDRESS_HEADER}. The host is the request's own. */
  public static String formatAnnouncement(long serverId, int port) {
    return serverId + " " + port;
  }

  /** Parses a response's {@link PieceProtocol#ADDRESS_HEADER} into endpoints by server id. */
  public static Map<Long, Endpoint> parseEntries(String text) {
    Map<Long, Endpoint> endpointsById = new HashMap<>();
    for (String entry : text.split(", ", MAX_ENTRY_COUNT)) {
      int index = Math.max(0, entry.indexOf(' '));
      endpointsById.put(
          Long.valueOf(entry.substring(0, index)), Endpoint.parse(entry.substring(index + 1)));
    }
    return endpointsById;
  }

  synchronized void recordAnnouncement(String text, InetSocketAddress sender, long nowMs)
      throws RefusedException {
    Matcher fields = ANNOUNCEMENT.matcher(text);
    try {
      if (!fields.matches()) {
        throw new IllegalArgumentException("expected SERVER_ID PORT");
      }
      long serverId = Long.parseLong(fields.group(1));
      var endpoint = Endpoint.fromAddress(sender.getAddress(), Integer.parseInt(fields.group(2)));
      entriesById.remove(serverId);
      entriesById.put(serverId, new Entry(endpoint, nowMs + RETENTION_MS));
    } catch (IllegalArgumentException e) {
      throw new RefusedException(400, PieceProtocol.ADDRESS_HEADER + ": " + e.getMessage());
    }
    if (entriesById.size() > MAX_ENTRY_COUNT) {
      entriesById.remove(entriesById.keySet().iterator().next());
    }
  }

  /** Returns an empty text if there is none. */
  synchronized String formatEntries(long nowMs) {
    entriesById.values().removeIf(entry -> nowMs >= entry.expiryMs);
    return entriesById.entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue().endpoint)
        .collect(Collectors.joining(", "));
  }
}
