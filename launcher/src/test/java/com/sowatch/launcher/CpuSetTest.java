package com.sowatch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CpuSetTest {
  @Test
  void parsesNumbersAndRanges() {
    assertThat(CpuSet.parse("7,0,2-4").cpus()).containsExactly(0, 2, 3, 4, 7);
    for (String text : List.of("", "1,", "3-1", "-1", "a", "1-2-3", "0-99999999999")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> CpuSet.parse(text))
          .withMessageContaining("'" + text + "'");
    }
  }

  @Test
  void subtractsOnlySubsetsThatLeaveOneCpu() {
    CpuSet all = CpuSet.parse("0-3");

    assertThat(all.subtractSubsets(List.of(CpuSet.parse("0-1"), CpuSet.parse("1"))))
        .isEqualTo(CpuSet.parse("2-3"));
    for (String text : List.of("3-4", "0-3")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> all.subtractSubsets(List.of(CpuSet.parse(text))));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void confinesRunningProcess() throws IOException {
    Process process = new ProcessBuilder("cat").start();
    try {
      var expected =
          new CpuSet(Set.of(CpuSet.readAffinity(process.pid()).cpus().iterator().next()));

      expected.confineProcess(process.pid());

      assertThat(CpuSet.readAffinity(process.pid())).isEqualTo(expected);
    } finally {
      process.destroy();
    }
  }
}
