package com.sowatch.client.logic;

import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Usage;
import com.sowatch.source.TrackerClient;
import com.sowatch.source.TrackerLink;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies pieces that are rare in the viewer's ISP from its peers there, while the viewer plays. It
 * asks a random shard for an order, gets a grant for that title, and fetches one piece at a time
 * under that shard's leases. No deadline depends on it, so it gives up at any difficulty. See
 * journal/isp-copies.md.
 */
// Not final: TeaVM would bind its calls statically, and so keep it in the browser's bundle.
class Copier {
  private static final int MEAN_REQUEST_INTERVAL_MS = 60_000;

  /** An order ends after this long without a grant or a piece. It is time to wake a holder. */
  private static final int PROGRESS_TIMEOUT_MS = 25_000;

  /** The budget accumulates for this long at most. */
  private static final int BUDGET_WINDOW_MS = 900_000;

  /** A shorter copy is not worth an order. */
  private static final long MIN_BUDGET_BYTES = 16L * Title.DEFAULT_PIECE_BYTES;

  /** Without a source for half of that time, the holder has probably evicted the next pieces. */
  private static final int SKIPPED_PIECE_COUNT = 8;

  private final double budgetBytesPerMs;
  private final PieceInventory inventory;
  private final PieceFetcher fetcher;
  private final SwarmMembership membership;
  private final LeaseTable leases;
  private final ViewerEnvironment environment;
  private final RandomGenerator random;

  private double budgetBytes;
  private long budgetMs;

  /** Without a link, when to ask for an order; with one, when to give up. */
  private long dueMs;

  private @Nullable TrackerLink link;
  private @Nullable RetentionValue order;

  /** That of the order, once it is granted. */
  private @Nullable Title title;

  private int nextPiece;
  private @Nullable Transfer transfer;

  Copier(
      long budgetBytesPerHour,
      PieceInventory inventory,
      PieceFetcher fetcher,
      SwarmMembership membership,
      PathTable paths,
      ViewerEnvironment environment,
      RandomGenerator random,
      long nowMs) {
    budgetBytesPerMs = budgetBytesPerHour / 3_600_000.0;
    this.inventory = inventory;
    this.fetcher = fetcher;
    this.membership = membership;
    leases = new LeaseTable(paths);
    this.environment = environment;
    this.random = random;
    budgetMs = nowMs;
    dueMs = nowMs + random.nextInt(MEAN_REQUEST_INTERVAL_MS);
  }

  /** Call before the links are polled. Returns when to poll next at the latest. */
  long poll(long nowMs) {
    if (link == null && nowMs >= dueMs) {
      boolean isReady = updateBudget(nowMs) >= MIN_BUDGET_BYTES && fetcher.hasSpareDownlink(0);
      link = isReady ? membership.openCopyLink(random, this::endOrder, nowMs) : null;
      dueMs = nowMs + (link == null ? MEAN_REQUEST_INTERVAL_MS / 4 : PROGRESS_TIMEOUT_MS);
    } else if (link != null && nowMs >= dueMs) {
      membership.closeCopyLink(nowMs);
    }
    if (title == null || order == null) {
      return dueMs;
    }
    leases.beginPoll();
    leases.updatePaths(nowMs);
    if (transfer != null
        && (nowMs >= findTimeoutMs(transfer)
            || !fetcher.hasSpareDownlink(
                transfer.getLength() - environment.getReceivedBytes(transfer)))) {
      environment.cancelTransfer(transfer);
      endTransfer(transfer, nowMs);
    }
    if (transfer == null) {
      startTransfer(title, order, nowMs);
    }
    return Math.min(dueMs, transfer == null ? leases.getRetryMs() : findTimeoutMs(transfer));
  }

  boolean isUsing(TrackerLink otherLink) {
    return otherLink == link;
  }

  boolean isRunning(Transfer otherTransfer) {
    return otherTransfer == transfer;
  }

  /** A heartbeat is never refused or redirected, and its reply carries the list. */
  TrackerClient.Request buildRequest(int shardId, long mapVersion, long nowMs) {
    Demand demand = null;
    if (title != null) {
      Cadence cadence = fetcher.buildCopyCadence(leases.timing, title);
      demand = new Demand(title.id(), nextPiece, 1, 1, mapVersion, false, true, cadence);
    }
    return new TrackerClient.Request(
        Purpose.HEARTBEAT, demand, leases.takeUsage(shardId, Usage.NONE, List.of(), nowMs));
  }

  void onReply(Exchange exchange, long firstSentMs, Reply reply, long mapVersion, long nowMs) {
    if (reply.acknowledgement() != null) {
      leases.applyAcknowledgement(reply.shardId(), exchange, reply.acknowledgement(), firstSentMs);
    }
    SourceList list = reply.list();
    if (reply.refusal() != null || reply.paceMs() > 0) {
      membership.closeCopyLink(nowMs);
    } else if (order == null && exchange.isCopier()) {
      acceptOrder(reply.cacheAdvice() == null ? null : reply.cacheAdvice().copyOrder(), nowMs);
    } else if (list != null && list.mapVersion() >= mapVersion) {
      leases.applyList(reply.shardId(), list, firstSentMs, nowMs);
    } else if (exchange.demand() != null) {
      // A viewer needs the source, or the source lacks the piece.
      leases.dropUselessLeases(reply.shardId(), -1, -1, nowMs);
      nextPiece +=
          transfer == null && nowMs >= dueMs - PROGRESS_TIMEOUT_MS / 2 ? SKIPPED_PIECE_COUNT : 0;
    }
  }

  /** Answers {@link ViewerEnvironment#requestCopyGrant}. */
  void onGranted(Title grantedTitle, long nowMs) {
    if (link != null && order != null && title == null && order.titleId() == grantedTitle.id()) {
      title = grantedTitle;
      nextPiece = Math.min(order.startPiece(), grantedTitle.getPieceCount() - 1);
      link.setPriority(1);
      link.requestExchange(nowMs);
    }
  }

  void onTransferFailed(Transfer failed, FailureKind failure, long nowMs) {
    if (!leases.handleWindowMiss(failed, failure, nowMs)) {
      leases.discardSource(failed.getSource(), failure, nowMs);
    }
    endTransfer(failed, nowMs);
  }

  void onTransferFinished(Transfer finished, boolean isVerified, long nowMs) {
    if (!isVerified) {
      onTransferFailed(finished, FailureKind.CORRUPT, nowMs);
      return;
    }
    endTransfer(finished, nowMs);
    if (!environment.isPieceStored(finished) || order == null) {
      membership.closeCopyLink(nowMs);
      return;
    }
    dueMs = nowMs + PROGRESS_TIMEOUT_MS;
    environment.onPieceCopied(finished);
    inventory.addCopiedPiece(order, finished.getPiece());
    membership.registerCopiedTitle(order.titleId());
  }

  private void acceptOrder(@Nullable RetentionValue newOrder, long nowMs) {
    if (newOrder == null
        || newOrder.titleId() == membership.getTitleId()
        || !inventory.hasRoomFor(newOrder)) {
      membership.closeCopyLink(nowMs);
    } else {
      order = newOrder;
      dueMs = nowMs + PROGRESS_TIMEOUT_MS;
      environment.requestCopyGrant(newOrder.titleId());
    }
  }

  private void startTransfer(Title copied, RetentionValue range, long nowMs) {
    nextPiece = inventory.findNextAbsent(copied.id(), nextPiece);
    if (nextPiece >= Math.min(range.endPiece(), copied.getPieceCount())
        || updateBudget(nowMs) < copied.pieceBytes()
        || !inventory.hasRoomFor(range)) {
      membership.closeCopyLink(nowMs);
      return;
    }
    Source source =
        fetcher.hasSpareDownlink(copied.pieceBytes())
            ? leases.acquireSource(
                copied.id(), nextPiece, SourceSelector.Urgency.SPECULATIVE, nowMs, nowMs)
            : null;
    if (source != null) {
      transfer = new Transfer(copied, nextPiece, 0, source, null, nowMs);
      transfer.isCopy = true;
      environment.startTransfer(transfer);
    }
  }

  private static long findTimeoutMs(Transfer running) {
    return Math.min(running.expiryMs, running.startedMs + PROGRESS_TIMEOUT_MS / 2);
  }

  private void endTransfer(Transfer ended, long nowMs) {
    transfer = null;
    int receivedBytes = environment.getReceivedBytes(ended);
    budgetBytes -= receivedBytes;
    leases.releaseSource(ended.getSource(), receivedBytes, nowMs);
  }

  /** The link's next exchange names no lease, so nothing may use one afterwards. */
  private void endOrder(long nowMs) {
    if (transfer != null) {
      environment.cancelTransfer(transfer);
      endTransfer(transfer, nowMs);
    }
    if (link != null) {
      leases.forgetShard(link.getShardId());
    }
    link = null;
    order = null;
    title = null;
    dueMs = nowMs + MEAN_REQUEST_INTERVAL_MS / 2 + random.nextInt(MEAN_REQUEST_INTERVAL_MS);
  }

  private double updateBudget(long nowMs) {
    double maxBytes = Math.max(MIN_BUDGET_BYTES, budgetBytesPerMs * BUDGET_WINDOW_MS);
    budgetBytes = Math.min(maxBytes, budgetBytes + budgetBytesPerMs * (nowMs - budgetMs));
    budgetMs = nowMs;
    return budgetBytes;
  }
}
