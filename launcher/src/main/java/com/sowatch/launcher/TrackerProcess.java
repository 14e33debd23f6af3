package com.sowatch.launcher;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.source.runtime.FatalErrors;
import com.sowatch.source.runtime.Shutdown;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.nio.file.Path;

/** The entry point of a launched tracker. The command-line module is above this one. */
final class TrackerProcess {
  private TrackerProcess() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    FatalErrors.installHandler();
    Shutdown.runUntilSignal(
        Tracker.start(
            ConfigLoader.loadConfig(
                Path.of(arguments[0]), TrackerConfig.ROLE, TrackerConfig.class)));
  }
}
