package com.sowatch.cli;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that call the trackers' admin API. */
public final class AdminOptions {
  @Option(
      names = "--trackers",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:SOWATCH_TRACKERS:-http://127.0.0.1:7402}",
      description = "Admin URLs. Default: SOWATCH_TRACKERS, or http://127.0.0.1:7402.")
  List<URI> urls = List.of();

  @Option(
      names = "--credential-file",
      paramLabel = "FILE",
      defaultValue = "${env:SOWATCH_CREDENTIAL_FILE}",
      description = "An operator's credential from `token`. Default: SOWATCH_CREDENTIAL_FILE.")
  @Nullable Path credentialFile;

  @Mixin final TrustOptions trust = new TrustOptions();

  public AdminClient createClient() throws IOException {
    if (credentialFile == null) {
      throw new IllegalArgumentException(
          "an operator's credential is required: pass --credential-file or set"
              + " SOWATCH_CREDENTIAL_FILE");
    }
    String credential = SecretFiles.readSecret(credentialFile, Credential::parse).toText();
    return new AdminClient(new AdminSettings(urls, trust.getFile()), () -> credential);
  }
}
