package com.sowatch.server;

import com.sowatch.admin.AdminSettings;
import com.sowatch.configuration.Default;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of {@code sowatch server}.
 *
 * @param listenAddress where viewers fetch pieces; datagrams to trackers leave from its address
 * @param slotCount concurrent uploads; the uplink must carry 8 Mbit/s for each
 * @param credentialFile a credential with the role SERVER; read again when it changes
 * @param accessKeysFile verifies access passes; read again when it changes
 * @param trackers the admin API, which is asked for the shards' addresses at startup
 * @param drainSeconds how long a stop waits for viewers to move to other sources
 * @param healthAddress serves {@code /healthz}, {@code /readyz} and {@code /metrics}
 * @param healthTls required if {@code healthAddress} is not on loopback
 */
public record ServerConfig(
    @Default("127.0.0.1:7410") Endpoint listenAddress,
    Path contentDirectory,
    @Default("100") int slotCount,
    Path credentialFile,
    Path accessKeysFile,
    AdminSettings trackers,
    @Default("35") int drainSeconds,
    @Default("127.0.0.1:7411") Endpoint healthAddress,
    @Nullable TlsFiles healthTls) {
  public static final String ROLE = "server";

  public ServerConfig {
    Arguments.checkRange("slotCount", slotCount, 1, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("drainSeconds", drainSeconds, 0, 3_600);
  }
}
