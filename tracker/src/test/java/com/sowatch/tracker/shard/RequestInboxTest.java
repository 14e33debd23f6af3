package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.wire.AuthenticProbe;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestInboxTest {
  private static final int REQUEST_COUNT = 16;

  private final KeyRing keyRing = KeyRing.generate();
  private final DataPlaneMetrics metrics = new DataPlaneMetrics();
  private final RequestInbox inbox = new RequestInbox(() -> {}, metrics);

  @Test
  void boundsUnreleasedRequestsAndKeepsRoomForServers() {
    addRequests(Role.VIEWER, 3 * REQUEST_COUNT);
    List<OpenedRequest> viewerRequests = drainRequests();
    addRequests(Role.VIEWER, 1);
    addRequests(Role.SERVER, 3 * REQUEST_COUNT);
    List<OpenedRequest> serverRequests = drainRequests();

    assertThat(viewerRequests).hasSize(REQUEST_COUNT);
    assertThat(serverRequests).hasSize(REQUEST_COUNT).allMatch(OpenedRequest::claimsServerRole);
    assertThat(metrics.getDropCount(DropCause.SATURATED)).isEqualTo(4 * REQUEST_COUNT + 1);

    viewerRequests.forEach(inbox::releaseRequest);
    serverRequests.forEach(inbox::releaseRequest);
    addRequests(Role.VIEWER, REQUEST_COUNT);

    assertThat(drainRequests()).hasSize(REQUEST_COUNT);
  }

  /** An earlier time would make the thread's load meter count the pause before the read as busy. */
  @Test
  void requestIsReceivedWhenItIsDrained() {
    addRequests(Role.VIEWER, 1);

    assertThat(drainRequests().getFirst().getReceivedMs()).isEqualTo(123);
  }

  private void addRequests(Role role, int count) {
    Credential credential = keyRing.issueCredential(role, 1, Instant.now(), null);
    Endpoint endpoint = Endpoint.fromIpv4(1, 1);
    for (int i = 0; i < count; i++) {
      var request =
          new OpenedRequest(
              new AuthenticProbe(credential, new Probe(1, false)),
              credential.token(),
              0,
              keyRing,
              endpoint,
              new LocalEndpoint(null, endpoint),
              RequestInbox.MAX_BYTES / REQUEST_COUNT);
      inbox.addRequests(new ArrayList<>(List.of(request)));
    }
  }

  private List<OpenedRequest> drainRequests() {
    List<OpenedRequest> requests = new ArrayList<>();
    inbox.drainRequests(requests::add, 123);
    return requests;
  }
}
