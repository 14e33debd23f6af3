package com.sowatch.client;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The title that a {@link Viewer} is watching. Thread-safe. */
public final class OpenTitle implements AutoCloseable {
  /** Spares short reads of the same pieces a disk read and a hash each. */
  private final RecentPieces readPieces = new RecentPieces(3);

  private final ViewerSession session;
  private final Manifest manifest;
  private final Duration readTimeout;
  private final TitleGrant grant;
  private volatile boolean isOpen = true;
  private @Nullable TitleFiles files;

  OpenTitle(ViewerSession session, TitleGrant grant, Manifest manifest, Duration readTimeout) {
    this.session = session;
    this.grant = grant;
    this.manifest = manifest;
    this.readTimeout = readTimeout;
  }

  public String getName() {
    return getDescriptor().name();
  }

  /** Returns the id, the length and the piece layout. */
  public Title getTitle() {
    return getDescriptor().title();
  }

  /** Returns the title's files, for reading them by path. */
  public synchronized TitleFiles getFiles() {
    if (files == null) {
      files = new TitleFiles(getName(), manifest, this::openChannel);
    }
    return files;
  }

  /**
   * Returns a read-only channel on a single file, or on the concatenated pieces of an HLS or DASH
   * title, which no player can open; see {@link #getFiles}. A read blocks until its piece is
   * verified. Fetching follows the reads: it keeps up with a fast reader, and stops about 60 s of
   * playback past a paused one. Any number of channels may be in use at once.
   */
  public SeekableByteChannel openChannel() {
    return new TitleChannel(this);
  }

  /**
   * Fetches from {@code piece} to the end at the title's own pace, as if a player were reading, for
   * demonstrations and load tests. Calling it again is a seek; reading a channel takes over.
   */
  public void playByClock(int piece) {
    Arguments.checkRange("piece", piece, 0, manifest.getPieceCount() - 1);
    session.playByClock(this, piece);
  }

  /** Returns false after {@link #close}, and once the title is known to be withdrawn. */
  public boolean isOpen() {
    return isOpen;
  }

  /** Stops fetching and closes the channels. The viewer goes on serving the cached pieces. */
  @Override
  public void close() {
    isOpen = false;
    grant.close();
    session.closeTitle(this);
  }

  void onAccessDenied() {
    if (grant.isWithdrawn()) {
      close();
    } else {
      session.failReads(this);
    }
  }

  void checkNotWithdrawn() throws TitleWithdrawnException {
    grant.checkNotWithdrawn();
  }

  /** Call before any of the title's bytes go to the application. */
  void awaitAccess(TitleChannel reader) throws IOException {
    grant.awaitAccess(readTimeout, reader);
  }

  TitleGrant getGrant() {
    return grant;
  }

  /**
   * Returns the measured rate of a downlink that is slower than one upload slot, else infinity.
   * Choose renditions by it: the time of a read shows only whether its piece had been fetched.
   */
  public double getDownlinkLimitBitsPerSecond() {
    return 8_000 * session.getDownlinkLimitBytesPerMs();
  }

  /** Returns the verified manifest. */
  public Manifest getManifest() {
    return manifest;
  }

  Duration getReadTimeout() {
    return readTimeout;
  }

  TitleDescriptor getDescriptor() {
    return grant.getDescriptor();
  }

  /**
   * See {@link ReadScheduler#requestPiece}. After cancelling it, call {@link #onRequestCancelled}.
   */
  CompletableFuture<Optional<byte[]>> requestPiece(long position) {
    byte[] bytes = readPieces.findPiece((int) (position / getTitle().pieceBytes()));
    if (bytes == null) {
      return session.requestPiece(this, position);
    }
    recordRead(position, false);
    return CompletableFuture.completedFuture(Optional.of(bytes));
  }

  void onRequestCancelled() {
    session.onRequestCancelled();
  }

  void recordRead(long position, boolean isClosing) {
    session.recordRead(this, position, isClosing);
  }

  /** Returns the piece for which a request gave {@code result}; nothing if its file is damaged. */
  Optional<byte[]> readPiece(int piece, Optional<byte[]> result) {
    Optional<byte[]> bytes =
        result.or(() -> session.readCachedPiece(getTitle().id(), manifest, piece));
    bytes.ifPresent(verified -> readPieces.putPiece(piece, verified));
    return bytes;
  }
}
