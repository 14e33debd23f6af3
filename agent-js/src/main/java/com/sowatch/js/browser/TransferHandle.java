package com.sowatch.js.browser;

import com.sowatch.client.logic.DirectSource;
import com.sowatch.client.logic.Transfer;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.TicketText;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSProperty;

/** A {@link Transfer} as the page sees it. */
public final class TransferHandle {
  final Transfer transfer;

  TransferHandle(Transfer transfer) {
    this.transfer = transfer;
  }

  @JSExport
  @JSProperty
  public int getPiece() {
    return transfer.getPiece();
  }

  @JSExport
  @JSProperty
  public int getOffset() {
    return transfer.getOffset();
  }

  @JSExport
  @JSProperty
  public int getLength() {
    return transfer.getLength();
  }

  @JSExport
  @JSProperty
  public String getSourceId() {
    return Long.toString(transfer.getSource().getSourceId());
  }

  @JSExport
  @JSProperty
  public String getEndpoint() {
    return transfer.getSource().getEndpoint().toString();
  }

  /** Returns the index in the descriptor's origins, or -1 for a server or a peer. */
  @JSExport
  @JSProperty
  public int getOriginIndex() {
    return transfer.getSource() instanceof DirectSource.Origin origin ? origin.index() : -1;
  }

  /** Returns the ticket's text form, which is empty on the direct path. */
  @JSExport
  @JSProperty
  public String getTicket() {
    Ticket ticket = transfer.getTicket();
    return ticket == null ? "" : TicketText.formatTicket(ticket);
  }
}
