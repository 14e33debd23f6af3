package com.sowatch.alto;

import com.google.common.primitives.UnsignedLong;
import com.sowatch.alto.SortedPrefixes.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Longest-prefix match by binary search: nested prefixes are flattened into disjoint ranges. */
final class PrefixTable {
  /** The addresses from {@code first} to {@code last}, all in {@code group}. */
  record Range(Address first, Address last, int group) {
    double countAddresses() {
      long borrow = Long.compareUnsigned(last.low(), first.low()) < 0 ? 1 : 0;
      return UnsignedLong.fromLongBits(last.high() - first.high() - borrow).doubleValue() * 0x1p64
          + UnsignedLong.fromLongBits(last.low() - first.low()).doubleValue()
          + 1;
    }
  }

  private long[] startHighs = {};
  private long[] startLows = {};
  private char[] groups = {};
  private int rangeCount;

  /** Addresses outside every prefix get the group {@code pids.size()}. */
  PrefixTable(List<Pid> pids, SortedPrefixes entries) {
    resizeArrays(2 * entries.getCount());
    Deque<Entry> enclosingEntries = new ArrayDeque<>();
    for (int index = 0; index < entries.getCount(); index++) {
      Entry entry = entries.getEntry(index);
      while (!enclosingEntries.isEmpty()
          && !enclosingEntries.getFirst().prefix().containsPrefix(entry.prefix())) {
        closeInnermostEntry(enclosingEntries);
      }
      Entry parent = enclosingEntries.peekFirst();
      if (parent != null && parent.prefix().equals(entry.prefix())) {
        checkDuplicate(pids, entries.getEntry(index - 1), entry);
        continue;
      }
      appendRange(entry.prefix().high(), entry.prefix().low(), entry.group());
      enclosingEntries.addFirst(entry);
    }
    while (enclosingEntries.size() > 1) {
      closeInnermostEntry(enclosingEntries);
    }
    resizeArrays(rangeCount);
  }

  private static void checkDuplicate(List<Pid> pids, Entry first, Entry second) {
    if (first.isIpv6() == second.isIpv6()
        && first.group() != second.group()
        && second.group() != pids.size()) {
      throw AltoException.forFieldValue(
          "network-map/" + pids.get(second.group()).name(),
          second.prefix(),
          "is also in PID " + pids.get(first.group()).name() + "; a prefix belongs to one PID");
    }
  }

  private void closeInnermostEntry(Deque<Entry> enclosingEntries) {
    Address last = enclosingEntries.removeFirst().prefix().getLastAddress();
    if (last.high() != -1 || last.low() != -1) {
      Address next = last.getSuccessor();
      appendRange(next.high(), next.low(), enclosingEntries.getFirst().group());
    }
  }

  private void appendRange(long high, long low, int group) {
    if (rangeCount > 0 && startHighs[rangeCount - 1] == high && startLows[rangeCount - 1] == low) {
      rangeCount--;
    }
    if (rangeCount == 0 || groups[rangeCount - 1] != group) {
      startHighs[rangeCount] = high;
      startLows[rangeCount] = low;
      groups[rangeCount++] = (char) group;
    }
  }

  private void resizeArrays(int length) {
    startHighs = Arrays.copyOf(startHighs, length);
    startLows = Arrays.copyOf(startLows, length);
    groups = Arrays.copyOf(groups, length);
  }

  int findGroup(long high, long low) {
    return groups[findRange(high, low)];
  }

  /** Divides the addresses from {@code first} to {@code last} by group. */
  List<Range> listRanges(Address first, Address last) {
    List<Range> ranges = new ArrayList<>();
    int lastIndex = findRange(last.high(), last.low());
    Address start = first;
    for (int index = findRange(first.high(), first.low()); index < lastIndex; index++) {
      var next = new Address(startHighs[index + 1], startLows[index + 1]);
      var end = new Address(next.low() == 0 ? next.high() - 1 : next.high(), next.low() - 1);
      ranges.add(new Range(start, end, groups[index]));
      start = next;
    }
    ranges.add(new Range(start, last, groups[lastIndex]));
    return ranges;
  }

  private int findRange(long high, long low) {
    int firstIndex = 0;
    int lastIndex = rangeCount - 1;
    while (firstIndex < lastIndex) {
      int index = (firstIndex + lastIndex + 1) >>> 1;
      int order =
          startHighs[index] != high
              ? Long.compareUnsigned(startHighs[index], high)
              : Long.compareUnsigned(startLows[index], low);
      if (order <= 0) {
        firstIndex = index;
      } else {
        lastIndex = index - 1;
      }
    }
    return firstIndex;
  }

  boolean hasSameRanges(PrefixTable other) {
    return Arrays.equals(groups, other.groups)
        && Arrays.equals(startHighs, other.startHighs)
        && Arrays.equals(startLows, other.startLows);
  }
}
