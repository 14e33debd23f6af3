package com.sowatch.tracker.admin;

import static com.sowatch.tracker.admin.Routes.addJsonRoute;
import static com.sowatch.tracker.admin.Routes.addWriteRoute;

import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CatalogueStatus;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.FollowerState;
import com.sowatch.admin.ReachedVersions;
import com.sowatch.admin.ReportState;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.CatalogueMaintenance;
import com.sowatch.tracker.control.CataloguePages;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.Divergence;
import com.sowatch.tracker.control.LostVersions;
import com.sowatch.tracker.control.PreviousReleasePoll;
import com.sowatch.tracker.control.WriteGuard;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;

/**
 * The catalogue's followers, which are servers and account services: their polls and reports, and
 * the operator's decisions about writes that only they have.
 */
public final class FollowerRoutes {
  /** Below the 30 s that a follower waits. */
  private static final int REPORT_QUEUE_TIMEOUT_SECONDS = 20;

  /** A follower that takes longer to send its batch may be paused, and loses its permit. */
  private static final int REPORT_BODY_TIMEOUT_SECONDS = 10;

  private static final int MAX_STATUS_NAME_COUNT = 10;

  /** After a loss, all servers report at once. This bounds the batches in memory. */
  private final Semaphore reportPermits = new Semaphore(16, true);

  private final String clusterId;
  private final ControlStore store;
  private final Supplier<KeyRing> keyRing;
  private final CatalogueMaintenance maintenance;
  private final Catalogue catalogue;
  private final CataloguePages pages;
  private final DownloadLimiter downloads;
  private final Divergence divergence;
  private final FollowerRegistry registry;

  public FollowerRoutes(
      String clusterId,
      ControlStore store,
      Supplier<KeyRing> keyRing,
      CatalogueMaintenance maintenance,
      DownloadLimiter downloads) {
    this.downloads = downloads;
    this.maintenance = maintenance;
    this.clusterId = clusterId;
    this.store = store;
    this.keyRing = keyRing;
    catalogue = new Catalogue(store);
    pages = new CataloguePages(store);
    divergence = new Divergence(store);
    registry = new FollowerRegistry(store);
  }

  public void addRoutes(HttpService http) {
    Routes.addRoute(http, "POST", "/v1/catalogue/polls", Access.ACCOUNT, this::answerPoll);
    addJsonRoute(
        http, "POST", "/v1/catalogue/diverged-records", Access.ACCOUNT, this::recordReport);
    addJsonRoute(
        http,
        "POST",
        "/v1/catalogue/versions",
        Access.ACCOUNT,
        call ->
            LostVersions.mergeVersions(
                store, call.readJson(ReachedVersions.class), createSigner()));
    addJsonRoute(
        http,
        "POST",
        "/v1/catalogue/reservations",
        Access.ACCOUNT,
        call -> catalogue.reserveIds(call.readJson(SignedTitleRecord.class), createSigner()));
    addJsonRoute(
        http, "GET", "/v1/catalogue/divergence", Access.OPERATOR, _ -> divergence.listTitles());
    addJsonRoute(
        http,
        "GET",
        "/v1/catalogue/changes",
        Access.ACCOUNT,
        call -> {
          String text = String.valueOf(call.getQueryParameter("after"));
          long revision = Routes.parseNumber("after", text, 0, Long.MAX_VALUE - 1);
          return PreviousReleasePoll.readPage(store, revision, createSigner(), clusterId);
        });
    Routes.addReadRoute(
        http, ReportState.PATH, Access.ACCOUNT, store, _ -> divergence.getReportState());
    addResolutionRoute(http, "/v1/catalogue/import", true);
    addResolutionRoute(http, "/v1/catalogue/discard", false);
    Routes.addReadRoute(
        http,
        "/v1/catalogue/unconfirmed",
        Access.OPERATOR,
        store,
        call -> {
          call.checkQueryNames(List.of("name", "revocation_sequence", "allow_stale"));
          String sequence = call.getQueryParameter("revocation_sequence");
          return sequence == null
              ? registry.listUnconfirmed(call.getQueryParameter("name"))
              : registry.listWithoutRevocation(
                  Routes.parseNumber("revocation_sequence", sequence, 0, Long.MAX_VALUE));
        });
    addWriteRoute(http, "DELETE", "/v1/catalogue/followers/{id}", store, this::removeFollower);
  }

  /** Call from one thread, every {@link FollowerRegistry#SAVE_INTERVAL}. */
  public void savePolls() throws InterruptedException {
    registry.savePolls(Instant.now());
  }

  /** Reads the local copy. */
  CatalogueStatus getStatus() {
    Divergence.Summary summary = divergence.getSummary();
    return new CatalogueStatus(
        summary.names().size(),
        summary.names().stream().limit(MAX_STATUS_NAME_COUNT).toList(),
        summary.followerIds().stream().limit(MAX_STATUS_NAME_COUNT).toList(),
        registry.listUnconfirmed(null));
  }

  private void addResolutionRoute(HttpService http, String path, boolean isImport) {
    addWriteRoute(
        http,
        "POST",
        path,
        store,
        (call, guard) -> {
          maintenance.checkStart();
          return divergence.resolveTitles(
              guard, call.readJson(DivergenceSelection.class), isImport);
        });
  }

  private void answerPoll(HttpCall call) throws IOException, InterruptedException {
    CataloguePoll poll = call.readJson(CataloguePoll.class);
    checkFollowerId(call, poll.followerId());
    registry.recordPoll(
        poll.followerId(), readState(call, poll), call.getRemoteAddress().getAddress());
    CataloguePages.Selection page = pages.selectPage(poll);
    call.checkClientConnected();
    DownloadLimiter.PageSender sender =
        () -> {
          String samplePass = keyRing.get().deriveAccessKeys().issueSamplePass();
          call.sendJson(pages.encodePage(page, createSigner(), clusterId, samplePass));
        };
    boolean isContinued = poll.cursor() != null;
    if (page.isLarge() || isContinued) {
      // Account services are few, and every new viewer depends on one.
      boolean isServer = poll.followerId().startsWith(FollowerRegistry.SERVER_PREFIX);
      downloads.sendPage(poll.followerId(), isContinued || !isServer, page.isLast(), sender);
    } else {
      sender.sendPage();
    }
  }

  private static FollowerState readState(HttpCall call, CataloguePoll poll) throws HttpError {
    String text = call.findRequestHeader(FollowerState.HEADER);
    try {
      FollowerState state = text == null ? null : Json.MAPPER.readValue(text, FollowerState.class);
      return state == null ? FollowerState.fromPosition(poll.position()) : state;
    } catch (JacksonException e) {
      throw new HttpError(400, "invalid " + FollowerState.HEADER + ": " + Json.describeError(e));
    }
  }

  /** A server speaks only for itself, and an account service for no server. */
  private static void checkFollowerId(HttpCall call, String followerId) throws HttpError {
    // The router has verified the credential.
    Token token = Credential.parse(Objects.requireNonNull(call.findBearerCredential())).token();
    boolean isAllowed =
        token.role() == Role.SERVER
            ? followerId.equals(FollowerRegistry.SERVER_PREFIX + token.peerId())
            : token.role() == Role.OPERATOR
                || !followerId.startsWith(FollowerRegistry.SERVER_PREFIX);
    if (!isAllowed) {
      throw new HttpError(
          403,
          "follower_id is \"%s\", but the credential has the role %s and the id %d"
              .formatted(followerId, token.role(), token.peerId()));
    }
  }

  private List<Integer> recordReport(HttpCall call) throws IOException, InterruptedException {
    if (!reportPermits.tryAcquire(REPORT_QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw HttpError.createOverloadError("too many followers are reporting records");
    }
    var permitEnd = new CompletableFuture<Boolean>();
    var _ = permitEnd.thenRun(reportPermits::release);
    var bodyTimeout =
        CompletableFuture.runAsync(
            () -> permitEnd.complete(true),
            CompletableFuture.delayedExecutor(REPORT_BODY_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    try {
      call.checkClientConnected();
      DivergenceReport report = call.readJson(DivergenceReport.class);
      bodyTimeout.cancel(false);
      checkFollowerId(call, report.followerId());
      maintenance.checkStart();
      return divergence.recordReport(report, createSigner());
    } finally {
      permitEnd.complete(true);
    }
  }

  private boolean removeFollower(HttpCall call, WriteGuard guard)
      throws HttpError, InterruptedException {
    String followerId = call.getPathParameter("id");
    if (!registry.removeFollower(guard, followerId)) {
      throw new HttpError(
          404, "no follower has the id \"" + followerId + "\"; see `sowatch status`");
    }
    return true;
  }

  private DocumentSigner createSigner() {
    return new DocumentSigner(keyRing.get(), "catalogue");
  }
}
