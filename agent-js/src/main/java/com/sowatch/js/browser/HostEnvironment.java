package com.sowatch.js.browser;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.SignalExchange;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.ViewerEnvironment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.wire.ClientFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Passes the agent's I/O to the page. */
final class HostEnvironment implements ViewerEnvironment, SignalExchange.Environment {
  private record DownloadAttachment(Host.Download download) {}

  private record ConnectionAttachment(Host.Connection connection) {}

  final ClientFormat format = new ClientFormat();
  final SignalExchange signals;
  private final Host host;
  private final IntFunction<@Nullable Endpoint> leaderFinder;
  private AccessPass pass;
  private int tokenLength;

  HostEnvironment(
      Host host, Host.Descriptor descriptor, IntFunction<@Nullable Endpoint> leaderFinder) {
    this.host = host;
    this.leaderFinder = leaderFinder;
    pass = AccessPass.parse(descriptor.getAccessPass());
    signals = new SignalExchange(this, pass.viewerId());
  }

  void applyDescriptor(Host.Descriptor descriptor) {
    pass = AccessPass.parse(descriptor.getAccessPass());
    tokenLength = descriptor.getTokenLength();
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    host.sendDatagram(
        Endpoints.encodeEndpoint(tracker), format.encodeExchange(exchange, pass, tokenLength));
  }

  @Override
  public void sendSignal(Signal signal) {
    Endpoint leader = leaderFinder.apply(signal.getShardId());
    if (leader != null) {
      host.sendDatagram(Endpoints.encodeEndpoint(leader), format.encodeSignal(signal));
    }
  }

  @Override
  public void acceptOffer(Signal offer) {
    host.acceptOffer(new SignalHandle(offer));
  }

  @Override
  public void applyAnswer(Path path, Signal answer) {
    getConnection(path).applyAnswer(new SignalHandle(answer));
  }

  @Override
  public boolean usesWebRtc() {
    return true;
  }

  @Override
  public boolean openPath(Path path) {
    path.setAttachment(new ConnectionAttachment(host.openPath(new PathHandle(path))));
    return false;
  }

  @Override
  public void closePath(Path path) {
    signals.cancelOffer(path);
    getConnection(path).close();
  }

  /** Storage is asynchronous, so the page stores the version before it passes on the reply. */
  @Override
  public void persistMapVersion(long mapVersion) {
    if (!host.isMapVersionStored(Long.toString(mapVersion))) {
      throw new UncheckedIOException(new IOException("cannot store map version " + mapVersion));
    }
  }

  @Override
  public void startTransfer(Transfer transfer) {
    Transfer previous = transfer.getPrevious();
    Path path = transfer.getSource().getPath();
    transfer.setAttachment(
        new DownloadAttachment(
            host.startTransfer(
                new TransferHandle(transfer),
                previous == null ? null : getDownload(previous),
                path == null ? null : getConnection(path))));
  }

  @Override
  public void cancelTransfer(Transfer transfer) {
    getDownload(transfer).cancel();
  }

  @Override
  public int getReceivedBytes(Transfer transfer) {
    return getDownload(transfer).getReceivedBytes();
  }

  @Override
  public boolean isConnected(Transfer transfer) {
    return getDownload(transfer).isConnected();
  }

  @Override
  public boolean isRetryInvited(Transfer transfer) {
    return getDownload(transfer).isRetryInvited();
  }

  @Override
  public boolean isPieceMissing(Transfer transfer) {
    return getDownload(transfer).isPieceMissing();
  }

  @Override
  public double getArrivalBytesPerMs(Transfer transfer) {
    return getDownload(transfer).getArrivalBytesPerMs();
  }

  @Override
  public boolean isSegmentCorrupt(Transfer segment, int endOffset, Transfer verified) {
    return getDownload(segment).isSegmentCorrupt(endOffset, getDownload(verified));
  }

  @Override
  public @Nullable CorruptBlock findCorruptBlock(Transfer rejected) {
    int offset = getDownload(rejected).getCorruptOffset();
    Transfer supplier = rejected;
    while (supplier != null && supplier.getOffset() > offset) {
      supplier = supplier.getPrevious();
    }
    return supplier == null ? null : new CorruptBlock(supplier, offset);
  }

  @Override
  public boolean isPieceComplete(Transfer transfer) {
    return getDownload(transfer).isPieceComplete();
  }

  @Override
  public boolean isPieceStored(Transfer transfer) {
    return getDownload(transfer).isPieceStored();
  }

  @Override
  public void requestDescriptor() {
    host.requestDescriptor();
  }

  @Override
  public void onPieceAccepted(Transfer transfer, boolean isLate) {
    host.onPieceAccepted(transfer.getPiece(), isLate);
  }

  @Override
  public void onPieceMissed(int titleId, int piece) {
    host.onPieceMissed(piece);
  }

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    host.onPieceEvicted(titleId, piece);
  }

  @Override
  public void onTitleWithdrawn(int titleId) {
    host.onTitleWithdrawn();
  }

  private static Host.Download getDownload(Transfer transfer) {
    return ((DownloadAttachment) Objects.requireNonNull(transfer.getAttachment())).download;
  }

  private static Host.Connection getConnection(Path path) {
    return ((ConnectionAttachment) Objects.requireNonNull(path.getAttachment())).connection;
  }
}
