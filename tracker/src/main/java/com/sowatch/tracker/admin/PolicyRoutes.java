package com.sowatch.tracker.admin;

import static com.sowatch.tracker.admin.Routes.addWriteRoute;

import com.sowatch.admin.TitleRecord;
import com.sowatch.alto.Topology;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.Traversal;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.PolicyLever;
import com.sowatch.tracker.control.PolicyLog;
import com.sowatch.tracker.control.Setting;
import com.sowatch.tracker.map.MapService;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The operator's levers. PUT adds to one of the policy's sets, and DELETE removes from it. */
public final class PolicyRoutes {
  private final ControlPlane control;
  private final MapService maps;
  private final ControlStore store;
  private final Setting<ShardPolicy> policy;
  private final PolicyLog log;
  private final Catalogue catalogue;
  private final FleetMonitor fleet;

  /** The body that sets the server price. */
  public record PriceRequest(Double serverPrice) {
    public PriceRequest {
      if (serverPrice == null) {
        throw new IllegalArgumentException("server_price is required");
      }
    }
  }

  /** The body that sets how peers behind NAT are treated. */
  public record TraversalRequest(Traversal traversal) {
    public TraversalRequest {
      if (traversal == null) {
        throw new IllegalArgumentException("traversal is required");
      }
    }
  }

  /** The body that turns all peer traffic on or off. */
  public record PeersRequest(Boolean isEnabled) {
    public PeersRequest {
      if (isEnabled == null) {
        throw new IllegalArgumentException("is_enabled is required");
      }
    }
  }

  /** The body that sets the size of the cohort that uses peers. */
  public record RolloutRequest(Integer rolloutPercent) {
    public RolloutRequest {
      if (rolloutPercent == null) {
        throw new IllegalArgumentException("rollout_percent is required");
      }
    }
  }

  /** The body that sets the budget for copies inside ISPs. */
  public record CopyBudgetRequest(Integer copyBudgetPercent) {
    public CopyBudgetRequest {
      if (copyBudgetPercent == null) {
        throw new IllegalArgumentException("copy_budget_percent is required");
      }
    }
  }

  /** Throws 404 for an element of a set that would have no effect. */
  @FunctionalInterface
  private interface ElementCheck {
    void checkElement(HttpCall call, String element) throws IOException, InterruptedException;
  }

  public PolicyRoutes(ControlPlane control, MapService maps, FleetMonitor fleet) {
    this.control = control;
    this.fleet = fleet;
    this.maps = maps;
    policy = control.getPolicy();
    store = control.getStore();
    log = new PolicyLog(store);
    catalogue = new Catalogue(store);
  }

  public void addRoutes(HttpService http) {
    PolicyDelivery.addRoutes(http, control);
    Routes.addReadRoute(
        http, "/v1/policy", Access.OPERATOR, store, _ -> describePolicy(policy.getValue()));
    addValueRoute(
        http,
        "server-price",
        PolicyLever.SERVER_PRICE,
        call -> call.readJson(PriceRequest.class).serverPrice);
    addValueRoute(
        http,
        "traversal",
        PolicyLever.TRAVERSAL,
        call -> call.readJson(TraversalRequest.class).traversal);
    addValueRoute(
        http,
        "copy-budget",
        PolicyLever.COPY_BUDGET,
        call -> call.readJson(CopyBudgetRequest.class).copyBudgetPercent);
    addValueRoute(
        http, "peers", PolicyLever.PEERS, call -> call.readJson(PeersRequest.class).isEnabled);
    addValueRoute(
        http,
        "rollout",
        PolicyLever.ROLLOUT,
        call -> call.readJson(RolloutRequest.class).rolloutPercent);
    addSetRoutes(
        http,
        "server-only-titles/{name}",
        PolicyLever.SERVER_ONLY_TITLES,
        call -> catalogue.resolveName(call.getPathParameter("name")),
        (_, name) -> checkTitleName(name));
    addSetRoutes(
        http,
        "excluded-sources/{id}",
        PolicyLever.EXCLUDED_SOURCES,
        PolicyRoutes::parseSourceId,
        this::checkSourceId);
    addWithdrawalRoute(http, "PUT", TitleRecord.State.WITHDRAWN);
    addWithdrawalRoute(http, "DELETE", TitleRecord.State.AVAILABLE);
    addSetRoutes(
        http,
        "server-only-isps/{name}",
        PolicyLever.SERVER_ONLY_ISPS,
        call -> call.getPathParameter("name"),
        (call, name) ->
            checkMapName(call, name, "ISP", Topology::getIspName, ShardPolicy::serverOnlyIsps));
    addSetRoutes(
        http,
        "drained-groups/{name}",
        PolicyLever.DRAINED_GROUPS,
        call -> call.getPathParameter("name"),
        (call, name) ->
            checkMapName(
                call, name, "PID", Topology::getGroupName, ShardPolicy::drainedGroupNames));
  }

  private void addValueRoute(
      HttpService http, String pattern, PolicyLever lever, Routes.JsonHandler valueParser) {
    addWriteRoute(
        http,
        "PUT",
        "/v1/policy/" + pattern,
        store,
        (call, guard) ->
            describePolicy(
                log.writeValue(guard, lever.field, Json.toText(valueParser.computeBody(call)))));
  }

  private void addWithdrawalRoute(HttpService http, String method, TitleRecord.State state) {
    addWriteRoute(
        http,
        method,
        "/v1/policy/withdrawn-titles/{name}",
        store,
        (call, guard) -> {
          String name = call.getPathParameter("name");
          if (!catalogue.changeState(guard, name, state)) {
            throw Routes.describeUnknownTitle(name);
          }
          return describePolicy(policy.getValue());
        });
  }

  /** The catalogue stores the withdrawals. */
  private ShardPolicy describePolicy(ShardPolicy stored) {
    return stored.withWithdrawnTitleIds(catalogue.findWithdrawnIds());
  }

  private void addSetRoutes(
      HttpService http,
      String pattern,
      PolicyLever lever,
      Function<HttpCall, String> elementParser,
      ElementCheck check) {
    for (String method : List.of("PUT", "DELETE")) {
      addWriteRoute(
          http,
          method,
          "/v1/policy/" + pattern,
          store,
          (call, guard) -> {
            String text = elementParser.apply(call);
            String subject = lever.formatSubject(text);
            try {
              check.checkElement(call, text);
            } catch (HttpError e) {
              // The element may be unknown only since an earlier attempt of this request.
              if (e.getStatus() != 404
                  || !policy.hasCommitted(guard, PolicyLog.formatGuardSubject(subject))) {
                throw e;
              }
            }
            return describePolicy(
                log.writeValue(guard, subject, Boolean.toString(method.equals("PUT"))));
          });
    }
  }

  private static String parseSourceId(HttpCall call) {
    return Long.toString(
        Routes.parseNumber("id", call.getPathParameter("id"), Long.MIN_VALUE, Long.MAX_VALUE));
  }

  /** A mistyped or rounded id would silently have no effect. */
  private void checkSourceId(HttpCall call, String text) throws HttpError, InterruptedException {
    call.checkQueryNames(List.of("force"));
    long id = Long.parseLong(text);
    if (!Routes.parseFlag(call, "force")
        && !readLatestPolicy().excludedSourceIds().contains(id)
        && !fleet.isKnownSource(id)) {
      throw new HttpError(
          404,
          "no tracker knows a server or peer with id "
              + id
              + (call.getMethod().equals("PUT")
                  ? "; for one that is offline, pass --force or force=true"
                  : ", and it is not excluded"));
    }
  }

  /** A mistyped name would silently have no effect. */
  private void checkTitleName(String name) throws HttpError, InterruptedException {
    Set<String> names = readLatestPolicy().peers().serverOnlyTitles();
    if (!names.contains(name) && catalogue.listRecords(name).isEmpty()) {
      throw Routes.describeUnknownTitle(name);
    }
  }

  /** The local copy may lack what was just added through another tracker. */
  private ShardPolicy readLatestPolicy() throws InterruptedException {
    store.confirmCopy();
    return policy.getValue();
  }

  /** A mistyped name would silently have no effect. One that has left the map can be removed. */
  private void checkMapName(
      HttpCall call,
      String name,
      String kind,
      BiFunction<Topology, Integer, String> names,
      Function<ShardPolicy, Set<String>> set)
      throws IOException, InterruptedException {
    Predicate<Topology> hasName =
        map ->
            IntStream.range(0, map.getGroupCount())
                .anyMatch(group -> names.apply(map, group).equals(name));
    if (hasName.test(maps.getTopology())
        || (call.getMethod().equals("DELETE") && set.apply(readLatestPolicy()).contains(name))) {
      return;
    }
    Topology map = maps.readCommittedTopology();
    if (!hasName.test(map)) {
      throw new HttpError(
          404, "map version %d has no %s named \"%s\"".formatted(map.getVersion(), kind, name));
    }
  }
}
