package com.sowatch.js;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.client.logic.ViewerEnvironment;
import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Trackers and sources for one viewer, on a simulated clock. They lose datagrams, refuse, stall and
 * corrupt at random. Every call of the agent is a line of the trace.
 */
final class ScriptedEnvironment implements ViewerEnvironment {
  static final TrackerDirectory DIRECTORY =
      new TrackerDirectory(
          1, List.of(List.of(Endpoint.fromIpv4(1, 1)), List.of(Endpoint.fromIpv4(2, 1))));

  private record Event(long timeMs, long order, Runnable action) {}

  /** A transfer that receives {@code bytesPerMs} from {@code startMs} to {@code endMs}. */
  private static final class Download {
    long startMs;
    long endMs = Long.MAX_VALUE;
    int bytesPerMs;
    boolean isCorrupt;
  }

  final ViewerAgent agent;
  final PieceInventory inventory = new PieceInventory(30);
  long nowMs;
  boolean areTrackersDown;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::order));
  private final PortableRandom random;
  private final int maxBytesPerMs;
  private final Consumer<String> trace;
  private long eventCount;
  private long leaseCount;

  ScriptedEnvironment(PortableRandom random, int maxBytesPerMs, Consumer<String> trace) {
    this.random = random;
    this.maxBytesPerMs = maxBytesPerMs;
    this.trace = trace;
    agent =
        new ViewerAgent(
            new ViewerSettings(
                8_000, 2, ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND, true, 1L << 30),
            new ViewerAgent.Start(random.nextLong(), false, 0),
            DIRECTORY,
            inventory,
            this,
            random,
            0);
  }

  void scheduleEvent(long delayMs, Runnable action) {
    events.add(new Event(nowMs + delayMs, eventCount++, action));
  }

  void runUntil(long endMs) {
    while (nowMs < endMs) {
      long pollMs = Math.min(agent.poll(nowMs), endMs);
      recordLine("poll " + pollMs);
      if (events.isEmpty() || events.element().timeMs() > pollMs) {
        nowMs = pollMs;
      } else {
        nowMs = events.element().timeMs();
        events.remove().action().run();
      }
    }
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    Demand demand = exchange.demand();
    Offer offer = exchange.offer();
    List<String> parts =
        new ArrayList<>(List.of("send", tracker.toString(), exchange.purpose().name()));
    exchange
        .usage()
        .failures()
        .forEach(failure -> parts.add(failure.sourceId() + ":" + failure.kind()));
    parts.add(demand == null ? "-" : demand.firstPiece() + "+" + demand.pieceCount());
    parts.add(
        demand == null || demand.cadence() == null ? "-" : "" + demand.cadence().intervalMs());
    parts.add(offer == null ? "-" : offer.update().sequence() + "/" + offer.budgetCells());
    recordLine(String.join(" ", parts));
    if (areTrackersDown || random.nextInt(10) == 0) {
      return;
    }
    var acknowledgement =
        new Acknowledgement(
            new Stamp(1, nowMs + 1, 3),
            true,
            4_000,
            offer == null ? 0 : offer.update().sequence(),
            0,
            1,
            List.of(),
            List.of(),
            0,
            new Mapping(Endpoint.fromIpv4(50, 5), 1),
            0);
    SourceList list =
        demand != null && exchange.purpose().isListRequest() ? createList(demand) : null;
    var reply =
        new Reply(
            exchange.shardId(),
            exchange.incarnation(),
            exchange.sequence(),
            acknowledgement,
            list,
            null,
            null);
    scheduleEvent(20 + random.nextInt(80), () -> agent.onTrackerMessage(reply, nowMs));
  }

  private SourceList createList(Demand demand) {
    List<Assignment> assignments = new ArrayList<>();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      int sourceId = 100 + random.nextInt(20);
      var ticket = new Ticket(++leaseCount, 5, demand.titleId(), 1, nowMs + Timing.LEASE_MS, 0, 0);
      assignments.add(
          new Assignment(
              sourceId,
              sourceId < 103,
              Endpoint.fromIpv4(sourceId, 1),
              demand.firstPiece() + 40,
              ticket));
    }
    return new SourceList(1 + nowMs / 100_000, demand.titleId(), demand.firstPiece(), assignments);
  }

  @Override
  public void sendProbe(Endpoint tracker, Probe probe) {
    recordLine("probe " + tracker);
    var reflection = new Reflection(probe.id(), Endpoint.fromIpv4(50, 5), false, 0);
    scheduleEvent(30, () -> agent.onTrackerMessage(reflection, nowMs));
  }

  @Override
  public boolean openPath(Path path) {
    recordLine("dial " + path.getEndpoint());
    boolean isReachable = random.nextInt(10) > 0;
    scheduleEvent(
        200,
        isReachable
            ? () -> agent.onPathOpened(path, nowMs)
            : () -> agent.onPathFailed(path, nowMs));
    return false;
  }

  @Override
  public void startTransfer(Transfer transfer) {
    recordLine("start " + describeTransfer(transfer));
    int fault = random.nextInt(20);
    var download = new Download();
    transfer.setAttachment(download);
    download.startMs = nowMs + 50 + random.nextInt(fault == 0 ? 5_000 : 200);
    download.bytesPerMs = maxBytesPerMs / (fault < 3 ? 2 + random.nextInt(20) : 1);
    download.isCorrupt = fault == 3;
    scheduleEvent(
        fault == 4 ? 40 : download.startMs - nowMs + transfer.getLength() / download.bytesPerMs + 1,
        () -> {
          if (download.endMs == Long.MAX_VALUE) {
            download.endMs = nowMs;
            if (fault == 4) {
              agent.onTransferFailed(transfer, FailureKind.REFUSED, nowMs);
            } else {
              agent.onTransferFinished(transfer, isVerified(transfer), nowMs);
            }
          }
        });
  }

  @Override
  public void cancelTransfer(Transfer transfer) {
    recordLine("cancel " + describeTransfer(transfer));
    getDownload(transfer).endMs = nowMs;
  }

  @Override
  public int getReceivedBytes(Transfer transfer) {
    Download download = getDownload(transfer);
    long durationMs = Math.min(nowMs, download.endMs) - download.startMs;
    return Numbers.clamp(durationMs * download.bytesPerMs, 0, transfer.getLength());
  }

  @Override
  public int getRoundTripMs(Transfer transfer) {
    return 50 * (int) (transfer.getSource().getSourceId() % 6);
  }

  @Override
  public boolean isRetryInvited(Transfer transfer) {
    return transfer.getPiece() % 2 == 0;
  }

  @Override
  public boolean isPieceMissing(Transfer transfer) {
    return transfer.getPiece() % 5 == 1;
  }

  @Override
  public boolean isSegmentCorrupt(Transfer segment, int endOffset, Transfer verified) {
    return getDownload(segment).isCorrupt;
  }

  @Override
  public void requestDescriptor() {
    recordLine("descriptor");
  }

  @Override
  public void onPieceAccepted(Transfer transfer, boolean isLate) {
    recordLine((isLate ? "late " : "accept ") + describeTransfer(transfer));
  }

  @Override
  public void persistMapVersion(long mapVersion) {
    recordLine("map " + mapVersion);
  }

  @Override
  public void onTitleWithdrawn(int titleId) {
    recordLine("withdrawn " + titleId);
  }

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    recordLine("evict " + titleId + "/" + piece);
  }

  void recordLine(String line) {
    trace.accept(nowMs + " " + line);
  }

  private static String describeTransfer(Transfer transfer) {
    return transfer.getPiece()
        + "+"
        + transfer.getOffset()
        + " from "
        + transfer.getSource().getEndpoint();
  }

  private static boolean isVerified(@Nullable Transfer segment) {
    return segment == null
        || (!getDownload(segment).isCorrupt && isVerified(segment.getPrevious()));
  }

  private static Download getDownload(Transfer transfer) {
    return (Download) Objects.requireNonNull(transfer.getAttachment());
  }
}
