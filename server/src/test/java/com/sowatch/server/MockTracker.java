package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.ReachedVersions;
import com.sowatch.admin.SignedTitleRecord;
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
import com.sowatch.protocol.content.TitleOrigins;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The catalogue and location routes of a tracker, with state that a test changes. */
public final class MockTracker implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  public final NavigableMap<Integer, TitleRecord> records = new ConcurrentSkipListMap<>();

  /** The reported records that await a decision. */
  public final Set<SignedTitleRecord> pendingRecords = ConcurrentHashMap.newKeySet();

  public final Set<TitleRecord> resolvedRecords = ConcurrentHashMap.newKeySet();
  public final Set<CatalogueEntry> withdrawnEntries = ConcurrentHashMap.newKeySet();
  public final Map<TitleRecord, TitleOrigins> origins = new ConcurrentHashMap<>();
  public final Set<Integer> keptFileIds = ConcurrentHashMap.newKeySet();
  public final List<CataloguePoll> polls = new CopyOnWriteArrayList<>();
  public final List<CatalogueEntry> confirmedEntries = new CopyOnWriteArrayList<>();
  public final List<Integer> unreportedIds = new CopyOnWriteArrayList<>();
  public final AdminSettings settings;
  public final AdminClient client;
  public volatile String clusterId = "production";
  public volatile int keyId = 1;
  public volatile boolean isCurrent = true;
  public volatile boolean includesOrigins = true;
  public volatile boolean isDown;
  public volatile Integer servedId;
  public volatile int serverId = 1;
  public volatile int serverPort = 1;
  public volatile Runnable reportListener = () -> {};

  private final Map<TitleRecord, List<String>> writeIds = new ConcurrentHashMap<>();

  /** The records at each position of the current history. */
  private final SequencedMap<CataloguePosition, List<TitleRecord>> history = new LinkedHashMap<>();

  private final HttpService http;

  public MockTracker() throws IOException {
    http =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, _ -> null);
    addRoute("POST", "/v1/catalogue/polls", this::sendUpdate);
    addRoute("POST", "/v1/catalogue/diverged-records", this::recordReport);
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
    TitleRecord old = records.get(titleId);
    var changed = new TitleRecord(old.entry(), state, deletionEpochSecond, old.version() + 1);
    writeIds.put(
        changed,
        Stream.concat(signRecord(old).writeIds().stream(), Stream.of("" + changed.hashCode()))
            .toList());
    records.put(titleId, changed);
  }

  /** Starts another history with these records, as a rollback or a restore does. */
  public synchronized void replaceHistory(TitleRecord... newRecords) {
    history.clear();
    pendingRecords.clear();
    withdrawnEntries.clear();
    resolvedRecords.clear();
    records.clear();
    Stream.of(newRecords).forEach(record -> records.put(record.getId(), record));
  }

  public synchronized void importRecords() {
    listPendingRecords().forEach(record -> records.put(record.getId(), record));
    discardRecords();
  }

  public synchronized void discardRecords() {
    resolvedRecords.addAll(listPendingRecords());
    pendingRecords.clear();
    withdrawnEntries.clear();
  }

  public List<TitleRecord> listPendingRecords() {
    return pendingRecords.stream().map(SignedTitleRecord::record).toList();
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

  /** A signature is the id of its key. */
  private SignedTitleRecord signRecord(TitleRecord record) {
    return new SignedTitleRecord(record, "" + keyId, writeIds.getOrDefault(record, List.of()))
        .withOrigins(includesOrigins ? origins.get(record) : null)
        .withKeepsFile(keptFileIds.contains(record.getId()));
  }

  private synchronized void sendUpdate(HttpCall call) throws IOException {
    CataloguePoll poll = call.readJson(CataloguePoll.class);
    polls.add(poll);
    List<TitleRecord> all = List.copyOf(records.values());
    if (history.isEmpty() || !history.lastEntry().getValue().equals(all)) {
      history.put(new CataloguePosition(history.size(), UUID.randomUUID().toString()), all);
    }
    Set<TitleRecord> known = Set.copyOf(history.getOrDefault(poll.position(), List.of()));
    call.sendJson(
        new CatalogueUpdate(
            all.stream().filter(record -> !known.contains(record)).map(this::signRecord).toList(),
            history.lastEntry().getKey(),
            !history.containsKey(poll.position()),
            isCurrent,
            !pendingRecords.isEmpty(),
            "" + resolvedRecords.size(),
            Set.copyOf(withdrawnEntries),
            keyId,
            includesOrigins,
            clusterId,
            "",
            new ReachedVersions(0, 0, ""),
            null));
  }

  private synchronized void recordReport(HttpCall call) throws IOException {
    DivergenceReport report = call.readJson(DivergenceReport.class);
    reportListener.run();
    List<Integer> pendingIndexes = new ArrayList<>();
    for (int index = 0; index < report.records().size(); index++) {
      SignedTitleRecord signed = report.records().get(index);
      if (!resolvedRecords.contains(signed.record())) {
        pendingRecords.add(signed);
        pendingIndexes.add(index);
      }
    }
    call.sendJson(pendingIndexes);
  }

  private void sendLocation(HttpCall call) throws IOException {
    String idText = call.getQueryParameter("id");
    TitleRecord record =
        Stream.concat(
                records.descendingMap().values().stream(),
                listPendingRecords().stream()
                    .filter(each -> idText != null && !records.containsKey(each.getId())))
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
            servedId,
            null,
            origins.get(record)));
  }
}
