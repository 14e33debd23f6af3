package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.source.runtime.CloseStack;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class PassBindingTest {
  private final CloseStack resources = new CloseStack();
  private SingleTracker single;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void descriptorsPassIsBoundToItsContent(@TempDir Path directory) throws Exception {
    single = resources.push(new SingleTracker(directory, false));
    var roles = new SingleTrackerRoles(single);
    resources.push(roles.startServer());
    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("film"), "film"),
        "--content-directory=" + directory.resolve("content"));
    var account = new HttpAccountClient(resources.push(roles.startAccountService("")).getUri());
    Credential viewer = account.fetchCredential(null).credential();
    TitleDescriptor film =
        await()
            .atMost(Duration.ofSeconds(90))
            .ignoreExceptions()
            .until(() -> account.fetchDescriptor("film", viewer), Objects::nonNull);
    AccessKeys keys =
        SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse).deriveAccessKeys();
    String lostTitlesPass = keys.issuePass(1, 0, "ab".repeat(32), Instant.now().plusSeconds(600));

    assertThat(keys.verifyPass(film.accessPass(), 0, Instant.now()).contentTag())
        .isEqualTo(ContentTag.fromDigest(film.manifestDigest()));
    assertThat(ServerOperationTest.fetchPieceStatus(film.servers().getFirst(), film.accessPass()))
        .isEqualTo(200);
    assertThat(ServerOperationTest.fetchPieceStatus(film.servers().getFirst(), lostTitlesPass))
        .isEqualTo(403);
    assertThat(requestList(film, 101, film.manifestDigest()).acknowledgement()).isNotNull();
    assertThat(requestList(film, 102, "ab".repeat(32)).refusal().reason())
        .isEqualTo(RefusalReason.NOT_GRANTED);
  }

  /** Joins the title's shard with a pass for the content with {@code digest}. */
  private Reply requestList(TitleDescriptor title, long viewerId, String digest) throws Exception {
    KeyRing keyRing = SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse);
    Instant expiry = Instant.now().plusSeconds(600);
    Credential viewer = keyRing.issueCredential(Role.VIEWER, viewerId, expiry, null);
    String pass = keyRing.deriveAccessKeys().issuePass(viewerId, 0, digest, expiry);
    int shardId = title.trackers().findShard(0, 0);
    Endpoint tracker = title.trackers().getRoute(shardId).replicas().getFirst();
    var demand = new Demand(0, 0, 1, 1, 0, true, false);
    var join =
        new Exchange(shardId, 1, 1, Purpose.JOIN, Stamp.NONE, 1, null, demand, Usage.NONE, 0);
    var codec = new ClientCodec();
    try (DatagramChannel channel = DatagramChannel.open().connect(tracker.toSocketAddress())) {
      channel.write(codec.sealExchange(viewer, AccessPass.parse(pass), join));
      ByteBuffer reply = ByteBuffer.allocate(1_400);
      channel.read(reply);
      return codec.openReply(viewer.sessionKey(), reply.flip());
    }
  }
}
