package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.MetadataFile;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.Json;
import com.sowatch.protocol.wire.ExchangeJson;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Calls every documented operation of a tracker that has a server, titles and maps. */
@Timeout(180)
class OpenApiTest {
  private static final Connectivity CONNECTIVITY =
      new Connectivity(
          Reachability.OPEN,
          0,
          false,
          Endpoint.parse("10.0.0.1:1"),
          new KeyFingerprint(1, 2, 3, 4),
          1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Cadence CADENCE = new Cadence(1_000, 4_000, 0, 0, 125, 70, 60);
  private static final long VIEWER_ID = (1L << 62) + 1;
  private static final String NETWORK =
      "{'network-map':{'a:1':{'ipv4':['127.0.0.0/8']},'a:2':{'ipv4':['192.0.2.0/24']}}}";
  private static final String COSTS =
      "{'meta':{'cost-type':{'cost-mode':'numerical','cost-metric':'routingcost'}},'cost-map':{'a:1':{'a:1':1,'a:2':3},'a:2':{'a:2':2}}}";
  private static final String COST_TYPE =
      "'cost-type':{'cost-mode':'numerical','cost-metric':'routingcost'}";

  private final OpenApiChecker checker = new OpenApiChecker();
  private final CloseStack resources = new CloseStack();
  @TempDir Path directory;
  private SingleTracker single;
  private String exchangeUrl;
  private KeyRing keyRing;

  @BeforeEach
  void startTrackerAndServer() throws Exception {
    single = resources.push(new SingleTracker(directory, false));
    single.stopTracker();
    Endpoint address = resources.push(PortBlock.reserve()).getAddress(0);
    exchangeUrl = "http://" + address;
    var config =
        ConfigLoader.loadConfig(
            directory.resolve("tracker.yaml"),
            TrackerConfig.ROLE,
            TrackerConfig.class,
            Map.of(
                "SOWATCH_TRACKER_EXCHANGE_ADDRESS",
                address.toString(),
                "SOWATCH_TRACKER_PROMETHEUS_URL",
                startPrometheusMock()));
    single.tracker = Tracker.start(config);
    single.waitUntilReady();
    keyRing = KeyRing.parse(Files.readString(single.getKeyFile()));
    Path video = Files.write(directory.resolve("film"), new byte[1_000]);
    single.runner.runCommand(
        "publish", video, "--bitrate=1", "--content-directory", directory.resolve("content"));
    resources.push(new SingleTrackerRoles(single).startServer());
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(single.runner.runCommand("explain", "film", "127.0.0.1"))
                .contains("FREE SLOTS"));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void repliesMatchTheDocument() throws Exception {
    callMapRoutes();
    callExchangeRoute();
    callTitleRoutes();
    callOriginRoutes();
    callPolicyRoutes();
    callRevocationRoutes();
    callClusterRoutes();

    SoftAssertions.assertSoftly(softly -> {
      softly.assertThat(checker.problems).isEmpty();
      softly
          .assertThat(checker.getUncalledOperations())
          .as("only the endless stream and the routes between trackers")
          .allMatch(
              operation -> operation.contains("/alto/updates") || operation.contains("/replica/"));
      softly
          .assertThat(checker.getUnseenMembers())
          .as(
              "only what needs a growing or shared peer, a minute of uptime, overload, a"
                  + " partition, a relay, a replacement or two families")
          .allMatch(member ->
              member.matches(
                      "Location.served_id|SignedTitleRecord.(is_served|keeps_file)|RangeExtension.*|Reply.pace_ms|Reply.is_catalogue_stale|Directory.dual_stack_endpoints")
                  || member.matches(
                      "Assignment.relay|Acknowledgement.idle_cells|Reply.cache_advice|CacheAdvice.*|RetentionValue.*"));
      softly
          .assertThat(checker.listEnumValues("Refusal", "reason"))
          .isEqualTo(listNames(RefusalReason.values()));
      softly
          .assertThat(checker.listEnumValues("Exchange", "purpose"))
          .isEqualTo(listNames(Purpose.values()));
      softly
          .assertThat(checker.listEnumValues("SourceFailure", "kind"))
          .isEqualTo(listNames(FailureKind.values()));
    });
  }

  /** Answers every query with a value for each measure that is a denominator. */
  private String startPrometheusMock() throws IOException {
    var http =
        resources.push(
            new HttpService(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, _ -> null));
    var result =
        Stream.of("peer_bytes", "assigned_bytes", "viewing_ms", "startup_count")
            .map(measure ->
                Map.of("metric", Map.of("measure", measure), "values", List.of(List.of(0, "1"))))
            .toList();
    for (String path : List.of("/api/v1/query_range", "/api/v1/query")) {
      http.addRoute(
          "POST",
          path,
          Access.PUBLIC,
          call -> call.sendJson(Map.of("data", Map.of("result", result))));
    }
    http.start();
    return "http://" + Endpoint.fromSocketAddress(http.getLocalAddress());
  }

  private void callMapRoutes() throws Exception {
    String push = "POST /v1/maps?network=full&costs=full&network_length=" + NETWORK.length();
    callRoute(push + "&dry_run=true", NETWORK + COSTS);
    callRoute(push + "&message=first&request_id=1&if_version=0", NETWORK + COSTS);
    callRoute(push + "&isp=a&max_dropped_percent=50", NETWORK + COSTS);
    callRoutes(
        "GET /v1/maps",
        "GET /v1/maps/version",
        "GET /v1/maps/history",
        "GET /v1/maps/diff?from=0&to=1&limit=5",
        "GET /v1/maps/export/network-map?version=1",
        "GET /v1/maps/export/cost-map?isp=a",
        "DELETE /v1/maps/feed?isp=a",
        "POST /v1/maps/revert?to=1",
        "GET /alto/directory",
        "GET /alto/network-map",
        "GET /alto/cost-map");
    callRoute("POST /alto/filtered-network-map", "{'pids':[]}");
    callRoute("POST /alto/filtered-cost-map", "{" + COST_TYPE + "}");
    callRoute(
        "POST /alto/endpoint-property",
        "{'properties':['network-map.pid'],'endpoints':['ipv4:192.0.2.1']}");
    callRoute(
        "POST /alto/endpoint-cost",
        "{" + COST_TYPE + ",'endpoints':{'srcs':['ipv4:192.0.2.1'],'dsts':['ipv4:192.0.2.2']}}");
    // The tracker follows its own service, which changes nothing but the feed.
    callRoute(
        "PUT /v1/maps/subscription?isp=a",
        "{'id':'s','directory_url':'%s/alto/directory','poll_interval_seconds':60,'credential':null,'login':{'username':'%s','password':'%s'},'trusted_certificates':null,'client_certificate':null}"
            .formatted(
                single.settings.urls().getFirst(),
                readCredential().substring(0, 31),
                readCredential()));
    callRoutes("GET /v1/maps", "DELETE /v1/maps/subscription?isp=a");
  }

  private void callExchangeRoute() throws Exception {
    var holdings = new HoldingsUpdate(0, 1, true, List.of(new Holding(0, RangeSet.of(0, 1))));
    var offer = new Offer(8080, 1, 1, 0, 0, holdings, null);
    // Only a server may have one, so this is refused.
    var dualStackOffer =
        new Offer(8080, 1, 1, 0, 0, holdings, Endpoint.parse("[2001:db8::1]:8080"), 1, 1, 8_000);
    var demand = new Demand(0, 0, 1, 1, 0, false, true, CADENCE);
    var reply = new AtomicReference<Reply>();
    var sequence = new AtomicLong();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          reply.set(
              sendExchange(
                  new Exchange(
                      0,
                      1,
                      sequence.incrementAndGet(),
                      Purpose.JOIN,
                      reply.get() == null ? Stamp.NONE : findStamp(reply.get()),
                      0,
                      offer,
                      demand,
                      Usage.NONE,
                      0)));
          assertThat(reply.get().list()).as("the list of %s", reply).isNotNull();
        });
    callRoutes("GET /v1/titles/film/explanation?peer_id=" + VIEWER_ID);
    Usage usage = createUsage(reply.get().list().assignments().getFirst().ticket().leaseId());
    Stamp stamp = findStamp(reply.get());
    sendExchange(
        new Exchange(
            0,
            1,
            sequence.incrementAndGet(),
            Purpose.HEARTBEAT,
            stamp,
            0,
            offer,
            demand,
            usage,
            0));
    sendExchange(
        new Exchange(
                0,
                1,
                sequence.incrementAndGet(),
                Purpose.AUDIT,
                stamp,
                0,
                null,
                null,
                Usage.NONE,
                0,
                true,
                CONNECTIVITY)
            .withCacheRole(0, true)
            .withCapabilities(1));
    assertThat(
            sendExchange(
                    new Exchange(
                        0,
                        1,
                        sequence.incrementAndGet(),
                        Purpose.HEARTBEAT,
                        stamp,
                        0,
                        dualStackOffer,
                        null,
                        Usage.NONE,
                        0))
                .refusal())
        .isNotNull();
  }

  private void callTitleRoutes() throws Exception {
    String registration =
        "{'name':'other','manifest_digest':'"
            + "0".repeat(64)
            + "','byte_count':10,'piece_bytes':10,'piece_duration_ms':100}";
    callRoute("POST /v1/titles", registration);
    callRoute(
        "POST /v1/catalogue/registrations",
        "{'titles':[%s],'replaced_retention_seconds':60,'trees':{'%s':{'digest':'%s','header_bytes':108}}}"
            .formatted(registration, "0".repeat(64), "1".repeat(64)));
    callRoute(
        "POST /v1/catalogue/intact-titles", new String(callRoute("GET /v1/titles", ""), UTF_8));
    callRoute(
        "POST /v1/catalogue/intact-origins", new String(callRoute("GET /v1/titles", ""), UTF_8));
    callRoute("POST /v1/viewer-verifications", "{'credential':'" + issueViewerCredential() + "'}");
    callRoute("PUT /v1/titles/film/split", "{'partition_count':2,'hour_count':1}");
    callRoutes(
        "GET /v1/titles",
        "GET /v1/titles/film",
        "GET /v1/catalogue/records",
        "GET /v1/titles/film/location?address=127.0.0.1&id=0",
        "GET /v1/titles/film/explanation?address=127.0.0.1&piece=0&reachability=open",
        "DELETE /v1/titles/other");
    callFollowerRoutes();
    for (int viewerId : List.of(0, 1)) {
      checker.sendRequest(
          single.settings.urls().getFirst().toString(),
          keyRing.deriveAccessKeys().issuePass(viewerId, 0, Instant.now().plusSeconds(600)),
          "GET /v1/catalogue/unavailable-ids",
          new byte[0],
          viewerId == 0 ? 200 : 403);
      checker.sendRequest(
          single.settings.urls().getFirst().toString(),
          keyRing.deriveAccessKeys().issuePass(viewerId, 0, Instant.now().plusSeconds(600)),
          "GET /v1/revocations/states?after_revision=0&after_title_id=-1",
          new byte[0],
          viewerId == 0 ? 200 : 403);
    }
    checker.sendRequest(
        single.settings.urls().getFirst().toString(),
        readCredential(),
        "GET /v1/titles/unknown",
        new byte[0],
        404);
  }

  private void callOriginRoutes() throws Exception {
    Manifest manifest = Manifest.fromHashes(10, 10, new byte[Manifest.HASH_BYTES]);
    byte[] compressed = new byte[manifest.compressEncoding().remaining()];
    manifest.compressEncoding().get(compressed);
    String path = MetadataFile.forManifest(manifest.getDigest()).getPath();
    checker.sendRequest(
        single.settings.urls().getFirst().toString(),
        readCredential(),
        "PUT " + path,
        compressed,
        200);
    callRoute(
        "POST /v1/catalogue/registrations",
        ("{'titles':[{'name':'remote','manifest_digest':'%s','byte_count':10,'piece_bytes':10,'piece_duration_ms':100}],"
             + "'origins':{'remote':{'urls':['http://localhost/film'],'allowed_hosts':[]}}}")
            .formatted(manifest.getDigest()));
    callRoutes("GET " + path, "GET /v1/titles/remote/location?address=127.0.0.1");
    callRoute("POST /v1/catalogue/polls", "{'follower_id':'silent','position':null,'cursor':null}");
    callRoute(
        "POST /v1/origin-faults",
        "{'reporter_id':'a','faults':[{'message':'it has changed','has_other_source':true}]}");
  }

  private void callPolicyRoutes() throws Exception {
    callRoute("PUT /v1/policy/server-price", "{'server_price':2.5}");
    JsonNode write =
        Json.MAPPER.readTree(callRoute("GET /v1/policy/writes?after=", "")).at("/writes/0");
    callRoute(
        "POST /v1/policy/writes",
        "[" + write.toString().replace("server_price", "traversal") + "]");
    callRoutes("GET /v1/policy/lost-writes", "POST /v1/policy/import", "POST /v1/policy/discard");
    callRoute("PUT /v1/policy/traversal", "{'traversal':'on'}");
    callRoute("PUT /v1/policy/copy-budget", "{'copy_budget_percent':0}");
    callRoute("PUT /v1/policy/peers", "{'is_enabled':true}");
    callRoute("PUT /v1/policy/rollout", "{'rollout_percent':100}");
    byte[] unconfirmed = callRoute("GET /v1/policy/unconfirmed", "");
    callRoute(
        "PUT /v1/policy/relayed", Json.MAPPER.readTree(unconfirmed).path("version").toString());
    for (String method : List.of("PUT", "DELETE")) {
      for (String lever :
          List.of(
              "excluded-sources/" + VIEWER_ID,
              "excluded-sources/5?force=true",
              "drained-groups/a:2",
              "withdrawn-titles/film",
              "server-only-titles/film",
              "server-only-isps/a")) {
        callRoutes(method + " /v1/policy/" + lever, "GET /v1/policy");
      }
    }
  }

  private void callRevocationRoutes() throws Exception {
    callRoutes("PUT /v1/revocations/subjects/alice", "GET /v1/revocations");
    callRoute(
        "POST /v1/revocations/polls", "{'version':'','is_stored':false,'missing_revocations':[]}");
    callRoute("POST /v1/revocations/lost-undos", "['1']");
    callRoutes("DELETE /v1/revocations/subjects/alice");
  }

  private void callClusterRoutes() throws Exception {
    callRoutes(
        "GET /health",
        "GET /ready",
        "GET /metrics",
        "GET /",
        "GET /status.js",
        "GET /status.css",
        "GET /v1/status",
        "GET /v1/servers",
        "GET /v1/trackers",
        "GET /v1/revision",
        "GET /v1/recovery/revision",
        "GET /v1/join-rates",
        "GET /v1/traffic",
        "GET /v1/reports/savings?by=isp&period_seconds=30&timeline=true",
        "GET /v1/reports/savings.csv?by=title&end=2020-01-01T00:00:00Z",
        "GET /v1/catalogue/changes?after=0",
        "PUT /v1/backup/confirmation",
        "GET /v1/directory");
    callRoute("POST /v1/join-rates", "{'service_id':1,'rates_by_shard_id':{'0':5}}");
    callRoute("POST /v1/catalogue/polls", "{'follower_id':'silent','position':null,'cursor':null}");
    callRoute("PUT /v1/nodes/1/state", "{'state':'active'}");
    callRoute("PUT /v1/shard-count", "{'shard_count':2}");
    callRoute(
        "POST /v1/catalogue/versions", "{'map_version':1,'routing_version':1,'signature':''}");
    callRoute("POST /v1/recovery", "{'lost_node_ids':[]}");
    byte[] backup = callRoute("GET /v1/backup", "");
    single.emptyDisk();
    checker.sendRequest(
        single.settings.urls().getFirst().toString(),
        readCredential(),
        "POST /v1/founding",
        backup,
        200);
  }

  private void callRoutes(String... requests) throws Exception {
    for (String request : requests) {
      callRoute(request, "");
    }
  }

  private void callFollowerRoutes() throws Exception {
    String poll = "{'follower_id':'silent','position':null,'cursor':null}";
    JsonNode record =
        Json.MAPPER.readTree(callRoute("POST /v1/catalogue/polls", poll)).at("/records/0");
    callRoute("POST /v1/catalogue/reservations", record.toString());
    callRoute(
        "POST /v1/catalogue/diverged-records",
        "{'follower_id':'silent','records':[%s]}"
            .formatted(record.toString().replace("film", "lost")));
    callRoutes("GET /v1/catalogue/divergence", "GET /v1/catalogue/report-state");
    callRoute("POST /v1/catalogue/import", "{'names':['film'],'follower_id':'silent'}");
    callRoute("POST /v1/catalogue/discard", "{}");
    await()
        .atMost(TIMEOUT)
        .until(() ->
            new String(callRoute("GET /v1/catalogue/unconfirmed?name=other", ""), UTF_8)
                .contains("silent"));
    callRoutes("DELETE /v1/catalogue/followers/silent");
  }

  private byte[] callRoute(String request, String body) throws Exception {
    return checker.sendRequest(
        single.settings.urls().getFirst().toString(),
        readCredential(),
        request,
        body.replace('\'', '"').getBytes(UTF_8),
        200);
  }

  private Reply sendExchange(Exchange exchange) throws Exception {
    AccessPass pass =
        keyRing
            .deriveAccessKeys()
            .createSigner()
            .signPass(VIEWER_ID, 0, Instant.now().getEpochSecond() + 600);
    return ExchangeJson.decodeReply(
        checker.sendRequest(
            exchangeUrl + "/passes/" + pass.toText(),
            issueViewerCredential(),
            "POST /v1/exchange",
            ExchangeJson.encodeExchange(exchange),
            200));
  }

  private static Stamp findStamp(Reply reply) {
    return reply.acknowledgement() != null
        ? reply.acknowledgement().stamp()
        : reply.refusal().stamp();
  }

  private String issueViewerCredential() {
    return keyRing
        .issueCredential(Role.VIEWER, VIEWER_ID, Instant.now().plusSeconds(600), null)
        .toText();
  }

  private String readCredential() throws IOException {
    return Files.readString(single.runner.credentialFile()).strip();
  }

  private static List<String> listNames(Enum<?>[] constants) {
    return Stream.of(constants).map(Enum::name).toList();
  }

  private static Usage createUsage(long leaseId) {
    return new Usage(
        List.of(new HeldLease(leaseId, 1)),
        List.of(new SourceFailure(VIEWER_ID + 1, FailureKind.SLOW)),
        1,
        0,
        0,
        List.of(new HeldLease(1, 1)),
        List.of(new ViewingReport(0, 0, 1, 1, 1, 1, 1, 1, 1, 1, true, 1, 1)));
  }
}
