package com.sowatch.lab.cluster;

import com.sowatch.lab.network.HostIdentity;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.PassSigner;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.SessionKeyDeriver;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.source.net.UdpSocket;
import io.netty.channel.ManualIoEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One UDP socket for all the hosts of a group. Tokens attest each host's simulated address. */
final class ClientSocket implements AutoCloseable {
  /** Receives authenticated messages. */
  interface MessageHandler {
    void onMessage(long peerId, InetSocketAddress tracker, TrackerMessage message);
  }

  /** Longer than the wait for the latest start time plus the longest scenario. */
  static final Duration TOKEN_VALIDITY = Duration.ofDays(4);

  private final ManualIoEventLoop loop =
      new ManualIoEventLoop(Thread.currentThread(), UdpSocket.createIoHandlerFactory());
  private final UdpSocket socket;
  private final ClientCodec codec = new ClientCodec();
  private final SessionKeyDeriver deriver;
  private final PassSigner passSigner;
  private final @Nullable ContentTag contentTag;
  private final CredentialCache credentials;
  private final int keyId;
  private final long expiryEpochSecond;
  private final Geography geography;

  /** By peer id, the addresses that a host has used apart from its first. */
  private final Long2ObjectHashMap<Set<Endpoint>> otherAddresses = new Long2ObjectHashMap<>();

  private final MessageHandler handler;
  private long discardedCount;
  private int readCount;

  /** Binds a socket that only the calling thread may use. */
  ClientSocket(
      InetAddress localAddress,
      TrackerFleet fleet,
      Geography geography,
      int groupCount,
      MessageHandler handler)
      throws IOException {
    this.geography = geography;
    this.handler = handler;
    contentTag = fleet.getContentTag();
    KeyRing keyRing = fleet.getKeyRing();
    deriver = keyRing.createDeriver();
    passSigner = keyRing.deriveAccessKeys().createSigner();
    keyId = keyRing.getActiveKeyId();
    expiryEpochSecond = Instant.now().plus(TOKEN_VALIDITY).getEpochSecond();
    credentials = new CredentialCache(groupCount, keyId, expiryEpochSecond);
    socket = UdpSocket.bind(loop, new InetSocketAddress(localAddress, 0), UdpSocket.Capacity.LARGE);
    socket.startReceiving(this::receiveDatagram);
  }

  /** Returns the datagram, in a buffer that the next call overwrites. */
  ByteBuffer sealExchange(HostIdentity sender, Exchange exchange) {
    Demand demand = exchange.demand();
    AccessPass pass = demand == null ? null : getPass(sender.peerId(), demand.titleId());
    return codec.sealExchange(
        createCredential(sender), pass, exchange, DepartureQueue.LENGTH_MULTIPLE);
  }

  /** Like {@link #sealExchange}. */
  ByteBuffer sealProbe(HostIdentity sender, Probe probe) {
    return codec.sealProbe(createCredential(sender), probe);
  }

  int getPort() {
    return socket.getLocalAddress().getPort();
  }

  /** Queues concatenated datagrams until {@link #poll}, and returns their number. */
  int writeBatch(ByteBuffer datagrams, int datagramBytes, InetSocketAddress tracker) {
    int count = datagrams.remaining() / datagramBytes;
    if (!socket.writeBatch(datagrams, datagramBytes, tracker)) {
      discardedCount += count;
    }
    return count;
  }

  /**
   * Sends the queued exchanges and handles the replies that have arrived, without blocking. Returns
   * whether it has read them all.
   */
  boolean poll() {
    socket.flush();
    readCount = 0;
    loop.runNow();
    return readCount < UdpSocket.Capacity.LARGE.getMaxReadCount();
  }

  /** Returns the datagrams that a full buffer dropped, or that failed authentication. */
  long getDiscardedCount() {
    return discardedCount + socket.getDropCount();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The loop below waits for the same condition.
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
  }

  private void receiveDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    readCount++;
    try {
      long peerId = ClientCodec.readRecipientId(datagram);
      handler.onMessage(peerId, sender, openMessage(peerId, datagram));
    } catch (RejectedException _) {
      discardedCount++;
    }
  }

  /** The key depends on the address that the exchange was sent from, which a reply omits. */
  private TrackerMessage openMessage(long peerId, ByteBuffer datagram) throws RejectedException {
    Set<Endpoint> addresses = otherAddresses.get(peerId);
    if (addresses == null) {
      SessionKey key = credentials.findKey(peerId);
      if (key != null) {
        return codec.openMessage(key, datagram);
      }
    } else {
      for (Endpoint address : addresses) {
        try {
          return codec.openMessage(deriver.deriveKey(createToken(peerId, address)), datagram);
        } catch (RejectedException _) {
          // It is for another of the host's addresses.
        }
      }
    }
    return codec.openMessage(
        deriver.deriveKey(createToken(peerId, geography.getEndpoint(peerId))), datagram);
  }

  private AccessPass getPass(long peerId, int titleId) {
    AccessPass pass = credentials.findPass(peerId, titleId);
    if (pass == null) {
      pass = passSigner.signPass(peerId, titleId, contentTag, expiryEpochSecond);
      credentials.putPass(pass);
    }
    return pass;
  }

  /** Only the key for a host's first address is cached. */
  private Credential createCredential(HostIdentity sender) {
    long peerId = sender.peerId();
    Token token = createToken(peerId, sender.address());
    if (!sender.address().hasSameAddress(geography.getEndpoint(peerId))) {
      otherAddresses.computeIfAbsent(peerId, _ -> new HashSet<>()).add(sender.address());
      return new Credential(token, deriveKey(token));
    }
    SessionKey key = credentials.findKey(peerId);
    if (key == null) {
      key = deriveKey(token);
      credentials.putKey(peerId, key);
    }
    return new Credential(token, key);
  }

  private SessionKey deriveKey(Token token) {
    try {
      return deriver.deriveKey(token);
    } catch (RejectedException e) {
      throw new IllegalStateException("the key ring lacks its active key " + keyId, e);
    }
  }

  private Token createToken(long peerId, Endpoint address) {
    Role role = PeerIds.isServer(peerId) ? Role.SERVER : Role.VIEWER;
    return new Token(keyId, role, peerId, expiryEpochSecond, address);
  }
}
