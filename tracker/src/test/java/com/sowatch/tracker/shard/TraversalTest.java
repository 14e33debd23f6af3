package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.protocol.wire.Datagrams;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes and notices on real sockets, where the endpoint that a datagram leaves from matters. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TraversalTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Received(TrackerMessage message, Endpoint origin) {}

  private final List<DatagramChannel> channels = new ArrayList<>();
  private DataPlaneCluster cluster;
  @Parameter private boolean isOffloading;

  /** A viewer that keeps the origin of each datagram. */
  private final class RawClient {
    final ClientCodec codec = new ClientCodec();
    final Credential credential;
    final List<Received> received = new ArrayList<>();
    DatagramChannel channel;
    Stamp stamp = Stamp.NONE;
    long cookie;
    long sequence;

    RawClient(long peerId) throws IOException {
      credential = cluster.issueCredential(Role.VIEWER, peerId);
      changePort();
    }

    void changePort() throws IOException {
      channel = DatagramChannel.open().bind(DataPlaneCluster.ANY_LOOPBACK_PORT);
      channel.configureBlocking(false);
      channels.add(channel);
    }

    Endpoint getEndpoint() throws IOException {
      return Endpoint.fromSocketAddress((InetSocketAddress) channel.getLocalAddress());
    }

    Received awaitMessage(Predicate<TrackerMessage> condition) {
      return await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(10))
          .until(() -> findMessage(condition), message -> message != null);
    }

    @Nullable Received findMessage(Predicate<TrackerMessage> condition)
        throws IOException, RejectedException {
      ByteBuffer buffer = ByteBuffer.allocate(Datagrams.MAX_BYTES);
      for (var origin = channel.receive(buffer);
          origin != null;
          origin = channel.receive(buffer.clear())) {
        received.add(
            new Received(
                codec.openMessage(credential.sessionKey(), buffer.flip()),
                Endpoint.fromSocketAddress((InetSocketAddress) origin)));
      }
      return received.stream()
          .filter(each -> condition.test(each.message()))
          .findFirst()
          .orElse(null);
    }

    /** Sends exchanges until the leader has seen both of its cookies, and has refused nothing. */
    void callLeader(Purpose purpose, @Nullable Offer offer) {
      await().atMost(TIMEOUT).pollInSameThread().until(() -> tryCallLeader(purpose, offer));
    }

    private boolean tryCallLeader(Purpose purpose, @Nullable Offer offer)
        throws IOException, RejectedException {
      Received answer =
          findMessage(message -> message instanceof Reply reply && reply.sequence() == sequence);
      Reply reply = answer == null ? null : (Reply) answer.message();
      Acknowledgement acknowledgement = reply == null ? null : reply.acknowledgement();
      received.remove(answer);
      if (acknowledgement != null) {
        stamp = acknowledgement.stamp();
        cookie = acknowledgement.mapping() == null ? cookie : acknowledgement.mapping().cookie();
        if (acknowledgement.isEchoFresh()
            && acknowledgement.mapping() == null
            && reply.refusal() == null) {
          return true;
        }
      }
      var exchange =
          new Exchange(
              0,
              1,
              ++sequence,
              purpose,
              stamp,
              1,
              offer,
              purpose.isListRequest() ? TestClient.DEMAND : null,
              Usage.NONE,
              0,
              false,
              new Connectivity(Reachability.INDEPENDENT_MAPPING, cookie, false, null, null));
      var pass = cluster.issuePass(credential.token().peerId(), TestClient.TITLE_ID);
      channel.send(
          codec.sealExchange(credential, pass, exchange),
          cluster.waitForLeader().getEndpoint().toSocketAddress());
      return false;
    }
  }

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new DataPlaneCluster(
            directory,
            10_000,
            isOffloading ? DataPlaneCluster.ALWAYS_OFFLOADING : ThreadPolicy.DEFAULT);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    for (DatagramChannel channel : channels) {
      channel.close();
    }
  }

  @Test
  void followerReflectsFromThreeDistinctPorts() throws Exception {
    RawClient client = new RawClient(1);
    Endpoint follower = cluster.getFollowers().getFirst().getEndpoint();

    client.channel.send(
        client.codec.sealProbe(client.credential, new Probe(5, true)), follower.toSocketAddress());
    Received solicited = client.awaitMessage(message -> !((Reflection) message).isUnsolicited());
    Received unsolicited = client.awaitMessage(message -> ((Reflection) message).isUnsolicited());
    Endpoint alternate = follower.withPort(((Reflection) solicited.message()).alternatePort());
    client.channel.send(
        client.codec.sealProbe(client.credential, new Probe(6, false)),
        alternate.toSocketAddress());
    Received second = client.awaitMessage(message -> ((Reflection) message).probeId() == 6);

    assertThat(solicited.origin()).isEqualTo(follower);
    assertThat(second.origin()).isEqualTo(alternate);
    assertThat(List.of(follower, alternate, unsolicited.origin())).doesNotHaveDuplicates();
    assertThat(client.received)
        .hasSize(3)
        .extracting(each -> ((Reflection) each.message()).observed())
        .containsOnly(client.getEndpoint());
  }

  @Test
  void noticeFollowsTheSourcesMappingAndItsLeader() throws Exception {
    RawClient source = new RawClient(1);
    RawClient viewer = new RawClient(2);
    source.callLeader(Purpose.HEARTBEAT, TestClient.OFFER);
    source.changePort();
    assertNoticeArrives(source, viewer);

    cluster.stopNode(cluster.waitForLeader());
    assertNoticeArrives(source, viewer);
  }

  private void assertNoticeArrives(RawClient source, RawClient viewer) throws Exception {
    source.callLeader(Purpose.HEARTBEAT, TestClient.OFFER);
    source.received.clear();
    viewer.callLeader(Purpose.REPAIR, null);

    Received notice = source.awaitMessage(RendezvousNotice.class::isInstance);

    assertThat(notice.origin()).isEqualTo(cluster.waitForLeader().getEndpoint());
    assertThat(((RendezvousNotice) notice.message()).endpoint()).isEqualTo(viewer.getEndpoint());
  }
}
