package com.sowatch.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.CostScale;
import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HolderIndexTest {
  private static final int GROUP_COUNT = 50_000;

  /** The positions have a table of their own, whose rows have the members' indexes. */
  private static final RowLayout LAYOUT = new RowLayout();

  private static final ListColumn POSITIONS = LAYOUT.addSegment(2).addList(10);

  private record Holder(int member, List<Long> ranges) {}

  /** An address's low bits are its group, and groups are in the order of their codes. */
  private record LinearTopology() implements Topology {
    @Override
    public long getVersion() {
      return 1;
    }

    @Override
    public int getGroupCount() {
      return GROUP_COUNT;
    }

    @Override
    public int findGroup(long addressHigh, long addressLow) {
      return (int) addressLow;
    }

    @Override
    public float getCost(int sourceGroup, int viewerGroup) {
      return 1;
    }

    @Override
    public CostScale getCostScale() {
      return MapTopology.EMPTY.getCostScale();
    }

    @Override
    public int getLocalityCode(int group) {
      return group << 16;
    }

    @Override
    public boolean hasSameLocations(Topology other) {
      return true;
    }

    @Override
    public String getGroupName(int group) {
      return "group";
    }

    @Override
    public String getIspName(int group) {
      return "isp";
    }
  }

  /** One trie and its members. */
  private static final class Trie {
    final Rows rows = new Rows(MemberLayout.ROW, 0);
    final Members members = new Members(rows, 0);
    final Locator locator = new Locator(rows, members, new LinearTopology());
    final Rows positionRows = new Rows(LAYOUT, 0);
    final HolderIndex index = new HolderIndex(positionRows, POSITIONS, locator);
    final int root = index.addTrie(0);

    int addHolder(int group, List<Long> ranges) {
      int holder = members.addMember(members.getCount());
      positionRows.addRow();
      members.replaceAddress(holder, new Endpoint(0, group, 0));
      index.addHolder(holder, ranges.size());
      for (int i = 0; i < ranges.size(); i++) {
        index.addRange(root, holder, i, ranges.get(i), 0);
      }
      return holder;
    }

    /** Returns the groups that a search visits, if each is an acceptable candidate. */
    List<Integer> searchGroups(int group, int firstPiece) {
      List<Integer> groups = new ArrayList<>();
      index.search(
          root,
          (long) group << 47,
          firstPiece,
          firstPiece + 1,
          (holder, _) -> groups.add(locator.locateMember(holder)));
      return groups;
    }
  }

  @Property(tries = 30, seed = "2")
  void findsExactlyTheCoveringRangesThroughSplitsAndMerges(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var trie = new Trie();
    List<Holder> holders = new ArrayList<>();
    for (int step = 0; step < 3_000; step++) {
      long range = createRange(random);
      int start = PieceRanges.getStart(range);
      if (holders.isEmpty() || random.nextInt(3_000) > step + 600) {
        // The ranges of one holder share a key, so many of them fill a leaf that cannot split.
        List<Long> ranges = new ArrayList<>(List.of(range));
        for (int count = step % 500 == 0 ? 100 : random.nextInt(8) / 7; count > 0; count--) {
          ranges.add(createRange(random));
        }
        int group = random.nextInt(GROUP_COUNT) >> random.nextInt(16);
        holders.add(new Holder(trie.addHolder(group, ranges), ranges));
      } else if (random.nextBoolean()) {
        trie.index.removeHolder(holders.remove(random.nextInt(holders.size())).member(), _ -> {});
      } else {
        Holder holder = holders.get(random.nextInt(holders.size()));
        int index = random.nextInt(holder.ranges().size());
        holder.ranges().set(index, range);
        trie.index.updateRange(holder.member(), index, start, PieceRanges.getEnd(range));
      }
      if (step % 20 == 0) {
        List<Integer> found = new ArrayList<>();
        trie.index.search(
            trie.root,
            random.nextLong() >>> 1,
            start,
            start + 2,
            (holder, _) -> !found.add(holder));
        assertThat(found.stream().sorted().toList()).isEqualTo(listCoveringHolders(holders, start));
      }
    }
    List<Integer> emptyRoots = new ArrayList<>();
    holders.add(new Holder(trie.addHolder(0, List.of(createRange(random))), List.of()));
    holders.forEach(holder -> trie.index.removeHolder(holder.member(), emptyRoots::add));
    assertThat(emptyRoots).containsExactly(trie.root);
  }

  @Test
  void visitsABoundedNumberOfTheNearestRangesInALargeSwarm() {
    var trie = new Trie();
    for (int i = 0; i < 2 * GROUP_COUNT; i++) {
      trie.addHolder(i / 2, List.of(PieceRanges.packRange(0, 0, 10)));
    }

    assertThat(trie.searchGroups(25_000, 3))
        .hasSizeLessThan(300)
        .contains(25_000)
        .allMatch(group -> Math.abs(group - 25_000) < 256);
  }

  @Test
  void findsTheOnlyHolderThatIsAheadInALargeSwarm() {
    var trie = new Trie();
    for (int i = 0; i < 2 * GROUP_COUNT; i++) {
      trie.addHolder(i / 2, List.of(PieceRanges.packRange(0, 0, i == 99_000 ? 11 : 10)));
    }

    assertThat(trie.searchGroups(0, 10)).containsExactly(49_500);
  }

  @Test
  void visitsTheRangesBelowTheLimitLowestScoreFirst() {
    var trie = new Trie();
    for (int end : new int[] {40, 20, 60, 10, 50, 30}) {
      trie.addHolder(end, List.of(PieceRanges.packRange(0, 0, end)));
    }
    List<Integer> groups = new ArrayList<>();

    trie.index.search(
        trie.root,
        0,
        0,
        1,
        new HolderIndex.Visitor() {
          @Override
          public boolean visitRange(int holder, float score) {
            return groups.add(trie.locator.locateMember(holder));
          }

          @Override
          public float scoreRange(int group, int endPiece) {
            return endPiece / 100f;
          }

          @Override
          public float getScoreLimit() {
            return 0.5f;
          }
        });

    assertThat(groups).containsExactly(10, 20, 30, 40);
  }

  @Test
  void scoresOnlyTheGroupsThatShareEnoughBitsToBeatTheLimit() {
    var trie = new Trie();
    for (int group = 0; group < 1_000; group++) {
      trie.addHolder(group, List.of(PieceRanges.packRange(0, 0, 10)));
    }
    List<Integer> groups = new ArrayList<>();

    trie.index.search(
        trie.root,
        501L << 47,
        0,
        1,
        new HolderIndex.Visitor() {
          @Override
          public boolean visitRange(int holder, float score) {
            return false;
          }

          @Override
          public float scoreRange(int group, int endPiece) {
            groups.add(group);
            return 0;
          }

          @Override
          public float getScoreLimit() {
            return 1;
          }

          @Override
          public int findMinSharedBitCount(float scoreLimit) {
            return 14;
          }
        });

    assertThat(groups).containsExactlyInAnyOrder(500, 501, 502, 503);
  }

  private static List<Integer> listCoveringHolders(List<Holder> holders, int start) {
    return holders.stream()
        .flatMap(holder ->
            holder.ranges().stream()
                .filter(range ->
                    PieceRanges.getStart(range) <= start && PieceRanges.getEnd(range) >= start + 2)
                .map(_ -> holder.member()))
        .toList();
  }

  private static long createRange(SplittableRandom random) {
    int start = random.nextInt(100);
    return PieceRanges.packRange(0, start, start + 1 + random.nextInt(20));
  }
}
