package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueStatus.UnconfirmedFollower;
import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationStatus;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** Revokes the subjects of login tokens. */
@Command(name = "subject", description = "Revoke a signed-in user, or list the revoked ones.")
public final class SubjectCommand {
  private static final String PATH = "/v1/revocations";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Command(name = "list", description = "Print the revoked subjects.")
  void listSubjects(@Mixin AdminOptions admin, @Mixin OutputOptions output) throws IOException {
    try (AdminClient client = admin.createClient()) {
      RevocationStatus status =
          client.getJsonOrStale(PATH, RevocationStatus.class, output::warnOfStaleResult);
      output.printResult(
          status,
          status.subjects().isEmpty()
              ? "No subject is revoked."
              : status.subjects().stream()
                  .map(each ->
                      status.restoredSubjects().contains(each) ? each + "\t(restored)" : each)
                  .collect(Collectors.joining("\n")));
    }
  }

  @Command(name = "revoke", description = "Stop all devices of a user within 60 s.")
  void revokeSubject(
      @Parameters(paramLabel = "SUBJECT", description = "The claim sub of the user's tokens.")
          String subject,
      @Option(
              names = "--wait",
              defaultValue = "10",
              paramLabel = "SECONDS",
              description =
                  "How long to wait until every server and account service has stored it."
                      + " Default: 10.")
          int waitSeconds,
      @Mixin PolicyCommand.LeverOptions options)
      throws IOException, InterruptedException {
    Revocation.checkSubject(subject);
    Arguments.checkRange("--wait", waitSeconds, 0, Integer.MAX_VALUE);
    try (AdminClient client = options.admin.createClient()) {
      RevocationStatus status =
          client.sendJson(
              options.isUndo ? "DELETE" : "PUT",
              PATH + "/subjects/" + AdminClient.encodeText(subject),
              Map.of(),
              RevocationStatus.class);
      if (options.isUndo) {
        options.output.printResult(status, describeSubject(status, subject) + ".");
      } else {
        reportRevocation(client, status, subject, Duration.ofSeconds(waitSeconds), options.output);
      }
    }
  }

  private static void reportRevocation(
      AdminClient client,
      RevocationStatus status,
      String subject,
      Duration timeout,
      OutputOptions output)
      throws InterruptedException {
    long startNs = System.nanoTime();
    boolean isStored = awaitStorage(client, status.sequence(), timeout);
    ObjectNode result = Json.MAPPER.valueToTree(status);
    result.put("is_stored", isStored);
    List<String> warnings = new ArrayList<>();
    if (!isStored) {
      warnings.add(
          "no server or account service has confirmed storing the revocation, so a restore from"
              + " an earlier backup could lose it");
    }
    try {
      List<UnconfirmedFollower> followers =
          UnconfirmedFollowers.awaitRevocation(
              client, status.sequence(), timeout.minusNanos(System.nanoTime() - startNs));
      result.set("unconfirmed_followers", Json.MAPPER.valueToTree(followers));
      followers.stream().map(UnconfirmedFollowers::describeFollower).forEach(warnings::add);
    } catch (IOException e) {
      warnings.add("the revocation's confirmations are unknown: " + e.getMessage());
    }
    output.printResult(
        result,
        describeSubject(status, subject)
            + (isStored ? "." : " on the trackers, and no other copy is confirmed."));
    warnings.forEach(output::printWarning);
  }

  private static String describeSubject(RevocationStatus status, String subject) {
    return "Subject \"%s\" is %srevoked"
        .formatted(subject, status.subjects().contains(subject) ? "" : "not ");
  }

  private static boolean awaitStorage(AdminClient client, long sequence, Duration timeout)
      throws InterruptedException {
    long startNs = System.nanoTime();
    try {
      while (client.getJson(PATH, RevocationStatus.class).storedSequence() < sequence) {
        if (System.nanoTime() - startNs >= timeout.toNanos()) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      return true;
    } catch (IOException _) {
      return false; // The revocation itself has committed.
    }
  }
}
