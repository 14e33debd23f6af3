package com.sowatch.admin;

import com.sowatch.protocol.Limits;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file that the trackers store for a title with origins: its manifest in gzip, or its tree
 * followed by the SHA-256 of that tree.
 */
public record MetadataFile(String manifestDigest, boolean isTree) {
  public static final String PATH = "/v1/metadata/";
  public static final String MANIFEST_SUFFIX = ".manifest.gz";

  public static final int MAX_MANIFEST_BYTES =
      new Manifest.Layout(Limits.MAX_PIECE_COUNT, 1, FileIndex.MAX_ENCODED_BYTES)
          .getManifestLength();

  private static final Pattern NAME_PATTERN =
      Pattern.compile("([0-9a-f]{64})\\.(manifest\\.gz|tree)");

  public static MetadataFile forManifest(String manifestDigest) {
    return new MetadataFile(manifestDigest, false);
  }

  public static MetadataFile forTree(String manifestDigest) {
    return new MetadataFile(manifestDigest, true);
  }

  /** Returns null for any other name. */
  public static @Nullable MetadataFile parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? new MetadataFile(matcher.group(1), matcher.group(2).equals("tree"))
        : null;
  }

  public String getName() {
    return manifestDigest + (isTree ? ".tree" : MANIFEST_SUFFIX);
  }

  public String getPath() {
    return PATH + getName();
  }

  /** Throws {@link IllegalArgumentException} unless {@code compressed} is this manifest. */
  public Manifest decodeManifest(byte[] compressed) {
    Manifest manifest = Manifest.decompress(compressed, MAX_MANIFEST_BYTES);
    if (!manifest.getDigest().equals(manifestDigest)) {
      throw new IllegalArgumentException("the manifest does not have the digest " + manifestDigest);
    }
    return manifest;
  }
}
