package com.sowatch.client;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The title that a {@link Viewer} is watching. Thread-safe. */
public final class OpenTitle implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenTitle.class);

  private final ViewerSession session;
  private final Manifest manifest;
  private final Duration readTimeout;
  private volatile TitleDescriptor descriptor;
  private volatile boolean isOpen = true;
  private volatile boolean isWithdrawn;

  OpenTitle(
      ViewerSession session, TitleDescriptor descriptor, Manifest manifest, Duration readTimeout) {
    this.session = session;
    this.descriptor = descriptor;
    this.manifest = manifest;
    this.readTimeout = readTimeout;
  }

  public String getName() {
    return descriptor.name();
  }

  /** Returns the id, the length and the piece layout. */
  public Title getTitle() {
    return descriptor.title();
  }

  /**
   * Returns a read-only channel with its own position. A read blocks until its piece is verified.
   * Fetching follows the reads: it keeps up with a fast reader, and stops about 60 s of playback
   * past a paused one. Any number of channels may be in use at once.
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
    session.closeTitle(this);
  }

  void closeAsWithdrawn() {
    LOGGER.warn("Playback stops, because title {} is withdrawn", getTitle().id());
    isWithdrawn = true;
    close();
  }

  void checkNotWithdrawn() throws TitleWithdrawnException {
    if (isWithdrawn) {
      throw new TitleWithdrawnException("title \"" + getName() + "\" is withdrawn");
    }
  }

  Manifest getManifest() {
    return manifest;
  }

  Duration getReadTimeout() {
    return readTimeout;
  }

  TitleDescriptor getDescriptor() {
    return descriptor;
  }

  void setDescriptor(TitleDescriptor newDescriptor) {
    descriptor = newDescriptor;
  }

  CompletableFuture<Optional<byte[]>> requestPiece(int piece) {
    return session.requestPiece(this, piece);
  }

  Optional<byte[]> readCachedPiece(int piece) {
    return session.readCachedPiece(getTitle().id(), piece);
  }
}
