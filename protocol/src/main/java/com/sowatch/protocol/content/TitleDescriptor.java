package com.sowatch.protocol.content;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.wire.ExchangeJson;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;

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
 */
public record TitleDescriptor(
    String name,
    Title title,
    String manifestDigest,
    TrackerDirectory trackers,
    List<URI> exchangeUrls,
    List<ServerAddress> servers,
    String accessPass,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int joinDelayMs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long stateVersion) {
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

  /** Creates a descriptor that overrules no tracker's withdrawal. */
  public TitleDescriptor(
      String name,
      Title title,
      String manifestDigest,
      TrackerDirectory trackers,
      List<URI> exchangeUrls,
      List<ServerAddress> servers,
      String accessPass,
      int joinDelayMs) {
    this(name, title, manifestDigest, trackers, exchangeUrls, servers, accessPass, joinDelayMs, 0);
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
        json, TitleDescriptor.class, "join_delay_ms", "state_version");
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
        stateVersion);
  }

  /** Returns whether {@code manifest} is this title's. */
  public boolean matchesManifest(Manifest manifest) {
    return manifest.getDigest().equals(manifestDigest)
        && manifest.getByteCount() == title.byteCount()
        && manifest.getPieceBytes() == title.pieceBytes();
  }

  @Override
  public String toString() {
    return "TitleDescriptor[" + title + ", " + manifestDigest + "]";
  }
}
