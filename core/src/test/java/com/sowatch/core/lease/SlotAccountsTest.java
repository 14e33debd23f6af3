package com.sowatch.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.SlotTime;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlotAccountsTest {
  @Test
  void agreesWithSlotTimeThroughRandomLeasesAndOffers() {
    var random = new SplittableRandom(1);
    var rows = new Rows(MemberLayout.ROW, 0);
    var slots = new SlotAccounts(rows);
    int source = rows.addRow();
    List<Long> windows = new ArrayList<>();
    SlotTime leased = SlotTime.NONE;
    SlotTime budget = SlotTime.NONE;
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(4) == 0) {
        int count = random.nextInt(leased.getMaxCount() + 2);
        long cells = random.nextBoolean() ? 0 : createCells(random);
        budget = SlotTime.of(count, cells);
        var update = new HoldingsUpdate(0, 1, true, List.of());
        slots.recordOffer(source, new Offer(1, count, count, 0, 0, update, null, cells, cells, 0));
      } else if (windows.size() <= random.nextInt(step / 1_000 % 2 == 0 ? 80 : 3)) {
        windows.add(createCells(random));
        leased = leased.plusCells(windows.getLast());
        slots.chargeCells(source, windows.getLast(), true);
      } else {
        long cells = windows.remove(random.nextInt(windows.size()));
        leased = leased.minusCells(cells);
        slots.chargeCells(source, cells, false);
      }

      assertThat(slots.getLeasedTime(source)).isEqualTo(leased);
      assertThat(slots.findFreeCells(source)).isEqualTo(budget.findCellsAbove(leased));
      assertThat(slots.isPlainlyWithinLimit(source)).isEqualTo(!leased.exceeds(budget));
      assertThat(slots.countSpareCells(source))
          .isEqualTo(budget.countCells() - leased.countCells());
      assertThat(slots.getMaxBudget(source)).isEqualTo(budget.getMaxCount());
    }
  }

  private static long createCells(SplittableRandom random) {
    return new LeaseWindow(random.nextInt(64), random.nextInt(1, 65)).getCells();
  }
}
