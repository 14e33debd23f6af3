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

  /** Exceeds a kernel tick, which is the resolution of file timestamps. */
  private static final long TIMESTAMP_RESOLUTION_MS = 25;

  @TempDir Path directory;
  @TempDir Path memoryDirectory;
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
    openLog("a1", "b1").extendRecord();
    uptimeMs += HOUR_MS;
    Path file = directory.resolve(OfferLog.FILE_NAME);
    String record = Files.readString(file);
    Files.writeString(file, record.strip());
    assertThat(openLog("a1", "b1").getOfflineMs()).isZero();

    Files.writeString(file, record);
    assertThat(openLog("a1", "b1").getOfflineMs()).isPositive();
    wallClockShiftMs = 0;
    assertThat(openLog("a1", "b1").getOfflineMs()).isZero();
  }

  @Test
  void provesNothingAfterAProcessThatKeptNoRecord() throws IOException, InterruptedException {
    StateDirectory.open(directory).close();
    openLog("a1", "b1").extendRecord();
    Thread.sleep(TIMESTAMP_RESOLUTION_MS);

    // A release without an offer log opens the directory in the same way.
    StateDirectory.open(directory).close();
    uptimeMs += HOUR_MS;

    assertThat(openLog("a1", "b1").getOfflineMs()).isZero();
  }

  @Test
  void provesNothingFromACopyWithAnOldChangeTime() throws IOException, InterruptedException {
    openLog("a1", "b1").extendRecord();
    Thread.sleep(TIMESTAMP_RESOLUTION_MS);

    Path copy = Files.createDirectory(directory.resolve("copy"));
    Files.copy(directory.resolve(OfferLog.FILE_NAME), copy.resolve(OfferLog.FILE_NAME));
    uptimeMs += HOUR_MS;

    assertThat(new OfferLog(copy, createMachine("a1", "b1")).getOfflineMs()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"b1", "b2"})
  void provesNothingAfterARollbackOfALaterProcessesRecord(String laterBoot) throws IOException {
    openLog("a1", "b1").extendRecord();
    Path file = directory.resolve(OfferLog.FILE_NAME);
    String snapshot = Files.readString(file);
    uptimeMs += HOUR_MS;
    openLog("a1", laterBoot).extendRecord();

    Files.writeString(file, snapshot);

    assertThat(openLog("a1", laterBoot).getOfflineMs()).isZero();
  }

  @Test
  void stateDirectoryReadsTheRecordBeforeItsOwnWrites() throws IOException {
    OfferLog.Machine machine = createMachine("a1", "b1");
    try (StateDirectory state = StateDirectory.open(directory, machine)) {
      state.getOfferLog().extendRecord();
    }

    uptimeMs += OfferLog.LEAD_MS + 7_000;

    try (StateDirectory state = StateDirectory.open(directory, machine)) {
      assertThat(state.getOfferLog().getOfflineMs()).isEqualTo(7_000);
    }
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
    return new OfferLog(directory, createMachine(machineId, bootId));
  }

  private OfferLog.Machine createMachine(String machineId, String bootId) {
    // Each boot has its own shared memory.
    Path bootDirectory = memoryDirectory.resolve(bootId);
    bootDirectory.toFile().mkdirs();
    return new OfferLog.Machine(
        machineId,
        bootId,
        () -> uptimeMs,
        () -> System.currentTimeMillis() + wallClockShiftMs,
        bootDirectory);
  }
}
