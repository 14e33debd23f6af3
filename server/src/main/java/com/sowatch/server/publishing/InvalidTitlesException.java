package com.sowatch.server.publishing;

import java.io.IOException;
import java.util.List;

/** Several titles of one run are invalid. Each cause is a suppressed exception. */
public final class InvalidTitlesException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int MAX_CAUSE_COUNT = 100;

  InvalidTitlesException(List<IOException> causes, int titleCount) {
    super(
        "%d of %d titles are invalid, so none was published%s:"
            .formatted(
                causes.size(),
                titleCount,
                causes.size() > MAX_CAUSE_COUNT ? ". The first " + MAX_CAUSE_COUNT : ""));
    causes.stream().limit(MAX_CAUSE_COUNT).forEach(this::addSuppressed);
  }
}
