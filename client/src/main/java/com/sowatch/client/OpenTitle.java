package com.sowatch.client;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The title that a {@link Viewer} is watching. Thread-safe. */
public final class OpenTitle implements AutoCloseable {
  /** Spares short reads of the same pieces a disk read and a hash each. */
  private final RecentPieces readPieces = new RecentPieces(3);

  private final ViewerSession session;
  private final TitleMetadata metadata;
  private final Duration readTimeout;
  private final TitleGrant grant;
  private volatile boolean isOpen = true;

  OpenTitle(ViewerSession session, TitleGrant grant, TitleMetadata metadata, Duration readTimeout) {
    this.session = session;
    this.grant = grant;
    this.metadata = metadata;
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
  public TitleFiles getFiles() {
    return new TitleFiles(metadata, endPosition -> new TitleChannel(this, endPosition));
  }

  /**
   * Returns a read-only channel on a single file, or on the concatenated pieces of an HLS or DASH
   * title, which no player can open; see {@link #getFiles}. A read blocks until its first byte is
   * verified. Fetching follows the reads: it keeps up with a fast reader, and stops about 60 s of
   * playback past a paused one. Any number of channels may be in use at once.
   */
  public SeekableByteChannel openChannel() {
    return new TitleChannel(this, Long.MAX_VALUE);
  }

  /**
   * Fetches from {@code piece} to the end at the title's own pace, as if a player were reading, for
   * demonstrations and load tests. Calling it again is a seek; reading a channel takes over.
   */
  public void playByClock(int piece) {
    Arguments.checkRange("piece", piece, 0, getTitle().getPieceCount() - 1);
    metadata.requestManifest();
    metadata.addManifestListener(() -> session.playByClock(this, piece));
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
    metadata.close();
    session.closeTitle(this);
  }

  void onAccessDenied() {
    if (grant.isWithdrawn()) {
      close();
    } else {
      session.postRead(this, ReadScheduler::failWaiters);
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

  /** Returns the digest that identifies the title's content, as 64 hexadecimal digits. */
  public String getManifestDigest() {
    return getDescriptor().manifestDigest();
  }

  /**
   * Returns the verified manifest. A title opens without a large one, so this may block like a
   * read.
   *
   * @throws UncheckedIOException if that read fails
   */
  public Manifest getManifest() {
    try {
      Manifest manifest = metadata.findManifest();
      return manifest != null ? manifest : metadata.awaitManifest();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  TitleMetadata getMetadata() {
    return metadata;
  }

  Duration getReadTimeout() {
    return readTimeout;
  }

  TitleDescriptor getDescriptor() {
    return grant.getDescriptor();
  }

  /**
   * See {@link ReadScheduler#requestBytes}. After cancelling it, call {@link #onRequestCancelled}.
   */
  CompletableFuture<Optional<VerifiedBytes>> requestBytes(
      TitleChannel reader, long position, long endPosition) {
    int piece = (int) (position / getTitle().pieceBytes());
    byte[] bytes = readPieces.findPiece(piece);
    if (bytes == null) {
      var read = new ReadScheduler.Read(reader, position, endPosition, new CompletableFuture<>());
      session.requestBytes(this, read);
      return read.result();
    }
    recordRead(reader, position, 0);
    return CompletableFuture.completedFuture(Optional.of(wrapPiece(piece, bytes)));
  }

  void onRequestCancelled() {
    session.postRead(this, ReadScheduler::removeFailedReads);
  }

  void recordRead(TitleChannel reader, long position, int byteCount) {
    session.postRead(this, (reads, nowMs) -> reads.recordRead(reader, position, byteCount, nowMs));
  }

  void recordClose(TitleChannel reader, long position, int byteCount) {
    session.postRead(this, (reads, nowMs) -> reads.recordClose(reader, position, byteCount, nowMs));
  }

  /**
   * Returns the bytes for which a request gave {@code result}; nothing if their file is damaged.
   */
  Optional<VerifiedBytes> readBytes(int piece, Optional<VerifiedBytes> result) {
    Optional<VerifiedBytes> verified =
        result.or(() ->
            session
                .readCachedPiece(getTitle().id(), getManifest(), piece)
                .map(bytes -> wrapPiece(piece, bytes)));
    verified
        .map(VerifiedBytes::bytes)
        .filter(bytes -> bytes.length == getTitle().getPieceLength(piece))
        .ifPresent(bytes -> readPieces.putPiece(piece, bytes));
    return verified;
  }

  private VerifiedBytes wrapPiece(int piece, byte[] bytes) {
    return new VerifiedBytes((long) piece * getTitle().pieceBytes(), bytes);
  }
}
