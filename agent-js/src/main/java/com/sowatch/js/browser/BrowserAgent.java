package com.sowatch.js.browser;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.PieceLog;
import com.sowatch.client.logic.SharingMode;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.js.PortableRandom;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.source.UploadGate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSExport;

/**
 * The {@link ViewerAgent} of one title, as the page calls it. Call {@link #poll} after every other
 * method, and after the delay that the last poll returned.
 */
public final class BrowserAgent {
  private static final int MAX_POLL_DELAY_MS = 60_000;

  private final Host host;
  private final Title title;
  private final PieceInventory inventory = new PieceInventory(Integer.MAX_VALUE);
  private final PieceLog pieceLog = new PieceLog();
  private final HostEnvironment environment;
  private final HostMemory memory;
  private final ViewerAgent agent;
  private final BlockedReaders readers;
  private final UploadGate gate;
  private int slotCount;

  private BrowserAgent(Host host, Host.Setup setup, Host.Descriptor descriptor) {
    this.host = host;
    title =
        new Title(
            setup.getTitleId(),
            (long) setup.getByteCount(),
            setup.getPieceBytes(),
            setup.getPieceDurationMs());
    int[] seed = setup.getSeed();
    long incarnation = ((long) seed[0] << Integer.SIZE) | Integer.toUnsignedLong(seed[1]);
    // Nothing listens there, but a shard counts the leases of each endpoint together.
    int port = 1 + Math.floorMod(AccessPass.parse(descriptor.getAccessPass()).viewerId(), 65_535);
    environment = new HostEnvironment(host, descriptor, this::findLeader);
    memory = new HostMemory(host.getMemory(), inventory);
    gate = new UploadGate(incarnation, 0);
    agent =
        ViewerAgent.createWithoutCopier(
            new ViewerSettings(port, 0, ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND, true),
            new ViewerAgent.Start(
                incarnation, setup.isRestart(), Long.parseLong(setup.getMapVersion())),
            parseDirectory(descriptor),
            inventory,
            environment,
            new PortableRandom(incarnation),
            readClockMs());
    readers = new BlockedReaders(agent, title, inventory, memory);
    agent.setPieceLog(pieceLog);
    agent.setBrowserReachability(Reachability.WEBRTC);
    inventory.setPieceSizes(title.id(), title.pieceBytes(), title.byteCount());
    inventory.setMaxSize((long) setup.getCacheBytes(), title.pieceBytes());
    applyDescriptor(descriptor);
    agent.followReaders(title, parseTracks(setup.getTracks()), memory, readClockMs());
  }

  @JSExport
  public static BrowserAgent createAgent(Host host, Host.Setup setup, Host.Descriptor descriptor) {
    return new BrowserAgent(host, setup, descriptor);
  }

  /** Does what is due, and returns the longest time until the next poll. */
  @JSExport
  public int poll() {
    long nowMs = readClockMs();
    long nextMs = agent.poll(nowMs);
    if (readers.renewWaits(nowMs)) {
      nextMs = agent.poll(nowMs);
    }
    nextMs = Math.min(nextMs, readers.findNextDueMs(nowMs));
    nextMs = Math.min(nextMs, environment.signals.poll(nowMs));
    return (int) (Math.max(nowMs, Math.min(nextMs, nowMs + MAX_POLL_DELAY_MS)) - nowMs);
  }

  @JSExport
  public void applyDescriptor(Host.Descriptor descriptor) {
    environment.applyDescriptor(descriptor);
    String[] ids = descriptor.getServerIds();
    String[] endpoints = descriptor.getServerEndpoints();
    List<ServerAddress> servers = new ArrayList<>();
    for (int i = 0; i < ids.length; i++) {
      servers.add(new ServerAddress(Long.parseLong(ids[i]), Endpoints.parseEndpoint(endpoints[i])));
    }
    agent.applyDescriptor(parseDirectory(descriptor), servers, descriptor.getOriginCount());
    agent.delayJoin(descriptor.getJoinDelayMs(), readClockMs());
  }

  /**
   * Sets whether the browser uses peers, and the slots that it offers them while it has {@code
   * quotaBytes} left to upload.
   */
  @JSExport
  public void setSharing(boolean usesPeers, int newSlotCount, double quotaBytes) {
    gate.setQuotaBytes((long) quotaBytes);
    gate.setSlotCount(usesPeers ? newSlotCount : 0);
    slotCount = usesPeers && !gate.isQuotaExhausted() ? newSlotCount : 0;
    agent.setSharingMode(usesPeers ? SharingMode.FULL : SharingMode.OFF);
    agent.setSlotCount(slotCount, readClockMs());
  }

  /** Reports and returns the rate that an upload can expect. The uplink is 0 if it is unknown. */
  @JSExport
  public double setUplinkRate(double uplinkBitsPerSecond, int maxSlotCount) {
    long bitsPerSecond =
        Math.max(
            ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND,
            ViewerSettings.estimateSlotRate((long) uplinkBitsPerSecond, maxSlotCount));
    agent.setSlotRate(bitsPerSecond);
    return (double) bitsPerSecond;
  }

  /** Tells the trackers at once. Call no method afterwards. */
  @JSExport
  public void leave() {
    gate.setSlotCount(0);
    agent.leave(readClockMs());
    agent.poll(readClockMs());
  }

  /** Decodes an authenticated plaintext. Returns null if it is no message for the agent. */
  @JSExport
  public @Nullable MessageHandle decodeMessage(byte[] plaintext) {
    try {
      return new MessageHandle(environment.format.decodeMessage(plaintext));
    } catch (RejectedException e) {
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        host.onCredentialExpired();
      }
      return null;
    }
  }

  /** A source acts on a viewer's signal, so rendezvous notices are ignored. */
  @JSExport
  public void onMessage(MessageHandle handle) {
    if (handle.message instanceof Signal signal) {
      environment.signals.onSignal(signal, slotCount, readClockMs());
    } else if (handle.message instanceof Reply reply) {
      onReply(reply);
    } else if (handle.message instanceof Hint hint) {
      agent.onTrackerMessage(hint, readClockMs());
    }
  }

  @JSExport
  public void awaitBytes(int readerId, double position, double endPosition, int bufferMs) {
    readers.awaitBytes(readerId, (long) position, (long) endPosition, bufferMs, readClockMs());
  }

  /** A reader has consumed {@code byteCount} bytes, the last of them at {@code position}. */
  @JSExport
  public void recordRead(double position, int byteCount) {
    agent.recordRead((long) position, readClockMs());
    agent.countReadBytes((long) position, byteCount);
  }

  /** {@code lastPosition} is that of the reader's last byte, or -1 if it has given up. */
  @JSExport
  public void closeReader(int readerId, double lastPosition) {
    if (lastPosition >= 0) {
      agent.recordClose((long) lastPosition, readClockMs());
    }
    readers.releaseReader(readerId, lastPosition < 0, readClockMs());
  }

  @JSExport
  public void onTransferFailed(TransferHandle handle, boolean isRefused) {
    agent.onTransferFailed(
        handle.transfer, isRefused ? FailureKind.REFUSED : FailureKind.UNREACHABLE, readClockMs());
  }

  @JSExport
  public void onTransferFinished(TransferHandle handle, boolean isVerified) {
    agent.onTransferFinished(handle.transfer, isVerified, readClockMs());
  }

  @JSExport
  public void sendOffer(PathHandle handle, Host.Description description) {
    environment.signals.sendOffer(
        handle.path, SignalHandle.createSignal(description), readClockMs());
  }

  @JSExport
  public void sendAnswer(SignalHandle offer, Host.Description description) {
    environment.signals.sendAnswer(offer.signal, SignalHandle.createSignal(description));
  }

  @JSExport
  public void onPathOpened(PathHandle handle) {
    agent.onPathOpened(handle.path, readClockMs());
  }

  @JSExport
  public void onPathFailed(PathHandle handle) {
    agent.onPathFailed(handle.path, readClockMs());
  }

  /** The page has verified the MAC of {@code ticketText}. */
  @JSExport
  public UploadHandle admitUpload(String ticketText, int titleId, Host.AbortCallback callback) {
    Ticket ticket = TicketText.parseTicket(ticketText);
    long nowMs = readClockMs();
    var upload = new UploadHandle(gate, callback);
    upload.verdict = gate.admitTicketed(upload, ticket, titleId, nowMs);
    upload.endMs = ticket.getUploadEndMs(nowMs);
    return upload;
  }

  /** Call before adding the pieces of another title than the open one. */
  @JSExport
  public void setPieceSizes(int titleId, int pieceBytes, double byteCount) {
    inventory.setPieceSizes(titleId, pieceBytes, (long) byteCount);
  }

  @JSExport
  public void addPiece(int titleId, int piece) {
    if (!inventory.containsPiece(titleId, piece)) {
      inventory.addPieces(titleId, piece, piece + 1);
    }
  }

  @JSExport
  public boolean containsPiece(int titleId, int piece) {
    return inventory.containsPiece(titleId, piece);
  }

  @JSExport
  public void removePiece(int titleId, int piece) {
    inventory.removePiece(titleId, piece);
  }

  @JSExport
  public void setStorageFailing(boolean isFailing) {
    memory.isStorageFailing = isFailing;
  }

  /** Returns the records of the latest pieces as JSON. */
  @JSExport
  public String formatPieceRecords() {
    return PieceRecords.formatRecords(pieceLog.listRecords());
  }

  private void onReply(Reply reply) {
    Refusal refusal = reply.refusal();
    RefusalReason reason = refusal == null ? null : refusal.reason();
    if (refusal != null && reason == RefusalReason.TITLE_WITHDRAWN && reply.isCatalogueStale()) {
      host.onStaleWithdrawal(Long.toString(refusal.stamp().cookie()));
      return; // As after a lost reply, the agent asks the other replicas.
    }
    if (reason == RefusalReason.TITLE_WITHDRAWN) {
      host.onTitleWithdrawn();
    } else if (refusal != null && refusal.marksRevocation() && !reply.isCatalogueStale()) {
      host.onRevoked();
    } else if (reason == RefusalReason.NOT_GRANTED) {
      host.requestDescriptor();
    } else if (reason != RefusalReason.NOT_LEADER
        && reason != RefusalReason.NO_QUORUM
        && !reply.isCatalogueStale()) {
      host.onAccessConfirmed();
    }
    agent.onReply(reply, readClockMs());
  }

  private @Nullable Endpoint findLeader(int shardId) {
    return agent.findLeader(shardId);
  }

  private long readClockMs() {
    return (long) host.readClockMs();
  }

  private static TrackerDirectory parseDirectory(Host.Descriptor descriptor) {
    List<List<Endpoint>> shardReplicas = new ArrayList<>();
    for (int shardId = 0; shardId < descriptor.getShardCount(); shardId++) {
      List<Endpoint> replicas = new ArrayList<>();
      for (String replica : descriptor.getReplicas(shardId)) {
        replicas.add(Endpoints.parseEndpoint(replica));
      }
      shardReplicas.add(replicas);
    }
    return new TrackerDirectory(Long.parseLong(descriptor.getRoutingVersion()), shardReplicas);
  }

  private static List<Track> parseTracks(int[] fields) {
    List<Track> tracks = new ArrayList<>();
    for (int i = 0; i < fields.length; i += 3) {
      tracks.add(new Track(fields[i], fields[i + 1], fields[i + 2]));
    }
    return tracks;
  }
}
