package com.sowatch.launcher;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.protocol.io.Json;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machine's {@code prometheus}, if it has one, as the history of a local cluster's reports. */
public final class LocalPrometheus implements AutoCloseable {
  private final @Nullable Path program = findProgram();
  private final PortBlock ports;
  private @Nullable ChildProcess process;

  /** Reserves its port, which the trackers' configuration must name before it can scrape them. */
  public LocalPrometheus() throws IOException {
    ports = PortBlock.reserve();
  }

  public boolean isInstalled() {
    return program != null;
  }

  /** Returns the keys to add to each tracker's configuration. */
  public Map<String, Object> getTrackerConfig() {
    return isInstalled() ? Map.of("prometheus_url", "http://" + ports.getAddress(0)) : Map.of();
  }

  /** Starts scraping the cluster's trackers, with its data in the cluster's directory. */
  public void start(LocalCluster cluster) throws IOException {
    if (program == null) {
      return;
    }
    List<String> targets =
        cluster.getAdminSettings().urls().stream().map(URI::getAuthority).toList();
    Map<String, Object> config =
        Map.of(
            "global", Map.of("scrape_interval", "5s"),
            "scrape_configs",
                List.of(
                    Map.of(
                        "job_name",
                        "sowatch-tracker",
                        "static_configs",
                        List.of(Map.of("targets", targets)))));
    Path directory = cluster.getDirectory();
    Path configFile =
        Files.writeString(
            directory.resolve("prometheus.yaml"),
            ConfigLoader.formatYaml(Json.MAPPER.valueToTree(config)));
    process =
        ChildProcess.startCommand(
            List.of(
                program.toString(),
                "--config.file=" + configFile,
                "--storage.tsdb.path=" + directory.resolve("prometheus"),
                "--web.listen-address=" + ports.getAddress(0)),
            directory.resolve("prometheus.log"));
  }

  @Override
  public void close() throws IOException {
    if (process != null) {
      process.kill();
    }
    ports.close();
  }

  private static @Nullable Path findProgram() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .filter(directory -> !directory.isEmpty())
        .map(directory -> Path.of(directory, "prometheus"))
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .findFirst()
        .orElse(null);
  }
}
