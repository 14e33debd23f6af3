package com.sowatch.lab.check;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Loads the scenarios beside this class. */
public final class TestScenarios {
  private TestScenarios() {}

  public static Scenario loadScenario(String name) {
    try {
      return ScenarioLoader.loadScenario(Path.of("src/test/resources/checker", name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
