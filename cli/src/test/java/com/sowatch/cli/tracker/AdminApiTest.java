package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static com.sowatch.cli.CommandRunner.tryLocal;
import static com.sowatch.cli.tracker.ControlFailureTest.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.cli.CommandRunner;
import com.sowatch.http.Access;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The admin API over TLS, through the commands. */
@Timeout(120)
class AdminApiTest {
  @TempDir static Path directory;
  private static SingleTracker single;

  @BeforeAll
  @Timeout(120)
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, true);
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @Test
  void openApiFileListsExactlyTheRoutesAndTheirAccess() {
    Map<String, Access> documented = new TreeMap<>();
    for (var path :
        new YAMLMapper().readTree(Path.of("../docs/openapi.yaml")).get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        // A path with its own servers belongs to another listener.
        if (operation.getValue().has("responses") && !path.getValue().has("servers")) {
          documented.put(
              operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(),
              Access.valueOf(
                  operation
                      .getValue()
                      .path("x-access")
                      .asString("operator")
                      .toUpperCase(Locale.ROOT)));
        }
      }
    }
    assertThat(documented).containsExactlyInAnyOrderEntriesOf(single.tracker.listAdminRoutes());
  }

  @Test
  void everyProtectedRouteRefusesForgedExpiredAndWrongRoleCredentials() throws IOException {
    KeyRing keys = SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse);
    Instant future = Instant.now().plusSeconds(600);
    assertRefused(
        KeyRing.generate().issueCredential(Role.OPERATOR, 0, future, null),
        401,
        Access.SERVICE,
        Access.ACCOUNT,
        Access.SERVER,
        Access.OPERATOR);
    assertRefused(
        keys.issueCredential(Role.OPERATOR, 0, Instant.now(), null),
        401,
        Access.SERVICE,
        Access.ACCOUNT,
        Access.SERVER,
        Access.OPERATOR);
    assertRefused(
        keys.issueCredential(Role.VIEWER, 1, future, null),
        403,
        Access.SERVICE,
        Access.ACCOUNT,
        Access.SERVER,
        Access.OPERATOR);
    assertRefused(
        keys.issueCredential(Role.ACCOUNT, 0, future, null), 403, Access.SERVER, Access.OPERATOR);
    assertRefused(
        keys.issueCredential(Role.GATEWAY, 0, future, null),
        403,
        Access.ACCOUNT,
        Access.SERVER,
        Access.OPERATOR);
    assertRefused(keys.issueCredential(Role.SERVER, 1, future, null), 403, Access.OPERATOR);
  }

  @Test
  void lostWithdrawalIsNotReportedAsUndone() throws IOException {
    KeyRing keys = SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse);
    String pass = keys.deriveAccessKeys().issuePass(0, 0, Instant.now().plusSeconds(600));
    var lost =
        new TitleRecord(
            createRegistration("lost").createEntry(9_999), TitleRecord.State.WITHDRAWN, 0, 1);

    assertThat(single.client.fetchUnavailableIds(pass, List.of(lost))).contains(9_999);
  }

  @Test
  void registrationIsIdempotentAndKeepsTheFirstContent() throws IOException {
    CatalogueEntry entry = single.client.registerTitle(createRegistration("../a b/é"));

    assertThat(single.client.registerTitle(createRegistration("../a b/é"))).isEqualTo(entry);
    var other = new TitleRegistration("../a b/é", "1".repeat(64), 5_000, 1_000, 2_000);
    assertThatThrownBy(() -> single.client.registerTitle(other))
        .hasMessageContaining("other content");
    assertThat(single.client.getTitle("../a b/é")).isEqualTo(entry);
    assertThat(single.runner.runCommand("title", "list")).contains("../a b/é");
  }

  @Test
  void malformedBodiesGet400() {
    for (String body :
        List.of("", "null", "{", "[]", "{}", "{\"server_price\": -1}", "{\"x\": 1}")) {
      for (String route :
          List.of(
              "POST /v1/titles",
              "POST /v1/catalogue/registrations",
              "POST /v1/viewer-verifications",
              "PUT /v1/policy/server-price",
              "PUT /v1/policy/traversal",
              "PUT /v1/policy/copy-budget",
              "PUT /v1/nodes/1/state",
              "POST /v1/recovery")) {
        assertStatus(single.client, route, body, 400);
      }
    }
  }

  @Test
  void leversChangeThePolicyAndCanBeUndone() throws IOException {
    single.client.registerTitle(createRegistration("film"));
    CommandRunner runner = single.runner;
    String original = runner.runCommand("policy", "show");

    runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    assertStatus(single.client, "GET /v1/titles/film/location?address=10.0.0.1", "", 410);
    assertThat(runner.runCommand("policy", "block-peer", 7, "--force")).contains("- \"7\"");
    assertThat(runner.runCommand("policy", "server-price", 3.5)).contains("3.5");
    assertThat(runner.tryCommand("policy", "disable-peers", "typo").errors())
        .isEqualTo("sowatch: map version 0 has no ISP named \"typo\"\n");

    runner.runCommand("policy", "withdraw-title", "film", "--undo");
    runner.runCommand("policy", "drain-server", 7, "--undo");
    assertThat(runner.runCommand("policy", "traversal", "blind")).contains("blind");
    runner.runCommand("policy", "traversal", "on");
    assertThat(runner.tryCommand("explain", "film", "10.0.0.1", "--reachability=cone").errors())
        .contains("expected one of [unknown, open,");
    assertThat(runner.runCommand("policy", "server-price", 2)).isEqualTo(original);
    assertThat(runner.runCommand("explain", "film", "10.0.0.1")).contains("No live source");
  }

  @Test
  void undoRestoresTheDefaultTraversalAndCopyBudget() {
    CommandRunner runner = single.runner;
    String original = runner.runCommand("policy", "show");
    runner.runCommand("policy", "traversal", "off");
    runner.runCommand("policy", "copy-budget", 25);

    assertThat(runner.runCommand("policy", "traversal", "off", "--undo")).isNotEqualTo(original);
    assertThat(runner.runCommand("policy", "copy-budget", 25, "--undo")).isEqualTo(original);
    assertThat(runner.tryCommand("policy", "traversal", "on", "--undo").errors())
        .contains("MODE is the default");
  }

  @Test
  void keyRingIsNeverOverwritten() throws IOException {
    String keys = Files.readString(single.getKeyFile());
    Path file = single.getKeyFile();

    assertThat(tryLocal("keys", "generate", "--key-file", file).errors())
        .contains("already exists");
    assertThat(tryLocal("token", "operator", "--key-file", file, "--output", file).status())
        .isOne();
    assertThat(tryLocal("keys", "remove", 1, "--key-file", file).errors()).contains("is active");
    assertThat(file).hasContent(keys);
  }

  @Test
  void commonMistakesNameTheirCause(@TempDir Path workDirectory) {
    assertThat(tryLocal("tracker", "-c", workDirectory).errors())
        .contains(workDirectory + ": is a directory");
    assertThat(tryLocal("keys", "list", "--key-file", workDirectory).errors())
        .contains(workDirectory + ": expected a file");
    assertThat(tryLocal("keys", "generate", "--key-file", workDirectory.resolve("a/b")).errors())
        .isEqualTo("sowatch: " + workDirectory.resolve("a") + ": no such file\n");
    assertThat(tryLocal("status", "--trackers", "127.0.0.1:7402").errors())
        .contains("must start with https://");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "watch|a|--account|127.0.0.1:1/s3cret",
        "watch|a|--account|http://127.0.0.1:1/a s3cret",
        "watch|a|--account|http://127.0.0.1:99999/s3cret",
        "watch|a|--account|http://a_b/s3cret",
        "watch|a|http://user:s3cret@127.0.0.1:1/s3cret?s3cret",
        "status|--trackers|http://a_b/s3cret"
      })
  void errorsDoNotQuoteTheSecretsOfAUrl(String arguments) {
    assertThat(tryLocal((Object[]) arguments.split("\\|")).errors())
        .contains("sowatch: ")
        .doesNotContain("s3cret");
  }

  @Test
  void keyRingSavedOnWindowsIsAccepted(@TempDir Path workDirectory) throws IOException {
    String text = "\uFEFF" + Files.readString(single.getKeyFile()).replace("\n", "\r\n");
    Path file = Files.writeString(workDirectory.resolve("keys"), text);

    assertThat(runLocal("keys", "list", "--key-file", file)).contains("key 1 is active");
  }

  @Test
  void mapPushAndRevertPrintJson(@TempDir Path workDirectory) throws Exception {
    Path maps = Path.of("src/main/resources/com/sowatch/cli/demo");
    try (var tracker = new SingleTracker(workDirectory, false)) {
      String pushed =
          tracker.runner.runCommand(
              "map",
              "push",
              maps.resolve("network-map.json"),
              maps.resolve("cost-map.json"),
              "--json");

      assertThat(Json.MAPPER.readTree(pushed).get("version").asLong()).isOne();
      String reverted = tracker.runner.runCommand("map", "revert", 1, "--json");
      assertThat(Json.MAPPER.readTree(reverted).get("version").asLong()).isPositive();
    }
  }

  @Test
  void exampleConfigurationsAreValid() {
    for (String role : List.of("tracker", "server", "account")) {
      assertThat(runLocal(role, "-c", "../deploy/config/" + role + ".yaml", "--print-config"))
          .contains("/etc/sowatch/");
    }
  }

  private static void assertRefused(Credential credential, int status, Access... accesses)
      throws IOException {
    try (AdminClient client = single.createClient(credential.toText())) {
      single
          .tracker
          .listAdminRoutes()
          .forEach((route, access) -> {
            if (List.of(accesses).contains(access)) {
              assertStatus(client, route.replaceAll("[{}]", ""), "", status);
            }
          });
    }
  }

  private static void assertStatus(
      AdminClient client, String route, String body, int expectedStatus) {
    String[] parts = route.split(" ");
    Consumer<HttpRequest.Builder> headers =
        assertDoesNotThrow(() -> single.client.fetchGuardHeaders("/v1/revision"));
    assertThatThrownBy(
            () ->
                client.sendRequest(
                    parts[1],
                    headers.andThen(
                        request -> request.method(parts[0], BodyPublishers.ofString(body)))),
            "%s %s",
            route,
            body)
        .isInstanceOfSatisfying(
            HttpError.class,
            error ->
                assertThat(error.getStatus())
                    .as("%s %s: %s", route, body, error)
                    .isEqualTo(expectedStatus));
  }
}
