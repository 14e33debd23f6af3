package com.sowatch.cli;

import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.TrackerDiscovery;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.source.runtime.FatalErrors;
import com.sowatch.source.runtime.Shutdown;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The options of a command that runs a role from a configuration file. */
public final class ConfigOptions {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Option(
      names = {"-c", "--config"},
      required = true,
      paramLabel = "FILE",
      description = "The YAML configuration file.")
  Path file;

  @Option(
      names = "--print-config",
      description =
          "Check the configuration file, but none that it names, print its values and exit.")
  boolean isPrintOnly;

  @Mixin final OutputOptions output = new OutputOptions();

  /** Starts a role's process. */
  @FunctionalInterface
  public interface RoleStarter<T> {
    AutoCloseable startRole(T config) throws Exception;
  }

  /** Returns the values that a role would run with. */
  @FunctionalInterface
  public interface ConfigDescriber<T> {
    JsonNode describeConfig(T config) throws IOException;
  }

  public Path getFile() {
    return file;
  }

  /** Gives {@code receiver} a reader of the file's current {@code trackers.urls}. */
  public <T extends Record> void offerUrlReader(
      String role,
      Class<T> type,
      Function<T, AdminSettings> trackers,
      Consumer<TrackerDiscovery.UrlReader> receiver) {
    // A second read of a pipe would block.
    if (Files.isRegularFile(file)) {
      receiver.accept(
          () -> trackers.apply(ConfigLoader.loadConfig(file, role, type)).shuffleUrls().urls());
    }
  }

  /** Starts the role and runs it until SIGTERM or SIGINT, or only prints its configuration. */
  public <T extends Record> int runRole(String role, Class<T> type, RoleStarter<T> starter)
      throws Exception {
    return runRole(role, type, starter, ConfigLoader::describeConfig);
  }

  /** For a role whose effective values also depend on its stored data. */
  public <T extends Record> int runRole(
      String role, Class<T> type, RoleStarter<T> starter, ConfigDescriber<T> describer)
      throws Exception {
    T config = ConfigLoader.loadConfig(file, role, type);
    if (isPrintOnly) {
      JsonNode values = describer.describeConfig(config);
      output.printResult(values, ConfigLoader.formatYaml(values));
    } else {
      FatalErrors.installHandler(); // A role starts threads that would outlast a failed start.
      Shutdown.runUntilSignal(starter.startRole(config));
    }
    return 0;
  }
}
