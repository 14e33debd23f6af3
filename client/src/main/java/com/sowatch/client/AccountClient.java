package com.sowatch.client;

import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.net.http.HttpClient;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's access to the account service. {@link HttpAccountClient} talks to the reference one;
 * an application with its own login implements this. Methods block, and must be thread-safe.
 */
public interface AccountClient {
  /**
   * Returns a fresh credential.
   *
   * @param previous the viewer's last credential, perhaps expired, whose peer id it should keep
   */
  CredentialGrant fetchCredential(@Nullable Credential previous) throws IOException;

  /**
   * Returns a descriptor whose access pass is valid for as long as {@code credential}.
   *
   * @throws TitleWithdrawnException if the title is withdrawn, which also stops its playback
   */
  TitleDescriptor fetchDescriptor(String titleName, Credential credential) throws IOException;

  /** Returns the client for exchanges over HTTPS. It is asked for once, and only if UDP fails. */
  default HttpClient getHttpClient() {
    return HttpClient.newHttpClient();
  }
}
