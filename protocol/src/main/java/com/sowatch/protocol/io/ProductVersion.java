package com.sowatch.protocol.io;

import java.util.Objects;

/** The release of Sowatch that this process runs. */
public final class ProductVersion {
  /** From the jar's manifest. */
  public static final String CURRENT =
      Objects.requireNonNullElse(
          ProductVersion.class.getPackage().getImplementationVersion(), "(unpackaged)");

  private ProductVersion() {}
}
