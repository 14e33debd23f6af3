package com.sowatch.client;

import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.tls.ClientTls;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's access to the account service. {@link HttpAccountClient} talks to the reference one;
 * an application with another one implements this. Methods block, and must be thread-safe.
 */
public interface AccountClient {
  /**
   * Returns a fresh credential.
   *
   * @param previous the viewer's last credential, perhaps expired, whose peer id it should keep
   * @throws AccessRefusedException if the user may not play any title
   */
  CredentialGrant fetchCredential(@Nullable Credential previous) throws IOException;

  /**
   * Returns a descriptor with a new access pass. The viewer uses a pass for at most an hour.
   *
   * @throws TitleWithdrawnException if the title is withdrawn, which also stops its playback
   * @throws AccessRefusedException if the user may not play the title. Reads then fail until a
   *     renewal succeeds. Any other exception is an outage, in which the current pass stays in use
   */
  TitleDescriptor fetchDescriptor(String titleName, Credential credential) throws IOException;

  /**
   * Returns a new descriptor of the same encode as {@code previous}, which a newer one may have
   * replaced under its name.
   *
   * @throws IOException of the types that {@link #fetchDescriptor} throws
   */
  default TitleDescriptor renewDescriptor(TitleDescriptor previous, Credential credential)
      throws IOException {
    return fetchDescriptor(previous.name(), credential);
  }

  /**
   * Returns the descriptor of a title that a tracker wants this device to {@linkplain
   * ViewerBuilder#setCopyBytesPerHour copy}, or nothing if the device may not hold it. Its pass
   * would also let the device play the title.
   */
  default Optional<TitleDescriptor> fetchCopyDescriptor(int titleId, Credential credential)
      throws IOException {
    return Optional.empty();
  }

  /**
   * Returns a client whose descriptors are for a viewer that is bound to an address of {@code
   * family}, whichever family it reaches the account service in.
   */
  default AccountClient selectFamily(AddressFamily family) {
    return this;
  }

  /**
   * Returns the client for exchanges over HTTPS, if UDP fails. Requests for the metadata of a title
   * with origins use its certificates.
   */
  default HttpClient getHttpClient() {
    return HttpClient.newBuilder().sslContext(ClientTls.createDefaultContext()).build();
  }
}
