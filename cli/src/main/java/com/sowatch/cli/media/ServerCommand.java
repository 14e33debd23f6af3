package com.sowatch.cli.media;

import com.sowatch.cli.ConfigOptions;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import java.io.IOException;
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
    config.offerUrlReader(
        ServerConfig.ROLE, ServerConfig.class, ServerConfig::trackers, server::setTrackerUrlReader);
    return server;
  }
}
