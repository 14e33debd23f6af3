package com.sowatch.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CommandRunner;
import com.sowatch.cli.demo.DemoReport.Origin;
import com.sowatch.launcher.HomeNetworks;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemoTest {
  @Test
  @Timeout(300)
  void demoMeetsItsConditionsAndLeavesNoProcess() throws InterruptedException {
    List<ProcessHandle> earlierProcesses = ProcessHandle.current().children().toList();

    var result = CommandRunner.tryLocal("demo");

    assertThat(result.status()).as(result.getAllOutput()).isZero();
    assertThat(result.getAllOutput()).contains("Killed tracker", "0 of 120", "12 of 12 viewers");
    assertThat(result.getAllOutput())
        .contains(
            HomeNetworks.findUnshareCommand() == null
                ? "No viewer is behind NAT"
                : "9 of 12 viewers, which supplied");
    assertThat(result.getAllOutput().contains("relayed a piece"))
        .isEqualTo(HomeNetworks.findUnshareCommand() != null);
    assertThat(
            ProcessHandle.current()
                .children()
                .filter(child -> child.info().command().orElse("").endsWith("java")))
        .isSubsetOf(earlierProcesses);
  }

  @ParameterizedTest
  @CsvSource({
    "51, 1, 2, 1, 1, 1, were late",
    "50, 1, 2, 0, 1, 1, no more than half",
    "51, 1, 2, 0, 0, 0, no corrupt piece",
    "51, 1, 2, 0, 2, 1, not fetched again",
    "51, 1, 1, 0, 1, 1, exact copy",
    "51, 0, 2, 0, 1, 1, no peer behind NAT"
  })
  void eachMissedConditionIsAFailure(
      long peerBytes,
      long natPeerBytes,
      int intactCount,
      int lateCount,
      int rejectedCount,
      int refetchedCount,
      String expectedText) {
    var bytes = Map.of("isp-a", Map.of(Origin.SAME_ISP_PEER, peerBytes, Origin.SERVER, 50L));
    var report =
        new DemoReport(
            bytes,
            2,
            1,
            natPeerBytes,
            1,
            intactCount,
            10,
            lateCount,
            rejectedCount,
            refetchedCount);

    assertThat(report.listFailures()).singleElement().asString().contains(expectedText);
  }
}
