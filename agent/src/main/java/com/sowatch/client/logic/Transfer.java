package com.sowatch.client.logic;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import org.jspecify.annotations.Nullable;

/** One request for the bytes of a piece from {@link #getOffset} to its end. */
public final class Transfer {
  private final Title title;
  private final int piece;
  private final int offset;
  private final Source source;
  private final @Nullable Ticket ticket;
  private final @Nullable Transfer previous;
  private @Nullable Object attachment;

  final long startedMs;
  final long expiryMs;
  boolean isCopy;

  Transfer(
      Title title, int piece, int offset, Source source, @Nullable Transfer previous, long nowMs) {
    this.title = title;
    this.piece = piece;
    this.offset = offset;
    this.source = source;
    this.previous = previous;
    ticket = source.getTicket();
    expiryMs = source.getExpiryMs();
    startedMs = nowMs;
  }

  /** Returns a request to {@code otherSource} for what follows this one's {@code receivedBytes}. */
  Transfer createContinuation(int receivedBytes, Source otherSource, long nowMs) {
    return new Transfer(
        title,
        piece,
        offset + receivedBytes,
        otherSource,
        receivedBytes > 0 ? this : previous,
        nowMs);
  }

  public Title getTitle() {
    return title;
  }

  public int getPiece() {
    return piece;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return title.getPieceLength(piece) - offset;
  }

  public Source getSource() {
    return source;
  }

  /** Returns the ticket to present, or null if the source was not assigned. */
  public @Nullable Ticket getTicket() {
    return ticket;
  }

  /**
   * Returns whether the piece is for the cache alone, and of another title than the one playing.
   */
  public boolean isCopy() {
    return isCopy;
  }

  /** Returns whether the fetcher is asking a server directly, for lack of any other source. */
  public boolean isDirect() {
    return source instanceof DirectServers.DirectSource;
  }

  /**
   * Returns the transfer that supplied the bytes from its own offset up to this one's, or null if
   * this offset is 0.
   */
  public @Nullable Transfer getPrevious() {
    return previous;
  }

  /** Returns the environment's own state for this transfer. */
  public @Nullable Object getAttachment() {
    return attachment;
  }

  public void setAttachment(Object newAttachment) {
    attachment = newAttachment;
  }
}
