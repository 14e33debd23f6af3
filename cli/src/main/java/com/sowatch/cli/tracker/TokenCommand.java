package com.sowatch.cli.tracker;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SecretFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Issues a credential from the key ring. */
@Command(
    name = "token",
    description = "Issue a credential for an operator, a server, a web gateway or a viewer.")
public final class TokenCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ROLE", description = "operator, server, gateway or viewer.")
  Role role = Role.VIEWER;

  @Option(
      names = "--id",
      paramLabel = "N",
      description = "The bearer's unique id; required for a server (below 2^32) or a viewer.")
  @Nullable Long peerId;

  @Option(names = "--days", paramLabel = "N", description = "The validity. Default: 90.")
  int dayCount = 90;

  @Option(
      names = "--address",
      paramLabel = "IP",
      description = "The bearer's public address, if trackers would see another one.")
  @Nullable InetAddress attestedAddress;

  @Option(names = "--output", paramLabel = "FILE", description = "Write to a private file.")
  @Nullable Path outputFile;

  @Mixin final KeysCommand.KeyFileOptions keys = new KeysCommand.KeyFileOptions();

  /** {@code credential} is null if it went to a file. */
  private record Result(Role role, long id, String expiry, @Nullable String credential) {}

  @Override
  public Integer call() throws IOException {
    if (role == Role.ACCOUNT) {
      throw new IllegalArgumentException(
          "the account service needs no credential; give it the output of `keys account`");
    }
    if (peerId == null && role != Role.OPERATOR && role != Role.GATEWAY) {
      throw new IllegalArgumentException("--id is required for a server or a viewer");
    }
    if (attestedAddress != null && role == Role.GATEWAY) {
      throw new IllegalArgumentException("--address does not apply to a gateway");
    }
    long id = peerId == null ? 0 : peerId;
    // Viewers get random ids above this range from the account service.
    Arguments.checkRange("--id", id, 0, role == Role.SERVER ? 0xffff_ffffL : Long.MAX_VALUE);
    Arguments.checkRange("--days", dayCount, 1, 3_650);
    Credential credential =
        keys.readKeys()
            .issueCredential(
                role,
                id,
                Instant.now().plus(Duration.ofDays(dayCount)),
                attestedAddress == null ? null : Endpoint.fromAddress(attestedAddress, 0));
    String expiry = credential.token().getExpiry().toString();
    if (outputFile == null) {
      keys.output.printResult(
          new Result(role, id, expiry, credential.toText()), credential.toText());
    } else {
      KeysCommand.checkDistinct(outputFile, keys.file);
      SecretFiles.updateSecret(outputFile, credential.toText());
      keys.output.printResult(
          new Result(role, id, expiry, null), outputFile + " is valid until " + expiry);
    }
    return 0;
  }
}
