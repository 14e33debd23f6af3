package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HoldingsLogTest {
  /** A shard's copy, by the contract of {@link HoldingsUpdate}. */
  private static final class StoredHoldings {
    final Map<Integer, RangeSet> itemsByScope = new HashMap<>();
    long sequence;

    long applyUpdate(HoldingsUpdate update) {
      if (update.baseSequence() <= sequence && sequence < update.sequence()) {
        if (update.baseSequence() == 0) {
          itemsByScope.clear();
        }
        update.holdings().forEach(holding -> putHolding(itemsByScope, holding));
        sequence = update.sequence();
      }
      return sequence;
    }
  }

  private final SequenceCounter counter = new SequenceCounter();
  private final HoldingsLog log = new HoldingsLog(counter);
  private final StoredHoldings stored = new StoredHoldings();

  @Test
  void peerStaysWithinTheLimitsOfAShard() {
    RangeSet fragments = RangeSet.of(IntStream.range(0, 64).toArray());
    for (RangeSet items : List.of(RangeSet.of(0, 1), fragments)) {
      IntStream.range(0, 3_000).forEach(scope -> log.putHolding(new Holding(scope, items)));
      while (!log.buildUpdate().holdings().isEmpty()) {
        synchronizeLog(log, stored);
      }
      assertThat(stored.itemsByScope).hasSize(Limits.MAX_SCOPE_COUNT);
    }
    assertThat(stored.itemsByScope.values().stream().mapToInt(RangeSet::getRangeCount).sum())
        .isEqualTo(8_192);
  }

  @Test
  void sendsOnlyUnacknowledgedChanges() {
    log.putHolding(new Holding(1, RangeSet.of(0, 5)));
    synchronizeLog(log, stored);
    log.putHolding(new Holding(1, RangeSet.of(0, 5)));
    log.putHolding(new Holding(2, RangeSet.of(0, 1)));

    assertThat(log.buildUpdate().holdings()).containsExactly(new Holding(2, RangeSet.of(0, 1)));
  }

  @Test
  void incompleteUpdateAfterReductionOutranksEarlierUpdates() {
    log.putHolding(new Holding(0, RangeSet.of(0, 5)));
    HoldingsUpdate earlier = log.buildUpdate();
    for (int scope = 1; scope < Limits.MAX_HOLDINGS_BYTES; scope++) {
      log.putHolding(new Holding(scope, RangeSet.of(0, 5)));
    }
    HoldingsUpdate earlierIncomplete = log.buildUpdate();

    long reductionSequence = log.advanceSequence();

    HoldingsUpdate update = log.buildUpdate();
    assertThat(update.isComplete()).isFalse();
    assertThat(update.sequence()).isGreaterThanOrEqualTo(reductionSequence);
    assertThat(reductionSequence)
        .isGreaterThan(earlier.sequence())
        .isGreaterThan(earlierIncomplete.sequence());
  }

  @Test
  void keepsEvictionUntilAcknowledged() {
    log.putHolding(new Holding(1, RangeSet.of(0, 5)));
    log.putHolding(new Holding(1, RangeSet.EMPTY));
    assertThat(log.isEmpty()).isFalse();

    synchronizeLog(log, stored);

    assertThat(log.isEmpty()).isTrue();
  }

  @Test
  void splitsLargeHoldingsOverSeveralUpdates() {
    for (int scope = 0; scope < 1_000; scope++) {
      log.putHolding(new Holding(scope, RangeSet.of(0, 900)));
    }
    assertThat(log.buildUpdate().isComplete()).isFalse();

    synchronizeLog(log, stored);

    assertThat(stored.itemsByScope).hasSize(1_000);
  }

  @Test
  void newRegistrationReplacesEarlierOneDespiteReplay() {
    log.putHolding(new Holding(1, RangeSet.of(0, 5)));
    HoldingsUpdate replay = log.buildUpdate();
    synchronizeLog(log, stored);
    HoldingsLog reopened = new HoldingsLog(counter);
    reopened.putHolding(new Holding(2, RangeSet.of(0, 1)));

    synchronizeLog(reopened, stored);
    stored.applyUpdate(replay);

    assertThat(stored.itemsByScope).containsOnlyKeys(2);
  }

  @Property(tries = 50, seed = "1")
  void matchingSequenceImpliesEqualHoldingsDespiteLossReplayAndExpiry(@ForAll long seed) {
    Random random = new Random(seed);
    HoldingsLog randomLog = new HoldingsLog(new SequenceCounter());
    StoredHoldings copy = new StoredHoldings();
    Map<Integer, RangeSet> expected = new HashMap<>();
    List<HoldingsUpdate> sent = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      for (int i = random.nextInt(8) == 0 ? 200 : random.nextInt(3); i > 0; i--) {
        Holding holding =
            new Holding(
                random.nextInt(300),
                random.nextInt(3) == 0 ? RangeSet.EMPTY : RangeSet.of(step, 1_000));
        randomLog.putHolding(holding);
        putHolding(expected, holding);
      }
      copy = random.nextInt(30) == 0 ? new StoredHoldings() : copy;
      HoldingsUpdate update = randomLog.buildUpdate();
      sent.add(update);
      copy.applyUpdate(sent.get(random.nextInt(sent.size())));
      if (random.nextInt(4) > 0) {
        copy.applyUpdate(update);
        if (random.nextInt(4) > 0) {
          randomLog.onAcknowledged(copy.sequence);
        }
      }
      if (update.isComplete() && update.sequence() == copy.sequence) {
        assertThat(copy.itemsByScope).isEqualTo(expected);
      }
    }
    synchronizeLog(randomLog, copy);
    assertThat(copy.itemsByScope).isEqualTo(expected);
  }

  private static void synchronizeLog(HoldingsLog source, StoredHoldings copy) {
    for (int round = 0; round < 20; round++) {
      HoldingsUpdate update = source.buildUpdate();
      assertThat(update.holdings().stream().mapToInt(Holding::getEncodedLength).sum())
          .isLessThanOrEqualTo(Limits.MAX_HOLDINGS_BYTES);
      source.onAcknowledged(copy.applyUpdate(update));
    }
  }

  private static void putHolding(Map<Integer, RangeSet> itemsByScope, Holding holding) {
    itemsByScope.put(holding.scope(), holding.items());
    itemsByScope.remove(holding.scope(), RangeSet.EMPTY);
  }
}
