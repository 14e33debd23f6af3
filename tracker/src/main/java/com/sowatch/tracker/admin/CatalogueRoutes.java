package com.sowatch.tracker.admin;

import static com.sowatch.tracker.admin.Routes.addJsonRoute;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.CatalogueMaintenance;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.WriteGuard;
import com.sowatch.tracker.metadata.MetadataReplicator;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** The catalogue: its titles, and their registration and deletion. */
public final class CatalogueRoutes {
  /** About 32 kB. */
  private static final int MAX_SMALL_ID_COUNT = 5_000;

  private final ControlStore store;
  private final Catalogue catalogue;
  private final Supplier<KeyRing> keyRing;
  private final CatalogueMaintenance maintenance;
  private final MetadataReplicator metadata;
  private final DownloadLimiter downloads;

  public CatalogueRoutes(
      ControlPlane control,
      Supplier<KeyRing> keyRing,
      CatalogueMaintenance maintenance,
      MetadataReplicator metadata,
      DownloadLimiter downloads) {
    this.downloads = downloads;
    this.metadata = metadata;
    this.keyRing = keyRing;
    store = control.getStore();
    catalogue = new Catalogue(store);
    this.maintenance = maintenance;
  }

  public void addRoutes(HttpService http) {
    addReadRoute(
        http,
        "/v1/titles",
        _ ->
            catalogue.listRecords().stream()
                .filter(TitleRecord::isCurrent)
                .map(TitleRecord::entry)
                .toList());
    Routes.addWriteRoute(http, "POST", "/v1/titles", store, this::registerTitle);
    addReadRoute(http, "/v1/titles/{name}", call -> Routes.requireTitle(catalogue, call));
    Routes.addWriteRoute(http, "DELETE", "/v1/titles/{name}", store, this::deleteTitle);
    Routes.addWriteRoute(http, "POST", "/v1/catalogue/registrations", store, this::registerBatch);
    addReadRoute(
        http,
        "/v1/catalogue/records",
        call -> {
          String name = call.getQueryParameter("name");
          return name == null
              ? catalogue.listRecords()
              : catalogue.listRecords(catalogue.resolveName(name));
        });
    Routes.addRoute(
        http, "GET", "/v1/catalogue/unavailable-ids", Access.PUBLIC, this::sendUnavailableIds);
    addJsonRoute(
        http, "GET", WriteGuard.BASE_PATH, Access.ACCOUNT, _ -> WriteGuard.readBase(store));
  }

  private void addReadRoute(HttpService http, String pattern, Routes.JsonHandler handler) {
    Routes.addReadRoute(http, pattern, Access.ACCOUNT, store, handler);
  }

  private CatalogueEntry registerTitle(HttpCall call, WriteGuard guard)
      throws IOException, InterruptedException {
    TitleRegistration registration = call.readJson(TitleRegistration.class);
    CatalogueEntry entry =
        registerTitles(guard, new RegistrationBatch(List.of(registration), null)).getFirst();
    if (!entry.equals(registration.withName(entry.name()).createEntry(entry.title().id()))) {
      throw new HttpError(
          409, "title \"" + entry.name() + "\" is registered with other content; use a new name");
    }
    return entry;
  }

  private List<CatalogueEntry> registerBatch(HttpCall call, WriteGuard guard)
      throws IOException, InterruptedException {
    return registerTitles(guard, call.readJson(RegistrationBatch.class));
  }

  private List<CatalogueEntry> registerTitles(WriteGuard guard, RegistrationBatch batch)
      throws IOException, InterruptedException {
    for (TitleRegistration title : batch.titles()) {
      if (batch.origins().containsKey(title.name())) {
        metadata.secureManifest(title);
      }
    }
    maintenance.awaitReports();
    Integer seconds = batch.replacedRetentionSeconds();
    return catalogue.registerTitles(
        guard,
        batch.titles(),
        seconds == null ? null : Duration.ofSeconds(seconds),
        batch.trees(),
        batch.origins());
  }

  /** Succeeds for a name that is already deleted, so that it can be repeated. */
  private List<TitleRecord> deleteTitle(HttpCall call, WriteGuard guard)
      throws IOException, InterruptedException {
    String name = call.getPathParameter("name");
    if (!catalogue.changeState(guard, name, TitleRecord.State.DELETED)) {
      throw Routes.describeUnknownTitle(name);
    }
    return catalogue.listRecords(catalogue.resolveDeletedName(name));
  }

  /** No viewer has the id 0, so its pass proves that the caller has the access keys. */
  private void sendUnavailableIds(HttpCall call) throws IOException, InterruptedException {
    Routes.checkFallbackCall(call, keyRing.get(), store);
    Set<Integer> lostIds = findLostWithdrawals(call);
    call.checkClientConnected();
    // Every title that was ever deleted is among them.
    Set<Integer> unavailableIds = catalogue.getUnavailableIds();
    DownloadLimiter.PageSender sender = () -> call.sendJson(Sets.union(unavailableIds, lostIds));
    if (unavailableIds.size() <= MAX_SMALL_ID_COUNT) {
      sender.sendPage();
    } else {
      downloads.sendPage(call, true, true, sender);
    }
  }

  /** After a restore, a withdrawal that the caller knows may be lost and not undone. */
  private Set<Integer> findLostWithdrawals(HttpCall call) throws InterruptedException {
    Set<Integer> titleIds = new HashSet<>();
    String withdrawn = Objects.requireNonNullElse(call.getQueryParameter("withdrawn"), "");
    if (!withdrawn.isEmpty()) {
      for (var each : Splitter.on(',').withKeyValueSeparator('.').split(withdrawn).entrySet()) {
        int titleId = (int) Routes.parseNumber("withdrawn", each.getKey(), 0, Limits.MAX_TITLE_ID);
        long version = Routes.parseNumber("withdrawn", each.getValue(), 0, Long.MAX_VALUE);
        TitleRecord record = catalogue.findRecord(titleId);
        if (record == null || record.version() <= version) {
          titleIds.add(titleId);
        }
      }
    }
    return titleIds;
  }
}
