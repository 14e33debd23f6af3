package com.sowatch.js.browser;

import com.sowatch.client.logic.Path;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSProperty;

/** A {@link Path} as the page sees it. */
public final class PathHandle {
  final Path path;

  PathHandle(Path path) {
    this.path = path;
  }

  @JSExport
  @JSProperty
  public String getSourceId() {
    return Long.toString(path.getSourceId());
  }
}
