package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.CatalogueChanges;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleHistory;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The catalogue and location routes of a tracker, with state that a test changes. */
public final class MockTracker implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  public final NavigableMap<Integer, TitleRecord> records = new ConcurrentSkipListMap<>();
  public final List<TitleRecord> returnedRecords = new CopyOnWriteArrayList<>();
  public final List<CatalogueEntry> confirmedEntries = new CopyOnWriteArrayList<>();
  public final List<Integer> unreportedIds = new CopyOnWriteArrayList<>();
  public final AdminSettings settings;
  public final AdminClient client;
  public volatile String clusterId = "production";
  public volatile int keyId = 1;
  public volatile long epoch;

  /** By default. While it is null, the tracker is of a release without histories. */
  public volatile Long publicationMs;

  public final List<Long> returnedPublicationsMs = new CopyOnWriteArrayList<>();
  public volatile boolean isCurrent = true;
  public volatile boolean isDown;
  public final Map<Integer, TitleHistory> historiesById = new ConcurrentSkipListMap<>();
  public volatile Integer servedId;
  public volatile int serverId = 1;
  public volatile int serverPort = 1;
  public volatile Runnable returnListener = () -> {};

  private final HttpService http;

  public MockTracker() throws IOException {
    http =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, _ -> null);
    addRoute("GET", "/v1/catalogue/changes", this::sendChanges);
    addRoute("POST", "/v1/catalogue/records", this::mergeRecords);
    addRoute("GET", "/v1/titles/{name}/location", this::sendLocation);
    addRoute(
        "POST",
        "/v1/catalogue/intact-titles",
        call -> {
          confirmedEntries.addAll(List.of(call.readJson(CatalogueEntry[].class)));
          call.sendJson(true);
        });
    http.start();
    settings =
        new AdminSettings(
            List.of(URI.create("http://127.0.0.1:" + http.getLocalAddress().getPort())), null);
    client = new AdminClient(settings, () -> "");
  }

  public TitleRecord addTitle(int titleId, String name) {
    var record =
        TitleRecord.fromEntry(
            new CatalogueEntry(name, new Title(titleId, 5, 5, 1_000), "0".repeat(64)));
    records.put(titleId, record);
    return record;
  }

  public void changeTitle(int titleId, TitleRecord.State state, long deletionEpochSecond) {
    records.compute(
        titleId,
        (_, old) -> new TitleRecord(old.entry(), state, deletionEpochSecond, old.version() + 1));
  }

  @Override
  public void close() {
    client.close();
    http.close();
  }

  private void addRoute(String method, String path, HttpService.Handler handler) {
    http.addRoute(
        method,
        path,
        Access.PUBLIC,
        call -> {
          if (isDown) {
            throw new HttpError(503, "the tracker is down");
          }
          handler.handleCall(call);
        });
  }

  /** The revision is a hash of the records, and a signature is the id of its key. */
  private void sendChanges(HttpCall call) throws IOException {
    List<TitleRecord> all = List.copyOf(records.values());
    long revision = epoch << 32 | Integer.toUnsignedLong(all.hashCode());
    boolean isKnown = Long.toString(revision).equals(call.getQueryParameter("after"));
    call.sendJson(
        new CatalogueChanges(
            isKnown
                ? List.of()
                : all.stream()
                    .map(record -> new SignedTitleRecord(record, "" + keyId, createHistory(record)))
                    .toList(),
            revision,
            true,
            all.stream().mapToInt(TitleRecord::computeChecksum).sum(),
            keyId,
            isCurrent,
            clusterId,
            publicationMs == null
                ? null
                : Long.valueOf(
                    all.stream()
                        .map(this::createHistory)
                        .mapToLong(TitleHistory::publicationMs)
                        .sum()),
            null,
            null));
  }

  private TitleHistory createHistory(TitleRecord record) {
    return publicationMs == null
        ? null
        : historiesById.getOrDefault(record.getId(), new TitleHistory(publicationMs, Map.of(), ""));
  }

  private void mergeRecords(HttpCall call) throws IOException {
    List<Integer> rejectedIds = new ArrayList<>();
    for (SignedTitleRecord signed : call.readJson(SignedTitleRecord[].class)) {
      TitleRecord record = signed.record();
      if (signed.history() != null && publicationMs == null) {
        throw new HttpError(400, "unknown field history");
      }
      returnedRecords.add(record);
      returnedPublicationsMs.add(signed.getPublicationMs());
      TitleRecord known = records.getOrDefault(record.getId(), record);
      if (!signed.signature().equals("" + keyId) || !known.entry().equals(record.entry())) {
        rejectedIds.add(record.getId());
      } else if (!known.isNewerThan(record)) {
        records.put(record.getId(), record);
      }
    }
    returnListener.run();
    call.sendJson(rejectedIds);
  }

  private void sendLocation(HttpCall call) throws IOException {
    String idText = call.getQueryParameter("id");
    TitleRecord record =
        records.descendingMap().values().stream()
            .filter(each -> each.entry().name().equals(call.getPathParameter("name")))
            .filter(each -> idText == null ? each.isCurrent() : idText.equals("" + each.getId()))
            .findFirst()
            .orElseThrow(() -> new HttpError(404, "the title is not in the catalogue"));
    if (record.state() == TitleRecord.State.WITHDRAWN) {
      throw new HttpError(410, record.describeState());
    }
    Endpoint address = Endpoint.fromAddress(InetAddress.getLoopbackAddress(), serverPort);
    call.sendJson(
        new TitleLocation(
            record.entry(),
            new TrackerDirectory(1, List.of(List.of(address))),
            unreportedIds.contains(record.getId())
                ? List.of()
                : List.of(new ServerAddress(serverId, address)),
            record.version(),
            servedId));
  }
}
