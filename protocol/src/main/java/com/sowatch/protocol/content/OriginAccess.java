package com.sowatch.protocol.content;

import com.sowatch.protocol.OriginFiles;
import java.net.URI;
import java.util.List;

/**
 * What a descriptor says about a title's origins.
 *
 * @param urls as in {@link TitleOrigins}, and signed until the access pass expires
 * @param signatureTag unless it is empty, each file has its own signature, which the list of files
 *     has. It changes whenever they do
 * @param metadataUrl {@code manifest}, {@code tree}, {@code files}, {@code piece-files} and {@code
 *     check} are relative to it. It may itself be relative to the account service's URL
 */
public record OriginAccess(
    List<URI> urls, List<String> allowedHosts, String signatureTag, URI metadataUrl) {
  public OriginAccess {
    if (!signatureTag.matches("[A-Za-z0-9_-]{0,64}")) {
      throw new IllegalArgumentException("signatureTag is not 0 to 64 base64url characters");
    }
    var origins = new TitleOrigins(urls, allowedHosts);
    urls = origins.urls();
    allowedHosts = origins.allowedHosts();
  }

  public static byte[] encodeFiles(OriginFiles files) {
    return DocumentCodec.encodeDocument(files);
  }

  /** Throws {@link IllegalArgumentException} if {@code json} is malformed. */
  public static OriginFiles decodeFiles(byte[] json) {
    return DocumentCodec.decodeDocument(json, OriginFiles.class);
  }

  public TitleOrigins getOrigins() {
    return new TitleOrigins(urls, allowedHosts);
  }

  @Override
  public String toString() {
    return getOrigins().toString();
  }
}
