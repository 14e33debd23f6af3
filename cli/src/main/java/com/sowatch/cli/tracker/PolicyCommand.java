package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueStatus.UnconfirmedFollower;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.admin.PolicyRoutes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The operator's levers on ranking. Each prints the resulting policy. */
@Command(
    name = "policy",
    description = "Roll peers out, drain servers, withdraw titles, set prices.")
public final class PolicyCommand {
  /** The options of a lever that can be undone. */
  static final class LeverOptions {
    @Option(names = "--undo", description = "Reverse an earlier call.")
    boolean isUndo;

    @Mixin final AdminOptions admin = new AdminOptions();
    @Mixin final OutputOptions output = new OutputOptions();
  }

  /** The title or the ISP that {@code peers} applies to. */
  static final class PeerScope {
    @Option(names = "--title", paramLabel = "NAME", description = "Only this title.")
    @Nullable String title;

    @Option(names = "--isp", paramLabel = "ISP", description = "Only this ISP of the network map.")
    String isp = "";

    String formatPath() {
      return title == null
          ? "/v1/policy/server-only-isps/" + AdminClient.encodeText(isp)
          : "/v1/policy/server-only-titles/" + AdminClient.encodeText(title);
    }
  }

  @Command(name = "show", description = "Print the current policy.")
  void showPolicy(@Mixin AdminOptions admin, @Mixin OutputOptions output) throws IOException {
    try (AdminClient client = admin.createClient()) {
      printPolicy(
          client.getJsonOrStale("/v1/policy", JsonNode.class, output::warnOfStaleResult), output);
    }
  }

  @Command(name = "diff", description = "List the writes that only followers have, as commands.")
  void listLostWrites(@Mixin AdminOptions admin, @Mixin OutputOptions output) throws IOException {
    LostWriteCommands.listWrites(admin, output);
  }

  @Command(name = "import", description = "Adopt the writes that `diff` lists as lost.")
  void importWrites(@Mixin AdminOptions admin, @Mixin OutputOptions output) throws IOException {
    LostWriteCommands.resolveWrites("import", admin, output);
  }

  @Command(name = "discard", description = "Drop all writes that `diff` lists.")
  void discardWrites(@Mixin AdminOptions admin, @Mixin OutputOptions output) throws IOException {
    LostWriteCommands.resolveWrites("discard", admin, output);
  }

  @Command(
      name = "drain-server",
      aliases = "block-peer",
      description = "Stop assigning a server or a peer. Its viewers move at their next exchange.")
  int excludeSource(
      @Parameters(paramLabel = "ID", description = "The id in its credential.") long sourceId,
      @Option(names = "--force", description = "Accept an id that no tracker knows at present.")
          boolean isForced,
      @Mixin LeverOptions options)
      throws IOException {
    return sendChange("excluded-sources/" + sourceId + (isForced ? "?force=true" : ""), options);
  }

  @Command(name = "drain-cluster", description = "Stop assigning the servers in one PID.")
  int drainGroup(
      @Parameters(paramLabel = "PID", description = "A PID of the network map.") String name,
      @Mixin LeverOptions options)
      throws IOException {
    return changeSet("drained-groups", name, options);
  }

  @Command(
      name = "withdraw-title",
      description = {
        "Refuse lists and descriptors for a title.",
        "Names the servers and account services that do not confirm it."
      })
  void withdrawTitle(
      @Parameters(paramLabel = "TITLE", description = "The title's name.") String name,
      @Option(
              names = "--wait",
              defaultValue = "10",
              paramLabel = "SECONDS",
              description = "How long to wait for their confirmations. Default: 10.")
          int waitSeconds,
      @Mixin LeverOptions options)
      throws IOException, InterruptedException {
    Arguments.checkRange("--wait", waitSeconds, 0, Integer.MAX_VALUE);
    try (AdminClient client = options.admin.createClient()) {
      String path = "/v1/policy/withdrawn-titles/" + AdminClient.encodeText(name);
      ObjectNode policy =
          client.sendJson(options.isUndo ? "DELETE" : "PUT", path, Map.of(), ObjectNode.class);
      if (options.isUndo) {
        printPolicy(policy, options.output);
        return;
      }
      List<UnconfirmedFollower> followers;
      try {
        followers =
            UnconfirmedFollowers.awaitConfirmations(client, name, Duration.ofSeconds(waitSeconds));
      } catch (IOException e) {
        printPolicy(policy, options.output);
        options.output.printWarning(
            "the title is withdrawn, but its confirmations are unknown: " + e.getMessage());
        return;
      }
      String text = ConfigLoader.formatYaml(policy);
      options.output.printResult(
          policy.set("unconfirmed_followers", Json.MAPPER.valueToTree(followers)), text);
      followers.stream()
          .map(UnconfirmedFollowers::describeFollower)
          .forEach(options.output::printWarning);
    }
  }

  @Command(
      name = "peers",
      description = "Turn peer traffic on or off: all of it, or that of one title or ISP.")
  int switchPeers(
      @Parameters(paramLabel = "on|off") String state,
      @ArgGroup @Nullable PeerScope scope,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    if (!List.of("on", "off").contains(state)) {
      throw new IllegalArgumentException("the state is \"" + state + "\"; expected on or off");
    }
    boolean isEnabled = state.equals("on");
    return scope == null
        ? writePolicy("PUT", "/v1/policy/peers", Map.of("is_enabled", isEnabled), admin, output)
        : writePolicy(isEnabled ? "DELETE" : "PUT", scope.formatPath(), Map.of(), admin, output);
  }

  @Command(name = "rollout", description = "Enable peers for a stable share of the viewers.")
  int setRollout(
      @Parameters(paramLabel = "PERCENT", description = "0 to 100. The others use no peer.")
          int percent,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    var request = new PolicyRoutes.RolloutRequest(percent);
    return writePolicy("PUT", "/v1/policy/rollout", request, admin, output);
  }

  @Command(name = "disable-peers", description = "The same as `peers off --isp ISP`.")
  int disablePeers(
      @Parameters(paramLabel = "ISP", description = "An ISP of the network map.") String name,
      @Mixin LeverOptions options)
      throws IOException {
    return changeSet("server-only-isps", name, options);
  }

  @Command(name = "server-price", description = "Set what a server costs beyond its map cost.")
  int setServerPrice(
      @Parameters(
              paramLabel = "PRICE",
              description = "0 to 1000 times the median cost between ISPs.")
          double price,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    var request = new PolicyRoutes.PriceRequest(price);
    return writePolicy("PUT", "/v1/policy/server-price", request, admin, output);
  }

  @Command(name = "copy-budget", description = "Let peers copy rare pieces inside their ISPs.")
  int setCopyBudget(
      @Parameters(
              paramLabel = "PERCENT",
              description = "Of the bytes that viewers fetch; 0 is off.")
          int percent,
      @Mixin LeverOptions options)
      throws IOException {
    int value = selectValue("PERCENT", percent, 0, options);
    return putSetting("copy-budget", Map.of("copy_budget_percent", value), options);
  }

  @Command(name = "traversal", description = "Set how peers behind NAT are treated.")
  int setTraversal(
      @Parameters(
              paramLabel = "MODE",
              description = "on; off, for open peers only; or blind, to rank without reachability.")
          String mode,
      @Mixin LeverOptions options)
      throws IOException {
    return putSetting(
        "traversal", Map.of("traversal", selectValue("MODE", mode, "on", options)), options);
  }

  /** Trackers keep no earlier value of a setting, so an undo restores its default. */
  private static <T> T selectValue(String label, T value, T defaultValue, LeverOptions options) {
    if (options.isUndo && value.equals(defaultValue)) {
      throw new IllegalArgumentException(
          "%s is the default, %s, which --undo restores; set another value without --undo"
              .formatted(label, defaultValue));
    }
    return options.isUndo ? defaultValue : value;
  }

  private static int putSetting(String name, Object body, LeverOptions options) throws IOException {
    return writePolicy("PUT", "/v1/policy/" + name, body, options.admin, options.output);
  }

  private static int changeSet(String setName, String element, LeverOptions options)
      throws IOException {
    return sendChange(setName + "/" + AdminClient.encodeText(element), options);
  }

  private static int sendChange(String route, LeverOptions options) throws IOException {
    String method = options.isUndo ? "DELETE" : "PUT";
    return writePolicy(method, "/v1/policy/" + route, Map.of(), options.admin, options.output);
  }

  /** Returns the exit status. */
  private static int writePolicy(
      String method, String path, Object body, AdminOptions admin, OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      printPolicy(client.sendJson(method, path, body, JsonNode.class), output);
      return PolicyRelay.deliverPolicy(client, output);
    }
  }

  private static void printPolicy(JsonNode policy, OutputOptions output) {
    output.printResult(policy, ConfigLoader.formatYaml(policy));
  }
}
