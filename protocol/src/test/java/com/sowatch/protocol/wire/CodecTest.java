package com.sowatch.protocol.wire;

import static com.sowatch.protocol.auth.Rejections.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.sbe.MessageHeaderEncoder;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final long NOW_SECOND = 1_900_000_000;
  private static final Instant EXPIRY = Instant.ofEpochSecond(NOW_SECOND + 1);
  private static final KeyRing RING = KeyRing.generate();
  private static final Credential VIEWER = RING.issueCredential(Role.VIEWER, -5, EXPIRY, null);
  private static final Credential ATTESTED_VIEWER =
      RING.issueCredential(Role.VIEWER, 6, EXPIRY, new Endpoint(1, 2, 0));

  private static final AccessPass PASS = new AccessPass(65_535, -5, 7, 0xffff_ffffL, -1, 2);

  private final ClientCodec client = new ClientCodec();
  private final TrackerCodec tracker = new TrackerCodec(RING);
  private final DatagramCipher rawCipher = new DatagramCipher(NonceSequence.startAtRandom());
  private final Exchange exchange = new MessageGenerator(1, true).generateExchange();
  private final Reply reply = new MessageGenerator(1, true).generateReply(false, 1);

  @Property(seed = "1")
  void exchangeSurvivesRoundTrip(@ForAll long seed, @ForAll boolean isAttested) throws Exception {
    Exchange original = new MessageGenerator(seed, false).generateExchange();
    Credential credential = isAttested ? ATTESTED_VIEWER : VIEWER;

    AccessPass pass = seed % 2 == 0 ? PASS : null;
    var opened = tracker.openExchange(client.sealExchange(credential, pass, original), NOW_SECOND);

    assertThat(opened.getExchange()).isEqualTo(original);
    assertThat(opened.getAccessPass()).isEqualTo(pass);
    assertThat(opened.getCredential()).isEqualTo(credential);
  }

  @Property(seed = "7")
  void paddedExchangeHasTheNextMultipleOrTheMaximumLength(
      @ForAll long seed, @ForAll boolean isLargest) throws Exception {
    Exchange original = new MessageGenerator(seed, isLargest).generateExchange();
    int length = client.sealExchange(ATTESTED_VIEWER, null, original).remaining();

    ByteBuffer datagram = client.sealExchange(ATTESTED_VIEWER, null, original, 512);

    assertThat(datagram.remaining())
        .isIn(512, 1_024, Datagrams.MAX_BYTES)
        .isBetween(length, length + 511);
    assertThat(tracker.openExchange(datagram, NOW_SECOND).getExchange()).isEqualTo(original);
  }

  @Property(seed = "2")
  void replySurvivesRoundTrip(@ForAll long seed, @ForAll boolean isAudit) throws Exception {
    Reply original =
        new MessageGenerator(seed, false).generateReply(isAudit, Limits.MAX_LIST_SIZE, true);

    ByteBuffer datagram = sealReply(original);

    assertThat(ClientCodec.readRecipientId(datagram)).isEqualTo(-5);
    assertThat(client.openReply(VIEWER.sessionKey(), datagram)).isEqualTo(original);
  }

  @Test
  void largestMessagesFitOneDatagram() {
    var generator = new MessageGenerator(3, true);
    List<Integer> lengths =
        List.of(
            client.sealExchange(ATTESTED_VIEWER, PASS, generator.generateExchange()).remaining(),
            sealReply(generator.generateReply(false, Limits.MAX_LIST_SIZE, true)).remaining(),
            sealReply(generator.generateReply(true, 0)).remaining());

    assertThat(lengths)
        .allSatisfy(length -> assertThat(length).isBetween(900, Datagrams.MAX_BYTES));
  }

  @Test
  void largestReplyIsAtMostThreeTimesTheSmallestRequest() {
    for (int slotCount = 0; slotCount <= Limits.MAX_LIST_SIZE; slotCount++) {
      for (Purpose purpose : List.of(Purpose.HEARTBEAT, Purpose.AUDIT)) {
        Exchange smallest = createExchange(purpose, slotCount);
        Reply largest =
            new MessageGenerator(4, true).generateReply(purpose == Purpose.AUDIT, slotCount);

        assertThat(sealReply(largest).remaining())
            .isLessThanOrEqualTo(3 * client.sealExchange(VIEWER, null, smallest).remaining());
      }
    }
  }

  @Test
  void largestReplyWithRelaysFitsAndKeepsThem() throws RejectedException {
    for (int size = 1; size <= Relay.MAX_LIST_SIZE; size++) {
      Reply plain = new MessageGenerator(4, true).generateReply(false, size, size % 2 == 0);
      List<Assignment> assignments = new ArrayList<>(plain.list().assignments());
      for (int i = Math.max(0, size - Relay.MAX_COUNT_PER_LIST); i < size; i++) {
        assignments.set(
            i, assignments.get(i).withRelay(new Relay(i, assignments.getFirst().ticket())));
      }
      var largest =
          new Reply(
              plain.shardId(),
              1,
              1,
              plain.acknowledgement(),
              new SourceList(1, 7, 0, assignments),
              plain.refusal(),
              plain.route(),
              0,
              plain.cacheAdvice(),
              true);
      Exchange smallest =
          createExchange(Purpose.HEARTBEAT, size).withCapabilities(Capabilities.RELAYED_PATHS);
      int requestLength = client.sealExchange(VIEWER, null, smallest).remaining();

      ByteBuffer datagram = sealReply(largest);

      assertThat(datagram.remaining())
          .isLessThanOrEqualTo(Math.min(Datagrams.MAX_BYTES, 3 * requestLength));
      assertThat(client.openMessage(VIEWER.sessionKey(), datagram)).isEqualTo(largest);
    }
  }

  @Property(seed = "5")
  void adviceIsAtMostThreeTimesTheSmallestOffer(
      @ForAll @IntRange(max = 8) int slotCount, @ForAll boolean hasList) {
    Exchange plain = createExchange(Purpose.HEARTBEAT, slotCount);
    var offer = new Offer(1, 0, 0, 0, 0, new HoldingsUpdate(0, 0, true, List.of()));
    var smallest =
        new Exchange(
            0, 1, 1, plain.purpose(), plain.echo(), 0, offer, plain.demand(), plain.usage(), 0);
    var generator = new MessageGenerator(4, true);
    Reply largest =
        hasList
            ? generator.generateReply(false, slotCount, true)
            : generator.generateReplyWithoutList(slotCount);

    assertThat(sealReply(largest).remaining())
        .isLessThanOrEqualTo(3 * client.sealExchange(VIEWER, null, smallest).remaining());
  }

  @Test
  void messagesOfALaterSchemaVersionAreAccepted() throws RejectedException {
    byte[] request = encodePlaintext(exchange);
    byte[] response = encodePlaintext(reply);
    for (byte[] plaintext : List.of(request, response)) {
      new MessageHeaderEncoder()
          .wrap(new ArrayBuffer(plaintext), 0)
          .version(MessageHeaderEncoder.SCHEMA_VERSION + 1);
    }

    assertThat(tracker.openExchange(sealPlaintext(request, true), NOW_SECOND).getExchange())
        .isEqualTo(exchange);
    assertThat(client.openReply(VIEWER.sessionKey(), sealPlaintext(response, false)))
        .isEqualTo(reply);
  }

  @Test
  void unpaddedRequestIsMalformed() {
    ByteBuffer datagram = sealPlaintext(encodePlaintext(createExchange(Purpose.JOIN, 8)), true);

    assertRejected(RejectionCause.MALFORMED, () -> tracker.openExchange(datagram, NOW_SECOND));
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsRejected() {
    assertTamperingIsRejected(
        client.sealExchange(ATTESTED_VIEWER, null, createExchange(Purpose.JOIN, 1)),
        datagram -> tracker.openExchange(datagram, NOW_SECOND));
    assertTamperingIsRejected(
        sealReply(reply), datagram -> client.openReply(VIEWER.sessionKey(), datagram));
  }

  @Test
  void reflectedDatagramIsRejectedEvenWithItsDirectionChanged() {
    ByteBuffer request = client.sealExchange(VIEWER, null, exchange);

    assertRejected(RejectionCause.MALFORMED, () -> client.openReply(VIEWER.sessionKey(), request));
    request.put(1, Datagrams.TO_CLIENT);
    assertRejected(RejectionCause.FORGED, () -> client.openReply(VIEWER.sessionKey(), request));
  }

  @Test
  void rejectionNamesItsCause() {
    Credential laterKey =
        RING.addKey().activateKey(2).issueCredential(Role.VIEWER, 1, EXPIRY, null);
    Map<Credential, RejectionCause> expectedCauses =
        Map.of(
            laterKey,
            RejectionCause.UNKNOWN_KEY,
            KeyRing.generate().issueCredential(Role.VIEWER, 1, EXPIRY, null),
            RejectionCause.FORGED,
            RING.issueCredential(Role.OPERATOR, 1, EXPIRY, null),
            RejectionCause.WRONG_ROLE,
            RING.issueCredential(Role.SERVER, 1, EXPIRY, null),
            RejectionCause.WRONG_ROLE);
    expectedCauses.forEach((credential, cause) ->
        assertRejected(
            cause,
            () ->
                tracker.openExchange(client.sealExchange(credential, null, exchange), NOW_SECOND)));
    ByteBuffer laterVersion = client.sealExchange(VIEWER, null, exchange).put(0, (byte) 3);
    assertRejected(
        RejectionCause.UNKNOWN_VERSION, () -> tracker.openExchange(laterVersion, NOW_SECOND));
  }

  @Test
  void onlyAnAuthenticExpiredRequestIsReportedAsExpired() {
    ByteBuffer request = client.sealExchange(VIEWER, null, createExchange(Purpose.HEARTBEAT, 0));
    assertRejected(RejectionCause.EXPIRED, () -> tracker.openExchange(request, NOW_SECOND + 1));

    ByteBuffer notice = tracker.sealExpiryNotice(request);

    assertThat(notice.remaining()).isLessThan(request.remaining());
    assertRejected(RejectionCause.EXPIRED, () -> client.openReply(VIEWER.sessionKey(), notice));
    request.put(40, (byte) ~request.get(40));
    assertRejected(RejectionCause.FORGED, () -> tracker.openExchange(request, NOW_SECOND + 1));
  }

  @Test
  void noncesAreUniqueAcrossCodecs() {
    Set<String> nonces = new HashSet<>();
    for (int restart = 0; restart < 100; restart++) {
      TrackerCodec leader = new TrackerCodec(RING);
      for (int i = 0; i < 20; i++) {
        byte[] datagram = leader.sealReply(-5, VIEWER.sessionKey(), reply).array();
        nonces.add(HexFormat.of().formatHex(datagram, 10, 22));
      }
    }
    assertThat(nonces).hasSize(2_000);
  }

  @Test
  void nonceCarriesIntoItsHighWord() {
    NonceSequence nonces = new NonceSequence(1, -1);
    ByteBuffer buffer = ByteBuffer.allocate(24);
    nonces.writeNext(buffer);
    nonces.writeNext(buffer);

    assertThat(HexFormat.of().formatHex(buffer.array()))
        .isEqualTo("00000001ffffffffffffffff" + "000000020000000000000000");
  }

  /** A token's bearer can seal any bytes, so the parsers see mutations behind a valid tag. */
  @Test
  void mutatedPlaintextIsDecodedOrRejected() {
    RandomGenerator random = new SplittableRandom(5);
    int rejectedCount = 0;
    int roundCount = 40_000;
    for (int round = 0; round < roundCount; round++) {
      var generator = new MessageGenerator(round, false);
      boolean isRequest = round % 2 == 0;
      byte[] plaintext =
          encodePlaintext(
              isRequest
                  ? generator.generateExchange()
                  : generator.generateReply(round % 3 == 0, 4, true));
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        plaintext[random.nextInt(plaintext.length)] =
            (byte) (random.nextInt() >> random.nextInt(32));
      }
      int length =
          random.nextInt(8) == 0 ? random.nextInt(plaintext.length + 99) : plaintext.length;
      ByteBuffer datagram = sealPlaintext(Arrays.copyOf(plaintext, length), isRequest);
      try {
        if (isRequest) {
          Exchange decoded = tracker.openExchange(datagram, NOW_SECOND).getExchange();
          assertThat(tracker.openExchange(client.sealExchange(VIEWER, null, decoded), NOW_SECOND))
              .returns(decoded, AuthorizedExchange::getExchange);
        } else {
          client.openReply(VIEWER.sessionKey(), datagram);
        }
      } catch (RejectedException e) {
        // A mutated template id can turn an exchange into a well-formed query of a server.
        if (!"only a server may query title states".equals(e.getMessage())) {
          assertThat(e.getRejectionCause()).isIn(RejectionCause.MALFORMED, RejectionCause.EXPIRED);
        }
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(roundCount / 10, 9 * roundCount / 10);
  }

  @Property(seed = "6")
  void randomBytesAreRejected(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    byte[] bytes = new byte[random.nextInt(2, 1_600)];
    random.nextBytes(bytes);
    ByteBuffer datagram = ByteBuffer.wrap(bytes).put(0, (byte) 1).put(1, (byte) random.nextInt(3));

    assertThatThrownBy(() -> tracker.openExchange(datagram, NOW_SECOND))
        .isInstanceOf(RejectedException.class);
    assertThatThrownBy(() -> client.openReply(VIEWER.sessionKey(), datagram))
        .isInstanceOf(RejectedException.class);
  }

  private interface Opener {
    void openDatagram(ByteBuffer datagram) throws RejectedException;
  }

  private static void assertTamperingIsRejected(ByteBuffer datagram, Opener opener) {
    byte[] original = Arrays.copyOf(datagram.array(), datagram.limit());
    for (int bit = 0; bit < 8 * original.length; bit++) {
      byte[] altered = original.clone();
      altered[bit / 8] ^= (byte) (1 << bit % 8);
      ByteBuffer truncated = ByteBuffer.wrap(original, 0, bit / 8);
      assertThatThrownBy(() -> opener.openDatagram(ByteBuffer.wrap(altered)))
          .isInstanceOf(RejectedException.class);
      assertThatThrownBy(() -> opener.openDatagram(truncated))
          .isInstanceOf(RejectedException.class);
    }
  }

  private ByteBuffer sealReply(Reply message) {
    return tracker.sealReply(VIEWER.token().peerId(), VIEWER.sessionKey(), message);
  }

  private static Exchange createExchange(Purpose purpose, int slotCount) {
    Demand demand = slotCount == 0 ? null : new Demand(0, 0, 1, slotCount, 0, false, false);
    return new Exchange(0, 1, 1, purpose, Stamp.NONE, 0, null, demand, Usage.NONE, 0);
  }

  private static byte[] encodePlaintext(Record message) {
    ArrayBuffer buffer = new ArrayBuffer(new byte[Datagrams.MAX_BYTES]);
    int length =
        message instanceof Exchange request
            ? new ExchangeFormat().encodeExchange(request, null, buffer)
            : new ReplyFormat().encodeReply((Reply) message, buffer);
    return Arrays.copyOf(buffer.byteArray(), length);
  }

  private ByteBuffer sealPlaintext(byte[] plaintext, boolean isRequest) {
    if (isRequest) {
      VIEWER.token().encode(rawCipher.startHeader(Datagrams.TO_TRACKER));
    } else {
      rawCipher.startHeader(Datagrams.TO_CLIENT).putLong(VIEWER.token().peerId());
    }
    rawCipher.startPlaintext().putBytes(0, plaintext, 0, plaintext.length);
    return rawCipher.sealDatagram(VIEWER.sessionKey(), plaintext.length, 0);
  }
}
