package com.sowatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WithdrawalFallbackTest {
  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void shardsAreAskedWhileOnlyAStaleTrackerAnswers() throws IOException {
    WithdrawalFallback fallback = startFallback(false);
    assertThat(fallback.checkTitle(0)).isFalse();

    fallback.runStep(pass -> fallback.recordAnswer(pass.titleId(), true));

    assertThat(fallback.checkTitle(0)).isTrue();
  }

  @Test
  void withdrawalSurvivesARestartUntilTheCatalogueIsCurrent() throws IOException {
    WithdrawalFallback first = startFallback(false);
    first.recordAnswer(0, true);
    first.runStep(_ -> {});
    assertThat(startFallback(false).checkTitle(0)).isTrue();

    startFallback(true).runStep(_ -> {});
    assertThat(startFallback(false).checkTitle(0)).isFalse();
  }

  @Test
  @ExpectedFailure("delivery-2")
  void everyTitleOfALargeServerIsCheckedWithinAMinute() throws IOException {
    WithdrawalFallback fallback = startFallback(false);
    int withdrawnId = 4_000;
    for (int titleId = 0; titleId <= withdrawnId; titleId++) {
      var _ = fallback.checkTitle(titleId);
    }

    for (int step = 0; step < 60_000 / WithdrawalFallback.STEP_INTERVAL.toMillis(); step++) {
      fallback.runStep(
          pass -> fallback.recordAnswer(pass.titleId(), pass.titleId() == withdrawnId));
    }

    assertThat(fallback.checkTitle(withdrawnId)).isTrue();
  }

  private WithdrawalFallback startFallback(boolean isTrackerCurrent) throws IOException {
    MockTracker tracker = resources.push(new MockTracker());
    tracker.addTitle(0, "film");
    tracker.isCurrent = isTrackerCurrent;
    var catalogue = resources.push(new CatalogueFollower(tracker.client, null));
    catalogue.startPolling(MockTracker.TIMEOUT);
    return new WithdrawalFallback(
        catalogue,
        tracker.client,
        new ContentDirectory(directory, Runnable::run),
        KeyRing.generate()::deriveAccessKeys,
        directory.resolve("withdrawals.gz"));
  }
}
