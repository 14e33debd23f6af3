package com.sowatch.cli.media;

import com.sowatch.cli.ConfigOptions;
import com.sowatch.server.web.WebGateway;
import com.sowatch.server.web.WebGatewayConfig;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs {@link WebGateway} from a configuration file. */
@Command(
    name = "web-gateway",
    description = "Relay the datagrams of browsers to trackers over WebSocket, and answer STUN.")
public final class WebGatewayCommand implements Callable<Integer> {
  @Mixin final ConfigOptions config = new ConfigOptions();

  @Override
  public Integer call() throws Exception {
    return config.runRole(WebGatewayConfig.ROLE, WebGatewayConfig.class, this::startGateway);
  }

  private WebGateway startGateway(WebGatewayConfig gatewayConfig) throws IOException {
    WebGateway gateway = WebGateway.start(gatewayConfig);
    config.offerUrlReader(
        WebGatewayConfig.ROLE,
        WebGatewayConfig.class,
        WebGatewayConfig::trackers,
        gateway::setTrackerUrlReader);
    return gateway;
  }
}
