package com.sowatch.client.logic;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import org.jspecify.annotations.Nullable;

/** One request for {@link #getLength} bytes of a piece from {@link #getOffset}. */
public final class Transfer {
  private final Title title;
  private final int piece;
  private final int offset;
  private final int endOffset;
  private final boolean isBlockwise;
  private final Source source;
  private final @Nullable Ticket ticket;
  private final @Nullable Transfer previous;
  private @Nullable Object attachment;

  final long startedMs;
  final long expiryMs;
  boolean isCopy;

  /** Creates a request up to the end of the piece. */
  Transfer(
      Title title, int piece, int offset, Source source, @Nullable Transfer previous, long nowMs) {
    this(title, piece, offset, title.getPieceLength(piece), false, source, previous, nowMs);
  }

  Transfer(
      Title title,
      int piece,
      int offset,
      int endOffset,
      boolean isBlockwise,
      Source source,
      @Nullable Transfer previous,
      long nowMs) {
    this.title = title;
    this.piece = piece;
    this.offset = offset;
    this.endOffset = endOffset;
    this.isBlockwise = isBlockwise;
    this.source = source;
    this.previous = previous;
    ticket = source.getTicket();
    expiryMs = source.getExpiryMs();
    startedMs = nowMs;
  }

  /** Returns a request to {@code otherSource} for what follows this one's {@code receivedBytes}. */
  Transfer createContinuation(int receivedBytes, Source otherSource, long nowMs) {
    int keptBytes = countKeptBytes(receivedBytes);
    return new Transfer(
        title,
        piece,
        offset + keptBytes,
        endOffset,
        isBlockwise,
        otherSource,
        keptBytes > 0 ? this : previous,
        nowMs);
  }

  /** Returns after how many of its {@code receivedBytes} another transfer continues. */
  int countKeptBytes(int receivedBytes) {
    // The last byte is left to that transfer, whose completion triggers verification.
    int keptBytes = Math.min(receivedBytes, getLength() - 1);
    return isBlockwise ? alignDown(keptBytes) : keptBytes;
  }

  static int alignDown(int offset) {
    return offset - offset % Title.BLOCK_BYTES;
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
    return endOffset - offset;
  }

  /**
   * Returns whether it and the previous transfers consist of whole blocks. Otherwise, together they
   * are the whole piece.
   */
  public boolean isBlockwise() {
    return isBlockwise;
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
    return source instanceof DirectSource;
  }

  /** Returns the transfer that supplied the bytes from its own offset up to this one's, or null. */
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

  @Override
  public String toString() {
    return "bytes "
        + offset
        + " to "
        + endOffset
        + " of piece "
        + piece
        + " from source "
        + source.getSourceId()
        + (isDirect() ? ", directly" : "");
  }
}
