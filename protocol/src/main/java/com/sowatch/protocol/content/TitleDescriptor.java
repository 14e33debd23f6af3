package com.sowatch.protocol.content;

import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.OptionalField;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.wire.ExchangeJson;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * All that a viewer needs to start a title. The account service issues it.
 *
 * @param manifestDigest the root of trust for every byte of the title
 * @param exchangeUrls where trackers take exchanges over HTTPS, if UDP is blocked; may be empty
 * @param servers servers that hold the title and its manifest, in several clusters, best first
 * @param accessPass the text of the {@code AccessPass} that grants this viewer the title; a secret
 * @param joinDelayMs unless 0, the title's shard is overloaded: a viewer that has not joined it
 *     uses servers, and asks for a new descriptor after this time
 * @param stateVersion unless 0, the version of a catalogue record in which the title is available
 * @param tree the root of trust for parts of pieces; null if the title has no block hashes
 * @param origins null if only servers hold the title
 * @param revocationVersion unless 0, a version of the revocations in which this viewer has none
 */
public record TitleDescriptor(
    String name,
    Title title,
    String manifestDigest,
    TrackerDirectory trackers,
    List<URI> exchangeUrls,
    List<ServerAddress> servers,
    String accessPass,
    @OptionalField(omitsDefault = true) int joinDelayMs,
    @OptionalField(omitsDefault = true) long stateVersion,
    @OptionalField(omitsDefault = true) @Nullable TreeRoot tree,
    @OptionalField(omitsDefault = true) @Nullable OriginAccess origins,
    @OptionalField(omitsDefault = true) long revocationVersion) {
  private static final Pattern PASS_PATTERN = Pattern.compile("[A-Za-z0-9_-]{1,256}");

  public TitleDescriptor {
    Manifest.checkDigest(manifestDigest);
    Arguments.checkRange("joinDelayMs", joinDelayMs, 0, 600_000);
    exchangeUrls = List.copyOf(exchangeUrls);
    exchangeUrls.forEach(ExchangeJson::checkUrl);
    servers = List.copyOf(servers);
    if (!PASS_PATTERN.matcher(accessPass).matches()) {
      throw new IllegalArgumentException("accessPass is not 1 to 256 base64url characters");
    }
  }

  /** Creates a descriptor that overrules no tracker's revocation. */
  public TitleDescriptor(
      String name,
      Title title,
      String manifestDigest,
      TrackerDirectory trackers,
      List<URI> exchangeUrls,
      List<ServerAddress> servers,
      String accessPass,
      int joinDelayMs,
      long stateVersion,
      @Nullable TreeRoot tree,
      @Nullable OriginAccess origins) {
    this(
        name,
        title,
        manifestDigest,
        trackers,
        exchangeUrls,
        servers,
        accessPass,
        joinDelayMs,
        stateVersion,
        tree,
        origins,
        0);
  }

  /** Creates a descriptor of a title without origins. */
  public TitleDescriptor(
      String name,
      Title title,
      String manifestDigest,
      TrackerDirectory trackers,
      List<URI> exchangeUrls,
      List<ServerAddress> servers,
      String accessPass,
      int joinDelayMs,
      long stateVersion,
      @Nullable TreeRoot tree) {
    this(
        name,
        title,
        manifestDigest,
        trackers,
        exchangeUrls,
        servers,
        accessPass,
        joinDelayMs,
        stateVersion,
        tree,
        null);
  }

  /** Creates a descriptor of a title without block hashes. */
  public TitleDescriptor(
      String name,
      Title title,
      String manifestDigest,
      TrackerDirectory trackers,
      List<URI> exchangeUrls,
      List<ServerAddress> servers,
      String accessPass,
      int joinDelayMs,
      long stateVersion) {
    this(
        name,
        title,
        manifestDigest,
        trackers,
        exchangeUrls,
        servers,
        accessPass,
        joinDelayMs,
        stateVersion,
        null);
  }

  /** Creates a descriptor that has no tree, and overrules no tracker's withdrawal. */
  public TitleDescriptor(
      String name,
      Title title,
      String manifestDigest,
      TrackerDirectory trackers,
      List<URI> exchangeUrls,
      List<ServerAddress> servers,
      String accessPass,
      int joinDelayMs) {
    this(
        name,
        title,
        manifestDigest,
        trackers,
        exchangeUrls,
        servers,
        accessPass,
        joinDelayMs,
        0,
        null);
  }

  /** Creates a descriptor that lets its viewer join at once. */
  public TitleDescriptor(
      String name,
      Title title,
      String manifestDigest,
      TrackerDirectory trackers,
      List<URI> exchangeUrls,
      List<ServerAddress> servers,
      String accessPass) {
    this(name, title, manifestDigest, trackers, exchangeUrls, servers, accessPass, 0);
  }

  /** Throws {@link IllegalArgumentException} if {@code json} is malformed. */
  public static TitleDescriptor fromJson(byte[] json) {
    return DocumentCodec.decodeDocument(
        json,
        TitleDescriptor.class,
        "join_delay_ms",
        "state_version",
        "tree",
        "origins",
        "revocation_version");
  }

  public byte[] toJson() {
    return DocumentCodec.encodeDocument(this);
  }

  /**
   * Returns the descriptor for a viewer of {@code family}. If no server has that family, the others
   * stay, since the viewer may have both.
   */
  public TitleDescriptor selectFamily(AddressFamily family) {
    List<ServerAddress> reachable =
        servers.stream().filter(server -> server.endpoint().getFamily() == family).toList();
    return new TitleDescriptor(
        name,
        title,
        manifestDigest,
        trackers.selectFamily(family),
        exchangeUrls,
        reachable.isEmpty() ? servers : reachable,
        accessPass,
        joinDelayMs,
        stateVersion,
        tree,
        origins,
        revocationVersion);
  }

  /** Resolves a relative metadata URL against the account service's, which ends with a slash. */
  public TitleDescriptor resolveUrls(URI serviceUrl) {
    return origins == null
        ? this
        : new TitleDescriptor(
            name,
            title,
            manifestDigest,
            trackers,
            exchangeUrls,
            servers,
            accessPass,
            joinDelayMs,
            stateVersion,
            tree,
            new OriginAccess(
                origins.urls(),
                origins.allowedHosts(),
                origins.signatureTag(),
                serviceUrl.resolve(origins.metadataUrl())),
            revocationVersion);
  }

  /** Returns whether {@code manifest} is this title's. */
  public boolean matchesManifest(Manifest manifest) {
    return matchesContent(manifest.getDigest(), manifest.getLayout());
  }

  /** Returns whether {@code header} is of this title's manifest. */
  public boolean matchesTree(TreeHeader header) {
    return matchesContent(header.manifestDigest(), header.layout());
  }

  private boolean matchesContent(String digest, Manifest.Layout layout) {
    return digest.equals(manifestDigest)
        && layout.byteCount() == title.byteCount()
        && layout.pieceBytes() == title.pieceBytes();
  }

  @Override
  public String toString() {
    return "TitleDescriptor[" + title + ", " + manifestDigest + "]";
  }
}
