package com.sowatch.protocol.wire;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.SessionKeyDeriver;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.auth.TrailerSigner;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * What a web gateway appends to a client's sealed request. As a trailer, it leaves the client's
 * token where a tracker's queue reads it. A reply's trailer is only the connection id.
 *
 * @param origin the client's address. Its port follows from the peer id, so that a client's mapping
 *     outlasts its connections
 */
public record GatewayTrailer(long connectionId, Endpoint origin) {
  private static final int TOKEN_BYTES = 16;

  /** The connection id, the client's address, the gateway's token and the MAC. */
  public static final int BYTES = 3 * Long.BYTES + TOKEN_BYTES + TrailerSigner.MAC_BYTES;

  public static final int MAX_REQUEST_BYTES = Datagrams.MAX_BYTES - BYTES;

  /** Returns whether {@code datagram} claims to have a trailer. */
  public static boolean isPresent(ByteBuffer datagram) {
    return datagram.remaining() > BYTES + Datagrams.PEER_ID_OFFSET
        && datagram.get(datagram.position() + 1) == Datagrams.FROM_GATEWAY;
  }

  /** Throws {@link IllegalArgumentException} unless {@code token} can sign trailers. */
  public static void checkToken(Token token) {
    if (token.role() != Role.GATEWAY || token.attestedAddress() != null) {
      throw new IllegalArgumentException(
          "role is " + token.role() + "; expected GATEWAY, without an address");
    }
  }

  /** A gateway's side. Not thread-safe. */
  public static final class Writer {
    private final ByteBuffer output = ByteBuffer.allocate(Datagrams.MAX_BYTES);
    private final Token token;
    private final TrailerSigner signer;

    public Writer(Credential credential) {
      token = credential.token();
      checkToken(token);
      signer = new TrailerSigner(credential.sessionKey());
    }

    /** Consumes {@code request}, and returns a buffer that the next call overwrites. */
    public ByteBuffer appendTrailer(ByteBuffer request, long connectionId, Endpoint address)
        throws RejectedException {
      Datagrams.checkHeader(request, Datagrams.TO_TRACKER);
      if (request.remaining() > MAX_REQUEST_BYTES) {
        throw new RejectedException(
            RejectionCause.MALFORMED,
            "datagram length is "
                + request.remaining()
                + "; expected at most "
                + MAX_REQUEST_BYTES);
      }
      output.clear().put(request).put(1, Datagrams.FROM_GATEWAY);
      output.putLong(connectionId).putLong(address.addressHigh()).putLong(address.addressLow());
      token.encode(output);
      return output.put(signer.computeMac(output.slice(0, output.position()))).flip();
    }
  }

  /** A tracker's side. Not thread-safe. */
  public static final class Reader {
    private static final int MAX_SIGNER_COUNT = 1_024;

    private final SessionKeyDeriver deriver;

    /** Only of tokens that have proved their key. */
    private final Map<Token, TrailerSigner> signersByToken = new HashMap<>();

    public Reader(KeyRing keyRing) {
      deriver = keyRing.createDeriver();
    }

    /** Verifies a trailer that {@link #isPresent}, and restores the client's request in place. */
    public GatewayTrailer removeTrailer(ByteBuffer datagram, long nowEpochSecond)
        throws RejectedException {
      int requestEnd = datagram.limit() - BYTES;
      ByteBuffer fields = datagram.slice(requestEnd, BYTES);
      long connectionId = fields.getLong();
      var address = new Endpoint(fields.getLong(), fields.getLong(), 0);
      Token token;
      try {
        token = Token.decode(fields);
        checkToken(token);
      } catch (IllegalArgumentException e) {
        throw RejectedException.fromParseFailure(e);
      }
      byte[] mac = new byte[TrailerSigner.MAC_BYTES];
      fields.get(mac);
      verifyMac(token, datagram.slice(datagram.position(), datagram.remaining() - mac.length), mac);
      if (token.isExpired(nowEpochSecond)) {
        throw new RejectedException(
            RejectionCause.EXPIRED, "the web gateway's token expired at " + token.getExpiry());
      }
      datagram.limit(requestEnd).put(datagram.position() + 1, Datagrams.TO_TRACKER);
      int port = 1 + Math.floorMod(Hashing.mixBits(Datagrams.readClaimedPeerId(datagram)), 65_535);
      return new GatewayTrailer(connectionId, address.withPort(port));
    }

    private void verifyMac(Token token, ByteBuffer message, byte[] mac) throws RejectedException {
      TrailerSigner known = signersByToken.get(token);
      TrailerSigner signer = known == null ? new TrailerSigner(deriver.deriveKey(token)) : known;
      if (!signer.matchesMac(message, mac)) {
        throw new RejectedException(RejectionCause.FORGED, "the gateway trailer has a wrong MAC");
      }
      if (known == null) {
        if (signersByToken.size() == MAX_SIGNER_COUNT) {
          signersByToken.clear();
        }
        signersByToken.put(token, signer);
      }
    }
  }
}
