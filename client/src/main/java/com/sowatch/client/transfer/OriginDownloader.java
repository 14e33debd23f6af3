package com.sowatch.client.transfer;

import com.sowatch.client.logic.Transfer;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.OriginAccess;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.origin.OriginException;
import com.sowatch.source.origin.OriginException.Fault;
import com.sowatch.source.origin.OriginRequest;
import com.sowatch.source.origin.RangeReader;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the open title's bytes from its origins, and keeps their latest faults for the reader's
 * error and the operator's alert. Call it on the event loop.
 */
public final class OriginDownloader {
  /** What the downloader needs of the open title. Thread-safe. */
  public interface TitleState {
    /** Returns the latest descriptor. */
    TitleDescriptor getDescriptor();

    boolean isDirectory();

    @Nullable Manifest findManifest();

    void requestDescriptor();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(OriginDownloader.class);

  /** Between the reports and log lines about one origin. */
  private static final int REPORT_INTERVAL_MS = 15_000;

  /** Another attempt meets these again. */
  private static final Set<Fault> LASTING_FAULTS =
      Set.of(Fault.CHANGED, Fault.MISSING, Fault.NO_RANGES, Fault.FORBIDDEN_HOST);

  /** Just below the time after which the agent cancels a request that has no connection. */
  private static final int MIN_SILENCE_MS = 2_500;

  private static final int MAX_FAILURE_COUNT = 256;

  private record Request(int originIndex, int piece) {}

  /** The request has failed, for {@code cause}, in every attempt since {@code firstMs}. */
  private record Failure(OriginException cause, long firstMs) {}

  private final OriginConnections connections;
  private final TitleState title;
  private final OriginFileTable files;
  private final Map<Request, Failure> failures = new ConcurrentHashMap<>();
  private final Map<Integer, Long> reportTimesMs = new HashMap<>();

  /** Whether the application's signer has changed a URL. The account service cannot do that. */
  private volatile boolean hasSignedUrl;

  /** By origin, the shortest time from a request to its first byte. */
  private final Map<Integer, Integer> roundTripsMs = new ConcurrentHashMap<>();

  public OriginDownloader(OriginConnections connections, TitleState title) {
    this.connections = connections;
    this.title = title;
    files = new OriginFileTable(connections, title);
  }

  /**
   * Connects to the first origin while the title opens, unless servers come first. For any thread.
   */
  public void connectInAdvance() {
    TitleDescriptor descriptor = title.getDescriptor();
    OriginAccess access = descriptor.origins();
    if (access != null && descriptor.servers().isEmpty()) {
      OriginClient.EXECUTOR.execute(() -> {
        try (OriginRequest request =
            connections.getOriginClient(access).createRequest(access.urls().get(0))) {
          request.warmConnection();
        } catch (IOException e) {
          LOGGER.debug("Cannot connect in advance: {}", e.getMessage());
        }
      });
    }
  }

  /**
   * Takes a verified directory page of the tree, which spares its files' reads a round trip. For
   * any thread.
   */
  public void addPage(ByteBuffer page) {
    if (title.getDescriptor().origins() != null) {
      files.addPage(page);
    }
  }

  /** Call when the manifest or a new descriptor has arrived. */
  public void updateSignatures() {
    files.updateSignatures();
  }

  /** {@code download} covers the bytes of {@code transfer}. */
  public void startDownload(Download download, Transfer transfer, int originIndex) {
    var request = new Request(originIndex, transfer.getPiece());
    long start =
        (long) transfer.getPiece() * transfer.getTitle().pieceBytes() + transfer.getOffset();
    download.roundTripMs = roundTripsMs.getOrDefault(originIndex, 0);
    HttpFetch.startFetch(
        connections.eventLoop,
        download,
        fetch -> {
          try {
            readRange(request, start, start + transfer.getLength(), fetch);
            return null;
          } catch (OriginException e) {
            fetch.updateDownload(ignored -> recordFailure(request, e));
            return e.getFault() == Fault.UNAVAILABLE
                ? FailureKind.UNREACHABLE
                : FailureKind.REFUSED;
          } catch (IOException | RuntimeException e) {
            // The message of an application's signer may quote a URL.
            LOGGER.debug("Cannot ask origin {}: {}", originIndex, Urls.redactUrls(e.toString()));
            return FailureKind.REFUSED;
          }
        });
  }

  /** Bytes of {@code piece} from that origin have been verified, or have failed their hash. */
  public void recordVerification(int originIndex, int piece, boolean isVerified) {
    OriginAccess access = title.getDescriptor().origins();
    if (isVerified) {
      failures.remove(new Request(originIndex, piece));
    } else if (access != null && originIndex < access.urls().size()) {
      recordFailure(
          new Request(originIndex, piece),
          new OriginException(
              Fault.CHANGED,
              access.urls().get(originIndex),
              "has changed: piece " + piece + " does not match its hash"));
    }
  }

  /**
   * Returns whether the title has no server, and every origin has had a lasting fault for a piece's
   * deadline.
   */
  public boolean isPieceUnobtainable(int piece, long nowMs) {
    TitleDescriptor descriptor = title.getDescriptor();
    OriginAccess access = descriptor.origins();
    return access != null
        && descriptor.servers().isEmpty()
        && IntStream.range(0, access.urls().size())
            .mapToObj(index -> failures.get(new Request(index, piece)))
            .allMatch(failure ->
                failure != null
                    && LASTING_FAULTS.contains(failure.cause.getFault())
                    && nowMs - failure.firstMs >= Timing.PIECE_DEADLINE_MS);
  }

  /**
   * Returns what the origins last did wrong with {@code piece}, or an empty string. For any thread.
   */
  public String describeFailures(int piece) {
    return IntStream.range(0, TitleOrigins.MAX_ORIGIN_COUNT)
        .mapToObj(index -> failures.get(new Request(index, piece)))
        .filter(Objects::nonNull)
        .map(failure -> "the origin " + failure.cause.getMessage())
        .collect(Collectors.joining("; "));
  }

  public void close() {
    files.close();
  }

  /** It blocks. */
  private void readRange(Request request, long start, long end, HttpFetch fetch)
      throws IOException {
    TitleDescriptor descriptor = title.getDescriptor();
    OriginAccess access = descriptor.origins();
    int index = request.originIndex;
    if (access == null || index >= access.urls().size()) {
      throw new IOException("the descriptor no longer has it");
    }
    Function<OriginFiles.Extent, URI> locator =
        file -> {
          URI url = TitleOrigins.resolveFile(access.urls().get(index), file.path());
          String query = index < file.queries().size() ? file.queries().get(index) : "";
          URI grantedUrl = query.isEmpty() ? url : TitleOrigins.replaceQuery(url, query);
          URI signedUrl = connections.signer.apply(grantedUrl);
          if (!signedUrl.equals(grantedUrl)) {
            hasSignedUrl = true;
          }
          return signedUrl;
        };
    OriginFiles extents = files.loadFiles(descriptor, access, start, end, fetch);
    var reader = new RangeReader(connections.getOriginClient(access), extents, locator, start, end);
    fetch.attachRequest(reader::close, reader::getConnectedMs);
    var hasBytes = new AtomicBoolean();
    long startMs = MonotonicClock.readMs();
    // The agent cancels a request to a silent host long before the HTTP client's timeout.
    fetch.addCancellationListener(() -> {
      long waitMs = MonotonicClock.readMs() - startMs;
      if (!hasBytes.get() && waitMs >= MIN_SILENCE_MS) {
        String predicate = "sent no byte for " + waitMs + " ms";
        recordFailure(
            request, new OriginException(Fault.UNAVAILABLE, access.urls().get(index), predicate));
      }
    });
    reader.readBytes((bytes, count) -> {
      hasBytes.set(true);
      if (reader.getConnectedMs() >= 0) {
        roundTripsMs.merge(
            index, (int) Math.max(1, MonotonicClock.readMs() - reader.getConnectedMs()), Math::min);
      }
      fetch.deliverBytes(bytes, count);
    });
  }

  private void recordFailure(Request request, OriginException cause) {
    long nowMs = MonotonicClock.readMs();
    Failure previous = failures.get(request);
    if (previous == null && failures.size() >= MAX_FAILURE_COUNT) {
      failures.clear();
    }
    failures.put(
        request,
        new Failure(
            cause,
            previous != null && previous.cause.getFault() == cause.getFault()
                ? previous.firstMs
                : nowMs));
    Long reportedMs = reportTimesMs.get(request.originIndex);
    if (reportedMs == null || nowMs - reportedMs >= REPORT_INTERVAL_MS) {
      reportTimesMs.put(request.originIndex, nowMs);
      LOGGER.warn(
          "Title {}: the origin {}", title.getDescriptor().title().id(), cause.getMessage());
      OriginClient.EXECUTOR.execute(() -> requestCheck(request.piece));
    }
  }

  /** It blocks. */
  private void requestCheck(int piece) {
    try (OriginRequest request =
        connections.createServiceRequest(
            title.getDescriptor(), "check?piece=" + piece + (hasSignedUrl ? "&signed=true" : ""))) {
      var unused = request.sendPost();
    } catch (IOException e) {
      LOGGER.debug("Cannot report an origin's fault: {}", e.getMessage());
    }
  }
}
