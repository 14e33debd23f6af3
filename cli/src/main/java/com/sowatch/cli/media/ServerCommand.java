package com.sowatch.cli.media;

import com.sowatch.cli.ConfigOptions;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs {@link ContentServer} from a configuration file. */
@Command(name = "server", description = "Serve the pieces and manifests of a content directory.")
public final class ServerCommand implements Callable<Integer> {
  @Mixin final ConfigOptions config = new ConfigOptions();

  @Override
  public Integer call() throws Exception {
    return config.runRole(ServerConfig.ROLE, ServerConfig.class, this::startServer);
  }

  private ContentServer startServer(ServerConfig serverConfig) throws IOException {
    ContentServer server = ContentServer.start(serverConfig);
    Path file = config.getFile();
    // A second read of a pipe would block.
    if (Files.isRegularFile(file)) {
      server.setTrackerUrlReader(() ->
          ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class)
              .trackers()
              .shuffleUrls()
              .urls());
    }
    return server;
  }
}
