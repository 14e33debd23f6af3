package com.sowatch.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.TicketSigner;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.auth.Token;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The vectors in docs/protocol.md were computed from that page by a separate implementation. */
class TestVectorsTest {
  private static final Instant EXPIRY = Instant.ofEpochSecond(2_000_000_000);
  private static final long INCARNATION = 0x1122334455667788L;

  private final String page = Files.readString(Path.of("../docs/protocol.md"));
  private final Map<String, String> vectors =
      findCodeBlock("text")
          .replaceAll("\n +", "")
          .lines()
          .map(line -> line.split(" +"))
          .collect(Collectors.toMap(words -> words[0], words -> words[1]));
  private final KeyRing ring =
      KeyRing.parse(
          "format=sowatch-key-ring/1\nactive=1\nkey.1="
              + Base64.getUrlEncoder().encodeToString(getBytes("master_secret").array()));
  private final Credential credential = ring.issueCredential(Role.VIEWER, 1001, EXPIRY, null);

  TestVectorsTest() throws IOException {}

  @Test
  void credentialTicketAndPassMatch() {
    Ticket ticket = new Ticket(77, 1002, 7, INCARNATION, 39_000, 0, 0);

    assertThat(credential.toText()).isEqualTo(vectors.get("credential"));
    assertThat(Token.decode(getBytes("token"))).isEqualTo(credential.token());
    assertThat(getBytes("session_key").array())
        .startsWith(credential.sessionKey().getDatagramKey());
    assertThat(
            TicketText.formatTicket(new TicketSigner().signTicket(credential.sessionKey(), ticket)))
        .isEqualTo(vectors.get("ticket"));
    assertThat(ring.deriveAccessKeys().issuePass(1001, 7, EXPIRY))
        .isEqualTo(vectors.get("access_pass"));
    assertThat(ring.deriveAccessKeys().issuePass(1001, 7, "696992647e06" + "0".repeat(52), EXPIRY))
        .isEqualTo(vectors.get("content_pass"));
  }

  @Test
  void requestIsTheSealedJsonExample() throws RejectedException {
    Exchange exchange = ExchangeJson.decodeExchange(findCodeBlock("json").getBytes(UTF_8));
    byte[] plaintext = getBytes("request_plaintext").array();
    var format = new ExchangeFormat();

    assertThat(format.decodeExchange(new ArrayBuffer(plaintext))).isEqualTo(exchange);
    assertThat(format.getAccessPass()).isEqualTo(AccessPass.parse(vectors.get("access_pass")));
    var cipher = new DatagramCipher(new NonceSequence(0, 1));
    credential.token().encode(cipher.startHeader(Datagrams.TO_TRACKER));
    cipher.startPlaintext().putBytes(0, plaintext, 0, plaintext.length);
    assertThat(cipher.sealDatagram(credential.sessionKey(), plaintext.length, 0))
        .isEqualTo(getBytes("request"));
    assertThat(new TrackerCodec(ring).openExchange(getBytes("request"), 0).getExchange())
        .isEqualTo(exchange);
    assertThat(
            new ClientCodec(new NonceSequence(0, 1))
                .sealExchange(credential, AccessPass.parse(vectors.get("access_pass")), exchange))
        .isEqualTo(getBytes("request_v1"));
  }

  @Test
  void replyMatches() throws RejectedException {
    var acknowledgement =
        new Acknowledgement(
            new Stamp(9, 123_456, -2), false, 4_500, 1, 0, 1, List.of(), List.of(), 0);
    var assignment =
        new Assignment(
            2002,
            false,
            Endpoint.parse("192.0.2.1:8080"),
            300,
            new Ticket(78, 1001, 7, 6, 50_000, 1, 2));
    var reply =
        new Reply(
            3,
            INCARNATION,
            2,
            acknowledgement,
            new SourceList(4, 7, 10, List.of(assignment)),
            null,
            null);

    ByteBuffer sealed =
        new TrackerCodec(ring, new NonceSequence(0, 2))
            .sealReply(1001, credential.sessionKey(), reply);
    assertThat(sealed).isEqualTo(getBytes("reply_v1"));
    assertThat(new ClientCodec().openReply(credential.sessionKey(), sealed)).isEqualTo(reply);
    assertThat(new ClientCodec().openReply(credential.sessionKey(), getBytes("reply")))
        .isEqualTo(reply);
  }

  @Test
  void clientFormatGivesThePlaintextsOfTheCodec() throws RejectedException {
    Exchange exchange = ExchangeJson.decodeExchange(findCodeBlock("json").getBytes(UTF_8));
    AccessPass pass = AccessPass.parse(vectors.get("access_pass"));
    var cipher = new DatagramCipher(new NonceSequence(0, 1));
    var format = new ClientFormat();

    byte[] request = format.encodeExchange(exchange, pass, getBytes("token").remaining());
    credential.token().encode(cipher.startHeader(Datagrams.TO_TRACKER));
    cipher.startPlaintext().putBytes(0, request, 0, request.length);
    assertThat(cipher.sealDatagram(credential.sessionKey(), request.length, 0))
        .isEqualTo(getBytes("request_v1"));

    cipher.loadDatagram(getBytes("reply"), Datagrams.TO_CLIENT).getLong();
    var opened = cipher.openDatagram(credential.sessionKey());
    byte[] reply = new byte[opened.capacity()];
    opened.getBytes(0, reply, 0, reply.length);
    assertThat(format.decodeMessage(reply))
        .isEqualTo(new ClientCodec().openReply(credential.sessionKey(), getBytes("reply")));
  }

  @Test
  void shardsMatch() {
    var directory = new TrackerDirectory(1, Collections.nCopies(12, List.of()));

    assertThat(directory.findShard(7, 0) + "," + directory.findShard(7, 1))
        .isEqualTo(vectors.get("shards"));
  }

  private ByteBuffer getBytes(String name) {
    return ByteBuffer.wrap(HexFormat.of().parseHex(vectors.get(name)));
  }

  private String findCodeBlock(String language) {
    int start = page.indexOf('\n', page.indexOf("```" + language)) + 1;
    return page.substring(start, page.indexOf("```", start));
  }
}
