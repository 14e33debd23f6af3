package com.sowatch.launcher;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.web.WebGateway;
import com.sowatch.server.web.WebGatewayConfig;
import com.sowatch.source.runtime.Shutdown;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The entry point of a launched server, account service or web gateway: its role, then its
 * configuration.
 */
final class DeliveryProcess {
  private DeliveryProcess() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String role = arguments[0];
    Path file = Path.of(arguments[1]);
    Shutdown.runUntilSignal(
        switch (role) {
          case ServerConfig.ROLE ->
              ContentServer.start(ConfigLoader.loadConfig(file, role, ServerConfig.class));
          case WebGatewayConfig.ROLE ->
              WebGateway.start(ConfigLoader.loadConfig(file, role, WebGatewayConfig.class));
          default -> AccountService.start(ConfigLoader.loadConfig(file, role, AccountConfig.class));
        });
  }
}
