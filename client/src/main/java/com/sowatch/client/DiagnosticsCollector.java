package com.sowatch.client;

import com.sowatch.client.logic.PieceLog;
import com.sowatch.client.logic.SharingMode;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Reachability;
import com.sowatch.source.runtime.AgentDriver;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies a viewer's diagnostics from its event loop, on which it also calls its suppliers. */
final class DiagnosticsCollector {
  final PieceLog pieceLog = new PieceLog();
  private final AgentDriver driver;
  private final Supplier<@Nullable ViewerAgent> agent;
  private final Supplier<SharingMode> sharingMode;

  DiagnosticsCollector(
      AgentDriver driver,
      Supplier<@Nullable ViewerAgent> agent,
      Supplier<SharingMode> sharingMode) {
    this.driver = driver;
    this.agent = agent;
    this.sharingMode = sharingMode;
  }

  CompletableFuture<ViewerDiagnostics> collectDiagnostics(
      long peerId, ViewerStatistics statistics) {
    var result = new AtomicReference<ViewerDiagnostics>();
    return driver
        .submitEvent(nowMs -> {
          ViewerAgent current = agent.get();
          result.set(
              new ViewerDiagnostics(
                  Long.toString(peerId),
                  Instant.now(),
                  nowMs,
                  sharingMode.get(),
                  current == null ? Reachability.UNKNOWN : current.getReachability(),
                  statistics,
                  pieceLog.listRecords()));
        })
        .thenApply(ignored -> Objects.requireNonNull(result.get()));
  }
}
