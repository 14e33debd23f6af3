package com.sowatch.client.logic;

import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.source.TrackerClient;
import com.sowatch.source.TrackerLink;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A viewer for load generators. It has the tracker links, lists and paths of a {@link ViewerAgent},
 * whose method contracts apply, but computes its transfers. See journal/protocol-viewers.md.
 */
public final class ProtocolAgent implements PieceInventory.Listener {
  /** The load generator's model of transfers. Times are on the viewer's clock, and may be past. */
  public interface TransferModel {
    /** Returns the duration of a transfer that succeeds. {@code source} is null if it is direct. */
    int computeTransferMs(@Nullable Source source, int byteCount);

    /** Returns how a transfer from {@code startMs} to {@code endMs} fails, or null. */
    @Nullable FailureKind findFailure(Source source, long startMs, long endMs);

    /** Returns a time before which no transfer from {@code source} fails, or the maximum. */
    long findFaultStartMs(Source source);

    /** The pieces from {@code start} to {@code end}, exclusive, are about to be cached. */
    void onPiecesComputed(int titleId, int start, int end);
  }

  private final ViewerEnvironment environment;
  private final long incarnation;
  private final PathTable paths;
  private final ConnectivityReporter connectivity;
  private final LeaseTable leaseTable;
  private final ComputedFetcher fetcher;
  private final ListRequester requester;
  private final TrackerClient client;

  /** Null until the first notice. */
  private @Nullable PunchScheduler punches;

  /** It starts no transfer in {@code environment}, and copies no title. */
  public ProtocolAgent(
      ViewerSettings settings,
      ViewerAgent.Start start,
      TrackerDirectory directory,
      PieceInventory inventory,
      ViewerEnvironment environment,
      TransferModel model,
      RandomGenerator random,
      long nowMs) {
    this.environment = environment;
    incarnation = start.incarnation();
    paths = new PathTable(environment);
    connectivity = new ConnectivityReporter(environment, paths, incarnation);
    leaseTable = new LeaseTable(paths);
    fetcher =
        new ComputedFetcher(
            settings.slotBitsPerSecond(), inventory, leaseTable, connectivity.relayCapacity, model);
    requester =
        new ListRequester(
            settings,
            start,
            directory,
            inventory,
            fetcher,
            leaseTable,
            connectivity,
            environment,
            random,
            nowMs);
    client = requester.getClient();
    client.addCapabilities(Capabilities.RELAYED_PATHS);
    connectivity.relayCapacity.enable();
    inventory.setListener(this);
  }

  public void updateDirectory(TrackerDirectory directory) {
    client.updateDirectory(directory);
  }

  public void delayJoin(int delayMs, long nowMs) {
    requester.delayJoin(delayMs, nowMs);
  }

  public void play(Title title, int piece, long nowMs) {
    fetcher.play(title, piece, nowMs);
    requester.setTitle(title, nowMs);
  }

  public void leave(long nowMs) {
    fetcher.stop(nowMs);
    requester.leave(nowMs);
  }

  public void setSlotCount(int slotCount, long nowMs) {
    requester.setSlotCount(slotCount, nowMs);
  }

  public void setSlotRate(long bitsPerSecond) {
    client.setSlotRate(bitsPerSecond);
    connectivity.relayCapacity.setSlotRate(bitsPerSecond);
  }

  public void onTrackerMessage(TrackerMessage message, long nowMs) {
    if (message instanceof Reply reply) {
      fetcher.advanceTo(nowMs);
      requester.receiveReply(reply, nowMs);
    } else if (message instanceof Hint hint) {
      client.onHint(hint, nowMs);
    } else if (message instanceof Reflection reflection) {
      connectivity.onReflection(reflection, nowMs);
    } else if (message instanceof RendezvousNotice notice) {
      punches = punches == null ? new PunchScheduler(environment, incarnation) : punches;
      punches.onNotice(notice, client.getSlotCount(), nowMs);
    }
  }

  public void onPunch(long leaseId, Endpoint origin, long nowMs) {
    paths.onPunch(leaseId, origin, nowMs);
  }

  public void onPathOpened(Path path, long nowMs) {
    fetcher.advanceTo(nowMs);
    paths.onPathOpened(path);
  }

  public long poll(long nowMs) {
    fetcher.advanceTo(nowMs);
    long nextMs =
        Math.min(paths.poll(nowMs), punches == null ? Long.MAX_VALUE : punches.poll(nowMs));
    leaseTable.updatePaths(nowMs);
    if (fetcher.poll(nowMs)) {
      for (TrackerLink link : client.getLinks()) {
        link.advanceHeartbeat(nowMs);
      }
    }
    nextMs = Math.min(nextMs, requester.poll(nowMs));
    nextMs = Math.min(nextMs, connectivity.poll(client.getDirectory(), nowMs));
    TrackerLink primary = requester.getMembership().getPrimary();
    return Math.min(nextMs, fetcher.findNextPollMs(primary != null && !primary.isSparse(), nowMs));
  }

  @Override
  public void onReportedPiecesChanged(int titleId) {
    requester.getMembership().onReportedPiecesChanged(titleId);
  }

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    environment.onPieceEvicted(titleId, piece);
  }
}
