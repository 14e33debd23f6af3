package com.sowatch.core.member;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.RetentionEpoch;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each source holds, and its {@link ShardTable.Kind#SOURCE} record. A peer has a sorted list
 * of {@link PieceRanges}, which a heartbeat overwrites in place; a server has a {@link TitleSet}.
 */
public final class Holdings {
  private static final int RECORD_PREFIX_BYTES = 17;
  private static final int SERVER_FLAG = 1;
  private static final int BANNED_FLAG = 2;

  /** The epoch's number is in the high bits of the flags. */
  private static final int EPOCH_SHIFT = Byte.SIZE - RetentionEpoch.NUMBER_BITS;

  /** Up to this length, a scan beats a binary search, whose branches are mispredicted. */
  private static final int MAX_SCANNED_RANGE_COUNT = 8;

  private static final RowLayout.Segment SEGMENT = MemberLayout.HOLDINGS;
  private static final ListColumn RANGES = SEGMENT.addList(MemberLayout.RANGE_COUNT_BITS);
  private static final FlagColumn HAS_RECORD = SEGMENT.addFlag();
  private static final FlagColumn IS_BANNED = SEGMENT.addFlag();
  private static final FlagColumn HAS_TITLES = SEGMENT.addFlag();

  /** The number of the {@link RetentionEpoch} in which the record was last written. */
  private static final IntColumn EPOCH_NUMBER = SEGMENT.addInt(RetentionEpoch.NUMBER_BITS);

  private static final LongColumn INCARNATION = SEGMENT.addLong();
  private static final LongColumn SEQUENCE = SEGMENT.addLong();

  private final Rows rows;
  private final Members members;
  private final RecordWriter writer;
  private final RetentionEpoch epoch;
  private final SparseColumn<TitleSet> titleSets;
  private long totalRangeCount;
  private long totalTitleSetBytes;
  private int maxTitleSetBytes;

  public Holdings(Rows rows, Members members, RecordWriter writer, RetentionEpoch epoch) {
    this.rows = rows;
    this.members = members;
    this.writer = writer;
    this.epoch = epoch;
    titleSets = new SparseColumn<>(rows, HAS_TITLES);
  }

  /** Returns the ranges in all peers' records. */
  public long getTotalRangeCount() {
    return totalRangeCount;
  }

  /** Returns the encoded length of all servers' titles. */
  public long getTotalTitleSetBytes() {
    return totalTitleSetBytes;
  }

  /**
   * Returns that length if every server had the largest set of this term. A fleet that starts at
   * once becomes known before it has reported its titles.
   */
  public long projectTitleSetBytes() {
    return (long) titleSets.getCount() * maxTitleSetBytes;
  }

  public boolean hasRecord(int member) {
    return rows.get(member, HAS_RECORD);
  }

  public boolean isBanned(int member) {
    return rows.get(member, IS_BANNED);
  }

  /** Returns the process that reported the stored holdings. */
  public long getIncarnation(int source) {
    return rows.get(source, INCARNATION);
  }

  /** Returns the number of the stored holdings, or 0 if an earlier incarnation reported them. */
  public long getSequence(int source, long incarnation) {
    return getIncarnation(source) == incarnation ? rows.get(source, SEQUENCE) : 0;
  }

  /** Returns how long the source had been silent, at least, at the term's start. */
  public int getInheritedSilenceMs(int source) {
    return epoch.getInheritedSilenceMs(rows.get(source, EPOCH_NUMBER));
  }

  /** Returns a server's titles, once it has reported any. */
  public @Nullable TitleSet findTitles(int server) {
    return titleSets.get(server);
  }

  public int getRangeCount(int peer) {
    return rows.getLength(peer, RANGES);
  }

  public long getRange(int peer, int index) {
    return rows.get(peer, RANGES, index);
  }

  public long touchRanges(int peer) {
    return rows.touchList(peer, RANGES);
  }

  /** Returns the exclusive end of the reported pieces from {@code piece} on. */
  public int findEndPiece(int source, int titleId, int piece) {
    if (rows.get(source, HAS_TITLES)) {
      boolean isHeld = Objects.requireNonNull(titleSets.get(source)).containsTitle(titleId);
      return isHeld ? Limits.MAX_PIECE_COUNT : piece;
    }
    int index = countRangesBelow(source, PieceRanges.packRange(titleId, piece + 1, 0)) - 1;
    long range = index < 0 ? 0 : getRange(source, index);
    return PieceRanges.getTitleId(range) == titleId
        ? Math.max(piece, PieceRanges.getEnd(range))
        : piece;
  }

  public boolean hasPiece(int source, int titleId, int piece) {
    return piece >= 0 && findEndPiece(source, titleId, piece) > piece;
  }

  /** Returns the index of the first range whose title id is at least {@code titleId}. */
  public int findFirstIndex(int peer, int titleId) {
    return countRangesBelow(peer, PieceRanges.packRange(titleId, 0, 0));
  }

  public int countRanges(int peer, int titleId) {
    return findFirstIndex(peer, titleId + 1) - findFirstIndex(peer, titleId);
  }

  public int countTitles(int peer) {
    int count = 0;
    int previousTitleId = Members.NO_TITLE;
    for (int i = 0; i < getRangeCount(peer); i++) {
      int titleId = PieceRanges.getTitleId(getRange(peer, i));
      count += titleId == previousTitleId ? 0 : 1;
      previousTitleId = titleId;
    }
    return count;
  }

  /** Returns the holdings from {@code firstScope} on that fit in one reply. */
  public List<Holding> getPage(int member, int firstScope) {
    TitleSet titles = titleSets.get(member);
    Stream<Holding> holdings =
        titles != null
            ? titles.streamHoldings(firstScope)
            : IntStream.range(findFirstIndex(member, firstScope), getRangeCount(member))
                .map(index -> PieceRanges.getTitleId(getRange(member, index)))
                .distinct()
                .mapToObj(titleId -> unpackHolding(member, titleId));
    List<Holding> page = new ArrayList<>();
    int byteCount = 0;
    for (var iterator = holdings.iterator(); iterator.hasNext(); ) {
      Holding holding = iterator.next();
      byteCount += holding.getEncodedLength();
      if (byteCount > Limits.MAX_HOLDINGS_BYTES) {
        break;
      }
      page.add(holding);
    }
    return page;
  }

  /** Stores and logs a peer's {@code update}. */
  public void updatePeer(int peer, long incarnation, HoldingsUpdate update) {
    setSequence(peer, incarnation, update.sequence());
    if (update.baseSequence() == 0) {
      resizeRanges(peer, 0);
    }
    for (int i = 0; i < update.holdings().size(); i++) {
      replaceHolding(peer, update.holdings().get(i));
    }
    writePeerRecord(peer);
  }

  /** Logs only the changed scopes: a new title reaches every server's record at once. */
  public void updateServer(int server, long incarnation, HoldingsUpdate update) {
    setSequence(server, incarnation, update.sequence());
    TitleSet previousTitles = update.baseSequence() == 0 ? null : titleSets.get(server);
    TitleSet titles = previousTitles == null ? new TitleSet() : previousTitles;
    removeTitles(server);
    update.holdings().forEach(titles::replaceHolding);
    addTitles(server, titles);
    if (previousTitles == null) {
      titles.encode(startRecord(server, titles.getEncodedLength()));
      return;
    }
    startServerPatch(server, update.holdings().size());
    for (Holding holding : update.holdings()) {
      int offset = RECORD_PREFIX_BYTES + titles.getBlockOffset(holding.scope());
      titles.encodeBlock(holding.scope(), writer.startPatchPart(offset, TitleSet.BLOCK_BYTES));
    }
  }

  /** Call before acknowledging an exchange, or a later leader would overestimate the silence. */
  public void refreshEpoch(int member) {
    if (!hasRecord(member) || rows.get(member, EPOCH_NUMBER) == epoch.getNumber()) {
      return;
    }
    if (members.isServer(member)) {
      startServerPatch(member, 0);
    } else {
      writePeerRecord(member);
    }
  }

  public void banPeer(int peer) {
    if (!isBanned(peer)) {
      rows.set(peer, IS_BANNED, true);
      writePeerRecord(peer);
    }
  }

  public void deleteRecord(int member) {
    if (hasRecord(member)) {
      writer.deleteRecord(ShardTable.Kind.SOURCE, members.getPeerId(member));
    }
    resizeRanges(member, 0);
    removeTitles(member);
    rows.set(member, HAS_RECORD, false);
    rows.set(member, IS_BANNED, false);
    rows.set(member, SEQUENCE, 0);
  }

  public void loadRecord(int source, ByteBuffer value) {
    int flags = Byte.toUnsignedInt(value.get());
    members.setServer(source, (flags & SERVER_FLAG) != 0);
    rows.set(source, HAS_RECORD, true);
    rows.set(source, EPOCH_NUMBER, flags >> EPOCH_SHIFT);
    rows.set(source, IS_BANNED, (flags & BANNED_FLAG) != 0);
    setSequence(source, value.getLong(), value.getLong());
    if (members.isServer(source)) {
      addTitles(source, TitleSet.decode(value));
      return;
    }
    resizeRanges(source, value.remaining() / Long.BYTES);
    for (int i = 0; i < getRangeCount(source); i++) {
      rows.set(source, RANGES, i, value.getLong());
    }
  }

  private void addTitles(int server, TitleSet titles) {
    titleSets.set(server, titles);
    totalTitleSetBytes += titles.getEncodedLength();
    maxTitleSetBytes = Math.max(maxTitleSetBytes, titles.getEncodedLength());
  }

  private void removeTitles(int member) {
    TitleSet titles = titleSets.get(member);
    if (titles != null) {
      totalTitleSetBytes -= titles.getEncodedLength();
      titleSets.set(member, null);
    }
  }

  private void setSequence(int source, long incarnation, long sequence) {
    rows.set(source, INCARNATION, incarnation);
    rows.set(source, SEQUENCE, sequence);
  }

  private void replaceHolding(int peer, Holding holding) {
    RangeSet pieces = holding.items();
    int firstIndex = findFirstIndex(peer, holding.scope());
    int oldEndIndex = findFirstIndex(peer, holding.scope() + 1);
    int newEndIndex = firstIndex + pieces.getRangeCount();
    if (newEndIndex != oldEndIndex) {
      int laterCount = getRangeCount(peer) - oldEndIndex;
      resizeRanges(peer, Math.max(oldEndIndex, newEndIndex) + laterCount);
      long[] ranges = rows.getArray(peer, RANGES);
      int offset = rows.getOffset(peer, RANGES);
      System.arraycopy(ranges, offset + oldEndIndex, ranges, offset + newEndIndex, laterCount);
      resizeRanges(peer, newEndIndex + laterCount);
    }
    for (int i = 0; i < pieces.getRangeCount(); i++) {
      long range = PieceRanges.packRange(holding.scope(), pieces.getStart(i), pieces.getEnd(i));
      rows.set(peer, RANGES, firstIndex + i, range);
    }
  }

  private void resizeRanges(int peer, int count) {
    totalRangeCount += count - getRangeCount(peer);
    rows.resizeList(peer, RANGES, count);
  }

  /** {@code limit} has an end of 0, so it equals no range. */
  private int countRangesBelow(int peer, long limit) {
    int offset = rows.getOffset(peer, RANGES);
    long[] ranges = rows.getArray(peer, RANGES);
    int rangeCount = getRangeCount(peer);
    if (rangeCount > MAX_SCANNED_RANGE_COUNT) {
      return -Arrays.binarySearch(ranges, offset, offset + rangeCount, limit) - 1 - offset;
    }
    int count = 0;
    for (int i = 0; i < rangeCount; i++) {
      count += ranges[offset + i] < limit ? 1 : 0;
    }
    return count;
  }

  private Holding unpackHolding(int peer, int titleId) {
    RangeSet pieces = RangeSet.EMPTY;
    for (int i = findFirstIndex(peer, titleId); i < findFirstIndex(peer, titleId + 1); i++) {
      long range = getRange(peer, i);
      pieces = pieces.addRange(PieceRanges.getStart(range), PieceRanges.getEnd(range));
    }
    return new Holding(titleId, pieces);
  }

  /** Patches the record's prefix. The caller then writes {@code scopeCount} blocks. */
  private void startServerPatch(int server, int scopeCount) {
    writer.patchRecord(
        ShardTable.Kind.SOURCE,
        members.getPeerId(server),
        1 + scopeCount,
        RECORD_PREFIX_BYTES + scopeCount * TitleSet.BLOCK_BYTES);
    writePrefix(server, writer.startPatchPart(0, RECORD_PREFIX_BYTES));
  }

  private void writePeerRecord(int peer) {
    ByteBuffer value = startRecord(peer, getRangeCount(peer) * Long.BYTES);
    for (int i = 0; i < getRangeCount(peer); i++) {
      value.putLong(getRange(peer, i));
    }
  }

  private ByteBuffer startRecord(int source, int holdingsBytes) {
    rows.set(source, HAS_RECORD, true);
    int length = RECORD_PREFIX_BYTES + holdingsBytes;
    return writePrefix(
        source, writer.putRecord(ShardTable.Kind.SOURCE, members.getPeerId(source), length));
  }

  private ByteBuffer writePrefix(int source, ByteBuffer value) {
    rows.set(source, EPOCH_NUMBER, epoch.getNumber());
    int flags = (members.isServer(source) ? SERVER_FLAG : 0) | (isBanned(source) ? BANNED_FLAG : 0);
    value.put((byte) (flags | (epoch.getNumber() << EPOCH_SHIFT)));
    return value.putLong(getIncarnation(source)).putLong(rows.get(source, SEQUENCE));
  }
}
