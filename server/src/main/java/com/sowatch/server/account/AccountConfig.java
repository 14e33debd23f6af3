package com.sowatch.server.account;

import com.sowatch.admin.AdminSettings;
import com.sowatch.configuration.Default;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.ExchangeJson;
import com.sowatch.server.origin.OriginSigning;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of {@code sowatch account}.
 *
 * @param tls required if {@code listenAddress} is not on loopback
 * @param accountKeysFile the output of {@code sowatch keys account}; read again when it changes
 * @param keyRingFile refused, because the master keys would let this host act as an operator
 * @param credentialSeconds the validity of credentials, and up to an hour of access passes
 * @param attestsRequestedAddresses lets a caller claim any address, and so advertise any host as a
 *     source; only for a service whose callers are trusted proxies
 * @param exchangeUrls the public URLs of the trackers' exchange listeners, for viewers without UDP
 * @param healthAddress serves the metrics, which viewers must not see. It is off by default, since
 *     several services may share a host; set it wherever Prometheus runs
 * @param trustedProxies the addresses or prefixes whose {@code forwardedHeader} names the viewer
 * @param grantsCopies grants titles by id alone, which copies inside ISPs need. It is off by
 *     default, since it lets a viewer list and play all titles that it may watch; set it if that is
 *     public
 * @param includesDescriptors lets a request for a credential get a descriptor too, which saves a
 *     join one round trip; see journal/join-cost.md. It is off by default, since a proxy may
 *     authorize titles by the path of descriptors; set it unless one does
 * @param login the identity provider whose tokens every viewer needs
 * @param publicCatalogue allows a service without {@code login} beyond loopback, so that anyone who
 *     reaches it can watch every title; set it for free content, or behind an authorizing proxy
 * @param originSigning for origins that need signed URLs
 * @param originTrustFile PEM certificates for the checks of origins, instead of the JDK's
 * @param web without it, no page of another origin can call the service
 */
public record AccountConfig(
    @Default("127.0.0.1:7420") Endpoint listenAddress,
    @Nullable TlsFiles tls,
    @Nullable Path accountKeysFile,
    @Nullable Path keyRingFile,
    AdminSettings trackers,
    @Default("3600") int credentialSeconds,
    @Default("false") boolean attestsRequestedAddresses,
    @Default("[]") List<URI> exchangeUrls,
    @Nullable Endpoint healthAddress,
    @Nullable TlsFiles healthTls,
    @Default("[]") List<String> trustedProxies,
    @Default("x_forwarded_for") ForwardedHeader forwardedHeader,
    @Default("false") boolean grantsCopies,
    @Default("false") boolean includesDescriptors,
    @Nullable LoginConfig login,
    @Default("false") boolean publicCatalogue,
    @Default("[]") List<OriginSigning> originSigning,
    @Nullable Path originTrustFile,
    @Nullable WebSettings web) {
  public static final String ROLE = "account";

  /** Only one is read, because a proxy passes on whatever a client put in the other. */
  public enum ForwardedHeader {
    X_FORWARDED_FOR,
    FORWARDED
  }

  public AccountConfig {
    if (keyRingFile != null || accountKeysFile == null) {
      throw new IllegalArgumentException(
          (keyRingFile == null
                  ? "account_keys_file is missing;"
                  : "key_ring_file would let this host issue operators' credentials; remove it,")
              + " run `sowatch keys account --key-file cluster.keys --output account.keys` where"
              + " the key ring is, and set account_keys_file to the output");
    }
    if (login != null && publicCatalogue) {
      throw new IllegalArgumentException("login and public_catalogue exclude each other");
    }
    if (login == null
        && !publicCatalogue
        && !listenAddress.toSocketAddress().getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "login is missing, so anyone who reaches "
              + listenAddress
              + " could watch every title; add a login section (see docs/launch.md), or set"
              + " public_catalogue: true");
    }
    Arguments.checkRange("credentialSeconds", credentialSeconds, 120, 7 * 86_400);
    exchangeUrls.forEach(ExchangeJson::checkUrl);
    if (healthTls != null && healthAddress == null) {
      throw new IllegalArgumentException("healthTls has no effect without health_address");
    }
    var _ = new TrustedProxies(trustedProxies, forwardedHeader);
  }
}
