package com.sowatch.core.lease;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.reachability.Relays;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.LeaseWindow;
import java.nio.ByteBuffer;

/**
 * The table of leases, and their {@link ShardTable.Kind#LEASE} records. A lease is the index of a
 * row: one slot of a source in a window, which stays charged to the source's {@link SlotAccounts}
 * for as long as the row exists. Neither of its members is removed before it.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals are kept in flat columns, and never logged.
public final class Leases {
  /** A column of this many bits can hold any lease. */
  public static final int LEASE_BITS = 29;

  public static final int NO_EPOCH = -1;

  /**
   * A relayed assignment is two leases. The one on the relay has the id of the one on the source
   * with this bit, so their records need no link, and a leader that knows no relays still charges
   * both.
   */
  public static final long RELAY_ID_BIT = 1L << 34;

  /** The window and the epoch's number follow. A reader that ignores them charges more. */
  private static final int RECORD_BYTES = 32;

  private static final int WINDOW_BYTES = 2;

  /** Ends a retired lease's record. */
  private static final byte RETIRED_SUFFIX = 1;

  private static final LeaseRole[] ROLES = LeaseRole.values();

  /** In the viewer's row. Its leases are linked in the order of their addition. */
  private static final IntColumn FIRST_LEASE = MemberLayout.LEASES.addInt(LEASE_BITS);

  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Segment SEGMENT = LAYOUT.addSegment(14);
  private static final IntColumn NEXT_LEASE = SEGMENT.addInt(LEASE_BITS);
  private static final IntColumn SOURCE = SEGMENT.addInt(MemberLayout.MEMBER_BITS);
  private static final IntColumn VIEWER = SEGMENT.addInt(MemberLayout.MEMBER_BITS);
  private static final IntColumn WINDOW = SEGMENT.addInt(Windows.NUMBER_BITS);
  private static final IntColumn CHARGED_WINDOW = SEGMENT.addInt(Windows.NUMBER_BITS);
  private static final IntColumn FIRST_PIECE = SEGMENT.addInt(22);
  private static final IntColumn EPOCH_NUMBER = SEGMENT.addInt(9, NO_EPOCH);
  private static final IntColumn ROLE = SEGMENT.addInt(3);
  private static final FlagColumn IS_RETIRED = SEGMENT.addFlag();
  private static final FlagColumn IS_SCHEDULED = SEGMENT.addFlag();
  private static final FlagColumn IS_TICKET_OUTDATED = SEGMENT.addFlag();

  /** Spares the other leases a search for a lease on a relay. */
  private static final FlagColumn MAY_HAVE_RELAY = SEGMENT.addFlag();

  private static final IntColumn LEAD_MS = SEGMENT.addInt(32, Assignment.DEFAULT_LEAD_MS);
  private static final LongColumn ID = SEGMENT.addLong();
  private static final LongColumn VIEWER_INCARNATION = SEGMENT.addLong();

  /** The exchange that granted it. Only a later exchange can show that the viewer lacks it. */
  private static final LongColumn GRANTED_SEQUENCE = SEGMENT.addLong();

  private static final TimeColumn EXPIRY_MS = SEGMENT.addTime();

  /** When the last ticket that is wider than {@link #WINDOW} has expired. */
  private static final TimeColumn NARROWING_END_MS = SEGMENT.addTime();

  private final Rows rows;
  private final Rows memberRows;
  private final Members members;
  private final Sessions sessions;
  private final SlotAccounts slots;
  private final Relays relays;
  private final RecordWriter writer;

  public Leases(
      Rows memberRows,
      Members members,
      Sessions sessions,
      SlotAccounts slots,
      Relays relays,
      RecordWriter writer,
      long nowMs) {
    rows = new Rows(LAYOUT, nowMs);
    this.memberRows = memberRows;
    this.members = members;
    this.sessions = sessions;
    this.slots = slots;
    this.relays = relays;
    this.writer = writer;
  }

  /** Gives access to no column. */
  public Rows getRows() {
    return rows;
  }

  public int getCount() {
    return rows.getRowCount();
  }

  /** Returns the viewer's oldest lease, or {@link Rows#NONE}. */
  public int getFirst(int viewer) {
    return memberRows.get(viewer, FIRST_LEASE);
  }

  /** Returns the next lease of the same viewer, or {@link Rows#NONE}. */
  public int getNext(int lease) {
    return rows.get(lease, NEXT_LEASE);
  }

  public int countLeases(int viewer) {
    int count = 0;
    for (int lease = getFirst(viewer); lease != NONE; lease = getNext(lease)) {
      count++;
    }
    return count;
  }

  public boolean hasLease(int viewer, int source) {
    for (int lease = getFirst(viewer); lease != NONE; lease = getNext(lease)) {
      if (getSource(lease) == source) {
        return true;
      }
    }
    return false;
  }

  public long getId(int lease) {
    return rows.get(lease, ID);
  }

  public int getSource(int lease) {
    return rows.get(lease, SOURCE);
  }

  public int getViewer(int lease) {
    return rows.get(lease, VIEWER);
  }

  public boolean isOnServer(int lease) {
    return members.isServer(getSource(lease));
  }

  /** Returns whether its source only forwards the bytes of another lease. */
  public boolean isOnRelay(int lease) {
    return (getId(lease) & RELAY_ID_BIT) != 0;
  }

  /** Returns the lease on the relay of this lease's path; {@link Rows#NONE} if it is direct. */
  public int findRelayLease(int lease) {
    return rows.get(lease, MAY_HAVE_RELAY) && !isOnRelay(lease)
        ? findLease(getViewer(lease), getId(lease) | RELAY_ID_BIT)
        : NONE;
  }

  public int findRelay(int lease) {
    int relayLease = findRelayLease(lease);
    return relayLease == NONE ? NONE : getSource(relayLease);
  }

  /** Returns whether the latest list named it for the viewer's next pieces, and not briefly. */
  public boolean isForPlayback(int lease) {
    return getRole(lease) == LeaseRole.PLAYBACK
        && !isRetired(lease)
        && !isOnRelay(lease)
        && isOfCurrentIncarnation(lease);
  }

  public boolean isBridge(int lease) {
    return getRole(lease) == LeaseRole.BRIDGE && !isRetired(lease);
  }

  public long getViewerIncarnation(int lease) {
    return rows.get(lease, VIEWER_INCARNATION);
  }

  /** Returns false for a lease of the viewer's earlier process, which only expiry can release. */
  public boolean isOfCurrentIncarnation(int lease) {
    return getViewerIncarnation(lease) == sessions.getIncarnation(getViewer(lease));
  }

  /** Returns whether the viewer's latest exchange was granted it. */
  public boolean isFromLatestExchange(int lease) {
    return rows.get(lease, GRANTED_SEQUENCE) == sessions.getLastSequence(getViewer(lease));
  }

  public boolean isFromEarlierExchange(int lease) {
    return rows.get(lease, GRANTED_SEQUENCE) < sessions.getLastSequence(getViewer(lease));
  }

  /** Returns the window of the latest ticket. */
  public LeaseWindow getWindow(int lease) {
    return Windows.getWindow(rows.get(lease, WINDOW));
  }

  /** Returns a window that contains that of every ticket that may not have expired. */
  public LeaseWindow getChargedWindow(int lease) {
    return Windows.getWindow(rows.get(lease, CHARGED_WINDOW));
  }

  /** Sets the window of later tickets. The charged one stays until {@link #chargeWindow}. */
  public void setWindow(int lease, LeaseWindow window, long narrowingEndMs) {
    rows.set(lease, WINDOW, Windows.getNumber(window));
    rows.set(lease, NARROWING_END_MS, narrowingEndMs);
    rows.set(lease, IS_TICKET_OUTDATED, true);
  }

  /** Returns whether part of the charged window is covered by no ticket any longer. */
  public boolean isNarrowingComplete(int lease, long nowMs) {
    return rows.get(lease, WINDOW) != rows.get(lease, CHARGED_WINDOW)
        && nowMs >= rows.get(lease, NARROWING_END_MS);
  }

  /** Charges the latest window in place of the charged one. The lease must not be retired. */
  public void chargeWindow(int lease) {
    chargeCells(lease, false);
    rows.set(lease, CHARGED_WINDOW, rows.get(lease, WINDOW));
    chargeCells(lease, true);
  }

  /** Returns whether a list has carried the latest window. */
  public boolean isTicketCurrent(int lease) {
    return !rows.get(lease, IS_TICKET_OUTDATED);
  }

  /** Returns whether the latest list left it out. The viewer may still be using it. */
  public boolean isRetired(int lease) {
    return rows.get(lease, IS_RETIRED);
  }

  /** Returns whether that has changed the lease. */
  public boolean markRetired(int lease, boolean isRetired) {
    if (isRetired(lease) == isRetired) {
      return false;
    }
    rows.set(lease, IS_RETIRED, isRetired);
    long cells = getChargedWindow(lease).getCells();
    slots.retireCells(getSource(lease), cells, isRetired);
    if (isOnRelay(lease)) {
      slots.retireRelayedCells(getSource(lease), cells, isRetired);
    }
    return true;
  }

  /** Returns whether renewing would keep the source within its lease limit and relay slots. */
  public boolean isRenewable(int lease) {
    int source = getSource(lease);
    if (isOnRelay(lease)
        && !slots.isRelayRenewable(
            source,
            getChargedWindow(lease).getCells(),
            isRetired(lease),
            relays.getSlotCount(source))) {
      return false;
    }
    return slots.isPlainlyWithinLimit(source)
        || slots.isRenewable(source, getChargedWindow(lease).getCells(), isRetired(lease));
  }

  public long getExpiryMs(int lease) {
    return rows.get(lease, EXPIRY_MS);
  }

  public void setExpiryMs(int lease, long expiryMs) {
    rows.set(lease, EXPIRY_MS, expiryMs);
  }

  /** Notes that a list carries a new ticket. */
  public void recordTicket(int lease, long expiryMs) {
    setExpiryMs(lease, expiryMs);
    rows.set(lease, IS_TICKET_OUTDATED, false);
  }

  /** An inherited lease is charged at once, but its expiry is scheduled later. */
  public boolean isScheduled(int lease) {
    return rows.get(lease, IS_SCHEDULED);
  }

  public void markScheduled(int lease) {
    rows.set(lease, IS_SCHEDULED, true);
  }

  /**
   * Returns the {@link com.sowatch.core.table.RetentionEpoch#getLeaseNumber} in its record, or
   * {@link #NO_EPOCH}.
   */
  public int getEpochNumber(int lease) {
    return rows.get(lease, EPOCH_NUMBER);
  }

  public LeaseRole getRole(int lease) {
    return ROLES[rows.get(lease, ROLE)];
  }

  public void setRole(int lease, LeaseRole role) {
    rows.set(lease, ROLE, role.ordinal());
  }

  public int getFirstPiece(int lease) {
    return rows.get(lease, FIRST_PIECE);
  }

  public void setFirstPiece(int lease, int piece) {
    rows.set(lease, FIRST_PIECE, piece);
  }

  public int getLeadMs(int lease) {
    return rows.get(lease, LEAD_MS);
  }

  public void setLeadMs(int lease, int leadMs) {
    rows.set(lease, LEAD_MS, leadMs);
  }

  /** Adds and charges a lease for the viewer's latest exchange. The caller logs it. */
  public int addLease(long id, int source, int viewer, LeaseWindow window) {
    return addLease(
        id,
        source,
        viewer,
        sessions.getIncarnation(viewer),
        sessions.getLastSequence(viewer),
        window);
  }

  /** Frees the lease's slot, and deletes its record. */
  public void removeLease(int lease) {
    markRetired(lease, false);
    chargeCells(lease, false);
    replaceLink(getViewer(lease), lease, getNext(lease));
    writer.deleteRecord(ShardTable.Kind.LEASE, getId(lease));
    rows.removeRow(lease);
  }

  public void writeRecord(int lease, int epochNumber) {
    LeaseWindow window = getChargedWindow(lease);
    rows.set(lease, EPOCH_NUMBER, epochNumber);
    int length = RECORD_BYTES + WINDOW_BYTES + Byte.BYTES + (isRetired(lease) ? Byte.BYTES : 0);
    ByteBuffer value =
        writer
            .putRecord(ShardTable.Kind.LEASE, getId(lease), length)
            .putLong(members.getPeerId(getSource(lease)))
            .putLong(members.getPeerId(getViewer(lease)))
            .putLong(getViewerIncarnation(lease))
            .putLong(rows.get(lease, GRANTED_SEQUENCE))
            .put((byte) window.firstCell())
            .put((byte) window.cellCount())
            .put((byte) epochNumber);
    if (isRetired(lease)) {
      value.put(RETIRED_SUFFIX);
    }
  }

  /** Reads what follows the ids of the source and the viewer in a record. */
  public int loadRecord(long id, int source, int viewer, ByteBuffer value) {
    long incarnation = value.getLong();
    long sequence = value.getLong();
    LeaseWindow window =
        value.hasRemaining() ? Windows.getWindow(value.get(), value.get()) : LeaseWindow.WHOLE;
    int lease = addLease(id, source, viewer, incarnation, sequence, window);
    rows.set(
        lease, EPOCH_NUMBER, value.hasRemaining() ? Byte.toUnsignedInt(value.get()) : NO_EPOCH);
    markRetired(lease, value.hasRemaining());
    return lease;
  }

  private int addLease(
      long id, int source, int viewer, long incarnation, long sequence, LeaseWindow window) {
    int lease = rows.addRow();
    rows.set(lease, ID, id);
    rows.set(lease, SOURCE, source);
    rows.set(lease, VIEWER, viewer);
    rows.set(lease, VIEWER_INCARNATION, incarnation);
    rows.set(lease, GRANTED_SEQUENCE, sequence);
    rows.set(lease, WINDOW, Windows.getNumber(window));
    rows.set(lease, CHARGED_WINDOW, Windows.getNumber(window));
    int partner = findLease(viewer, id ^ RELAY_ID_BIT);
    if (partner != NONE) {
      rows.set(partner, MAY_HAVE_RELAY, true);
      rows.set(lease, MAY_HAVE_RELAY, true);
    }
    replaceLink(viewer, NONE, lease);
    chargeCells(lease, true);
    return lease;
  }

  private int findLease(int viewer, long id) {
    int lease = getFirst(viewer);
    while (lease != NONE && getId(lease) != id) {
      lease = getNext(lease);
    }
    return lease;
  }

  /**
   * Makes the link that leads to {@code lease} in the viewer's list lead to {@code replacement}.
   */
  private void replaceLink(int viewer, int lease, int replacement) {
    int previous = getFirst(viewer);
    if (previous == lease) {
      memberRows.set(viewer, FIRST_LEASE, replacement);
      return;
    }
    while (getNext(previous) != lease) {
      previous = getNext(previous);
    }
    rows.set(previous, NEXT_LEASE, replacement);
  }

  private void chargeCells(int lease, boolean isAdded) {
    long cells = getChargedWindow(lease).getCells();
    slots.chargeCells(getSource(lease), cells, isAdded);
    if (isOnRelay(lease)) {
      slots.chargeRelayedCells(getSource(lease), cells, isAdded);
    }
  }
}
