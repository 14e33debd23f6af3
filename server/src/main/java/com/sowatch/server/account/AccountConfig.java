package com.sowatch.server.account;

import com.sowatch.admin.AdminSettings;
import com.sowatch.configuration.Default;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.ExchangeJson;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of {@code sowatch account}.
 *
 * @param tls required if {@code listenAddress} is not on loopback
 * @param keyRingFile the cluster's master keys; read again when it changes
 * @param credentialSeconds the validity of credentials and access passes
 * @param attestsRequestedAddresses lets a caller claim any address, and so advertise any host as a
 *     source; only for a service whose callers are trusted proxies
 * @param exchangeUrls the public URLs of the trackers' exchange listeners, for viewers without UDP
 */
public record AccountConfig(
    @Default("127.0.0.1:7420") Endpoint listenAddress,
    @Nullable TlsFiles tls,
    Path keyRingFile,
    AdminSettings trackers,
    @Default("3600") int credentialSeconds,
    @Default("false") boolean attestsRequestedAddresses,
    @Default("[]") List<URI> exchangeUrls) {
  public static final String ROLE = "account";

  public AccountConfig {
    Arguments.checkRange("credentialSeconds", credentialSeconds, 120, 7 * 86_400);
    exchangeUrls.forEach(ExchangeJson::checkUrl);
  }
}
