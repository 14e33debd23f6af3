package com.sowatch.client.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OfferLogTest {
  private static final long HOUR_MS = 3_600_000;

  @TempDir Path directory;
  private long uptimeMs = 5 * HOUR_MS;
  private long wallClockShiftMs = 24 * HOUR_MS;

  @Test
  void provesTheTimeSinceTheRecordsEndOnTheSameBoot() {
    openLog("a1", "b1").extendRecord();

    uptimeMs += OfferLog.LEAD_MS + 7_000;

    assertThat(openLog("a1", "b1").getOfflineMs()).isEqualTo(7_000);
  }

  @Test
  void provesOnlyTheUptimeAfterAReboot() {
    openLog("a1", "b1").extendRecord();

    uptimeMs = 30_000;

    assertThat(openLog("a1", "b2").getOfflineMs()).isEqualTo(30_000);
  }

  @ParameterizedTest
  @CsvSource({"a1, b1, a2, b2", "'', b1, '', b2", "a1, '', a1, ''"})
  void provesNothingOnAnotherOrAnUnknownMachine(
      String firstId, String firstBoot, String secondId, String secondBoot) {
    openLog(firstId, firstBoot).extendRecord();

    uptimeMs += HOUR_MS;

    assertThat(openLog(secondId, secondBoot).getOfflineMs()).isZero();
  }

  @Test
  void provesNothingFromAMissingDamagedOrJustRestoredRecord() throws IOException {
    assertThat(openLog("a1", "b1").getOfflineMs()).isZero();
    Files.writeString(directory.resolve(OfferLog.FILE_NAME), "a1 b1 12");
    assertThat(openLog("a1", "b1").getOfflineMs()).isZero();

    Files.writeString(directory.resolve(OfferLog.FILE_NAME), "a1 b1 12\n");
    assertThat(openLog("a1", "b1").getOfflineMs()).isPositive();
    wallClockShiftMs = 0;
    assertThat(openLog("a1", "b1").getOfflineMs()).isZero();
  }

  @Test
  void allowsOffersOnlyAsFarAsTheRecordReaches() {
    OfferLog log = openLog("a1", "b1");
    assertThat(log.isOfferAllowed()).isFalse();

    log.extendRecord();
    uptimeMs += OfferLog.LEAD_MS - 1;
    assertThat(log.isOfferAllowed()).isTrue();

    uptimeMs++;
    assertThat(log.isOfferAllowed()).isFalse();
  }

  private OfferLog openLog(String machineId, String bootId) {
    return new OfferLog(
        directory,
        new OfferLog.Machine(
            machineId,
            bootId,
            () -> uptimeMs,
            () -> System.currentTimeMillis() + wallClockShiftMs));
  }
}
