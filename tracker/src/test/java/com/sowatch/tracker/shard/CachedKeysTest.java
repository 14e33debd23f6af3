package com.sowatch.tracker.shard;

import static com.sowatch.tracker.shard.DataPlaneCluster.waitUntil;
import static com.sowatch.tracker.shard.TestClient.TITLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.ClientCodec;
import java.io.IOException;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** In each test the leader has acknowledged the viewer, so it has cached its key and its pass. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CachedKeysTest {
  private static final long VIEWER_ID = 2;

  @TempDir private Path directory;
  private DataPlaneCluster cluster;
  @Parameter private boolean isOffloading;
  private DataPlane leader;
  private TestClient viewer;
  private AccessPass pass;

  @BeforeEach
  void acknowledgeViewer() throws IOException {
    cluster =
        new DataPlaneCluster(
            directory,
            10_000,
            isOffloading ? DataPlaneCluster.ALWAYS_OFFLOADING : ThreadPolicy.DEFAULT);
    viewer = new TestClient(cluster.issueCredential(Role.VIEWER, VIEWER_ID));
    pass = cluster.issuePass(VIEWER_ID, TITLE_ID);
    viewer.setAccessPass(pass);
    viewer.callLeader(cluster, Purpose.JOIN, null);
    leader = cluster.waitForLeader().dataPlane();
  }

  @AfterEach
  void closeCluster() {
    viewer.close();
    cluster.close();
  }

  @Test
  void removedKeyOpensNothing() {
    int keyId = cluster.keyRing.getActiveKeyId();
    KeyRing extended = cluster.keyRing.addKey();
    leader.setKeyRing(extended.activateKey(extended.getKeyIds().getLast()).removeKey(keyId));

    viewer.send(getLeaderEndpoint(), viewer.createExchange(Purpose.REFRESH, null));

    waitUntil("a rejection", () -> countRejections(RejectionCause.UNKNOWN_KEY) == 1);
  }

  @Test
  void cachedKeyOpensNoOtherToken() throws IOException {
    Token token = viewer.credential.token();
    int keyId = token.keyId();
    long expiry = token.expiryEpochSecond();
    List<Token> alteredTokens =
        List.of(
            new Token(keyId, Role.VIEWER, VIEWER_ID, expiry + 1, null),
            new Token(keyId, Role.SERVER, VIEWER_ID, expiry, null),
            new Token(keyId, Role.VIEWER, VIEWER_ID, expiry, null, false),
            new Token(keyId, Role.VIEWER, VIEWER_ID, expiry, getLeaderEndpoint()));

    try (DatagramChannel channel = DatagramChannel.open()) {
      for (Token altered : alteredTokens) {
        var credential = new Credential(altered, viewer.credential.sessionKey());
        channel.send(
            new ClientCodec()
                .sealExchange(credential, null, viewer.createExchange(Purpose.HEARTBEAT, null)),
            getLeaderEndpoint().toSocketAddress());
      }
    }

    waitUntil(
        "all rejections", () -> countRejections(RejectionCause.FORGED) == alteredTokens.size());
  }

  @Test
  void cachedPassAndTokenExpire() throws IOException {
    Instant expiry = Instant.now().plusSeconds(6);
    long passExpiry = expiry.getEpochSecond() - 2;
    viewer.close();
    viewer = new TestClient(cluster.keyRing.issueCredential(Role.VIEWER, 3, expiry, null));
    viewer.setAccessPass(
        cluster.keyRing.deriveAccessKeys().createSigner().signPass(3, TITLE_ID, passExpiry));
    assertThat(requestList().acknowledgement()).isNotNull();

    waitUntil("the pass's expiry", () -> Instant.now().getEpochSecond() >= passExpiry);
    assertThat(requestList().refusal().reason()).isEqualTo(RefusalReason.NOT_GRANTED);

    waitUntil("the token's expiry", () -> Instant.now().isAfter(expiry));
    viewer.send(getLeaderEndpoint(), viewer.createExchange(Purpose.HEARTBEAT, null));
    waitUntil("an expiry notice", () -> viewer.credentialRejectionCount.get() > 0);
  }

  @Test
  void cachedPassValidatesNoOther() {
    int keyId = pass.keyId();
    long expiry = pass.expiryEpochSecond();
    for (AccessPass altered :
        List.of(
            new AccessPass(keyId, VIEWER_ID, TITLE_ID, expiry + 1, pass.macHigh(), pass.macLow()),
            new AccessPass(keyId + 1, VIEWER_ID, TITLE_ID, expiry, pass.macHigh(), pass.macLow()),
            new AccessPass(keyId, VIEWER_ID, TITLE_ID, expiry, pass.macHigh() + 1, pass.macLow()),
            new AccessPass(keyId, VIEWER_ID, TITLE_ID, expiry, pass.macHigh(), pass.macLow() + 1),
            cluster.issuePass(VIEWER_ID, TITLE_ID + 1))) {
      viewer.setAccessPass(altered);

      assertThat(requestList().refusal().reason()).isEqualTo(RefusalReason.NOT_GRANTED);
    }
  }

  @Test
  void withdrawalOverridesCachedPass() {
    leader.setPolicy(ShardPolicy.DEFAULT.withWithdrawnTitleIds(Set.of(TITLE_ID)));

    assertThat(requestList().refusal().reason()).isEqualTo(RefusalReason.TITLE_WITHDRAWN);
  }

  private Reply requestList() {
    return viewer.callTracker(getLeaderEndpoint(), viewer.createExchange(Purpose.JOIN, null));
  }

  private Endpoint getLeaderEndpoint() {
    return cluster.waitForLeader().getEndpoint();
  }

  private long countRejections(RejectionCause cause) {
    return leader.getMetrics().getRejections().getCount(cause);
  }
}
