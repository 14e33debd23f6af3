package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.OutputOptions;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.tracker.admin.PolicyDelivery;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Brings a committed policy to the trackers that are cut off from the control group. */
final class PolicyRelay {
  private static final int UNCONFIRMED_STATUS = 3;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private PolicyRelay() {}

  /** Returns the exit status, which is 0 if every shard has the latest policy. */
  static int deliverPolicy(AdminClient client, OutputOptions output) {
    PolicyDelivery.Unconfirmed unconfirmed;
    try {
      unconfirmed =
          client.getJson(PolicyDelivery.UNCONFIRMED_PATH, PolicyDelivery.Unconfirmed.class);
    } catch (IOException e) {
      output.printWarning(
          "the policy is stored, but its confirmations are unknown: " + e.getMessage());
      // Trackers of earlier releases confirm nothing.
      return HttpError.NO_ROUTE.equals(e.getMessage()) ? 0 : UNCONFIRMED_STATUS;
    }
    byte[] body = Json.toBytes(unconfirmed.version());
    List<CompletableFuture<Boolean>> results =
        unconfirmed.adminUrls().stream()
            .map(url ->
                CompletableFuture.supplyAsync(
                    () -> relayPolicy(client, url, body, output), Thread::startVirtualThread))
            .toList();
    return results.stream().map(CompletableFuture::join).toList().contains(false)
        ? UNCONFIRMED_STATUS
        : 0;
  }

  private static boolean relayPolicy(
      AdminClient client, URI url, byte[] body, OutputOptions output) {
    try {
      client
          .sendRequest(
              url,
              PolicyDelivery.RELAY_PATH,
              request ->
                  request
                      .PUT(BodyPublishers.ofByteArray(body))
                      .header("Content-Type", "application/json")
                      .timeout(REQUEST_TIMEOUT))
          .body()
          .close();
      output.printWarning(
          url + " is cut off from the control group, and has this policy only until it restarts");
      return true;
    } catch (IOException e) {
      output.printWarning(
          "the policy is stored, but %s may lead a shard without it (%s). Stop or reconnect that tracker, or repeat the command from a host that reaches it"
              .formatted(url, ServiceRequests.describeFailure(e)));
      return false;
    }
  }
}
