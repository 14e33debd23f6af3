package com.sowatch.server;

import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.TitleNames;
import com.sowatch.configuration.Default;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.server.origin.OriginSigning;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of {@code sowatch server}.
 *
 * @param listenAddress where viewers fetch pieces; datagrams to trackers leave from its address
 * @param alternateAddress where viewers of the other address family fetch, for a dual-stack server
 * @param slotCount concurrent uploads; the uplink must carry {@code slotMbit} for each
 * @param slotMbit what each upload gets when all slots are busy. Trackers size lease windows by it,
 *     so a higher value fits more viewers in a slot
 * @param credentialFile a credential with the role SERVER; read again when it changes
 * @param accessKeysFile verifies access passes; read again when it changes
 * @param trackers the admin API, which is asked for the shards' addresses and the catalogue
 * @param drainSeconds how long a stop waits for viewers to move to other sources
 * @param healthAddress serves {@code /healthz}, {@code /readyz} and {@code /metrics}
 * @param healthTls required if {@code healthAddress} is not on loopback
 * @param copiedTitles patterns, with {@code *} for any text, of the titles that the server copies
 *     from other servers or from origins. Empty by default, because a catalogue can exceed the
 *     disk; set {@code ["*"]} on a server that is to hold everything. See
 *     journal/title-lifecycle.md
 * @param originSigning for copies from origins that need signed URLs
 * @param originTrustFile PEM certificates to trust for origins, instead of the JDK's
 * @param webTls an ordinary certificate for browsers, presented to clients that send a server name
 */
public record ServerConfig(
    @Default("127.0.0.1:7410") Endpoint listenAddress,
    @Nullable Endpoint alternateAddress,
    Path contentDirectory,
    @Default("100") int slotCount,
    @Default("8") int slotMbit,
    Path credentialFile,
    Path accessKeysFile,
    AdminSettings trackers,
    @Default("35") int drainSeconds,
    @Default("127.0.0.1:7411") Endpoint healthAddress,
    @Nullable TlsFiles healthTls,
    @Default("[]") List<String> copiedTitles,
    @Default("[]") List<OriginSigning> originSigning,
    @Nullable Path originTrustFile,
    @Nullable TlsFiles webTls) {
  public static final String ROLE = "server";

  private static final int MIN_SLOT_MBIT = 8;

  public ServerConfig {
    Arguments.checkRange("slotCount", slotCount, 1, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("slotMbit", slotMbit, MIN_SLOT_MBIT, 1_000_000);
    Arguments.checkRange("drainSeconds", drainSeconds, 0, 3_600);
    if (alternateAddress != null) {
      alternateAddress.checkAlternateOf("listenAddress", listenAddress);
    }
  }

  /** Creates the configuration of a server with one address. */
  public ServerConfig(
      Endpoint listenAddress,
      Path contentDirectory,
      int slotCount,
      Path credentialFile,
      Path accessKeysFile,
      AdminSettings trackers,
      int drainSeconds,
      Endpoint healthAddress,
      @Nullable TlsFiles healthTls,
      List<String> copiedTitles) {
    this(
        listenAddress,
        null,
        contentDirectory,
        slotCount,
        MIN_SLOT_MBIT,
        credentialFile,
        accessKeysFile,
        trackers,
        drainSeconds,
        healthAddress,
        healthTls,
        copiedTitles,
        List.of(),
        null,
        null);
  }

  /** Returns the trackers in the address family that this server is to be seen in. */
  TrackerDirectory selectTrackers(TrackerDirectory directory) {
    if (alternateAddress != null) {
      return directory.selectFamily(alternateAddress.getFamily().getOtherFamily());
    }
    boolean isWildcard = listenAddress.toSocketAddress().getAddress().isAnyLocalAddress();
    return isWildcard ? directory : directory.selectFamily(listenAddress.getFamily());
  }

  /** Returns a pattern that matches the NFC names that {@link #copiedTitles} selects. */
  Pattern compileCopiedTitles() {
    return Pattern.compile(
        copiedTitles.stream()
            .map(glob ->
                Arrays.stream(TitleNames.normalizeName(glob).split("\\*", -1))
                    .map(Pattern::quote)
                    .collect(Collectors.joining(".*")))
            .collect(Collectors.joining("|")),
        Pattern.DOTALL);
  }
}
