package com.sowatch.server.media;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The playing time of one media file. Several periods or playlists may name the same bytes, or each
 * a part of them, so neither the first reference nor the sum of all gives it.
 */
final class FileDuration {
  /** A rendition that lasts this fraction of the longest one is an alternative to it. */
  private static final double MIN_ALTERNATIVE_FRACTION = 0.9;

  /** The byte ranges that one rendition plays, and the span of the file that contains them. */
  private static final class Use {
    final TitleBuilder.Rendition rendition;
    final Set<Long> rangeStarts = new HashSet<>();
    Range<Long> span;
    double seconds;

    Use(TitleBuilder.Rendition rendition, Range<Long> span) {
      this.rendition = rendition;
      this.span = span;
    }
  }

  private final List<Use> uses = new ArrayList<>();
  private double wholeSeconds;
  private double indexSeconds;
  private double mediaStartSeconds = Double.POSITIVE_INFINITY;
  private double mediaEndSeconds = Double.NEGATIVE_INFINITY;

  /** Records a segment that is the whole file. */
  void addWholeFile(double seconds) {
    wholeSeconds = Math.max(wholeSeconds, seconds);
  }

  /** Records an interval of the file's own timeline, which a player finds through its index. */
  void addInterval(double startSeconds, double seconds) {
    mediaStartSeconds = Math.min(mediaStartSeconds, startSeconds);
    mediaEndSeconds = Math.max(mediaEndSeconds, startSeconds + seconds);
  }

  boolean hasInterval() {
    return mediaEndSeconds >= mediaStartSeconds;
  }

  /** Records the time that the file's index states. Intervals may omit its start or its end. */
  void setIndexSeconds(double seconds) {
    indexSeconds = seconds;
  }

  /** Records a segment that is a byte range. A rendition's calls must be consecutive. */
  void addByteRange(TitleBuilder.Rendition rendition, long start, long end, double seconds) {
    Range<Long> range = Range.closedOpen(start, end);
    if (uses.isEmpty() || uses.getLast().rendition != rendition) {
      uses.add(new Use(rendition, range));
    }
    Use use = uses.getLast();
    if (use.rangeStarts.add(start)) {
      use.span = use.span.span(range);
      use.seconds += seconds;
    }
  }

  /** Returns the time for which {@code byteCount} bytes of the file's media play. */
  double computeSeconds(long byteCount) {
    if (wholeSeconds > 0) {
      return wholeSeconds; // Any byte ranges are I-frames, which may last beyond the file.
    }
    uses.sort(Comparator.comparingLong((Use use) -> getLength(use.span)).reversed());
    RangeSet<Long> covered = TreeRangeSet.create();
    double coveredSeconds = 0;
    long coveredBytes = 0;
    for (Use use : uses) {
      long newBytes =
          covered.complement().subRangeSet(use.span).asRanges().stream()
              .mapToLong(FileDuration::getLength)
              .sum();
      coveredSeconds += use.seconds * newBytes / getLength(use.span);
      coveredBytes += newBytes;
      covered.add(use.span);
    }
    if (mediaEndSeconds > mediaStartSeconds || coveredBytes == 0) {
      return Math.max(Math.max(mediaEndSeconds - mediaStartSeconds, indexSeconds), coveredSeconds);
    }
    return byteCount * Math.min(coveredSeconds / coveredBytes, findFastestSecondsPerByte());
  }

  /** Alternatives that are concatenated in the file share a track, which must sustain each. */
  private double findFastestSecondsPerByte() {
    double maxSeconds = uses.stream().mapToDouble(use -> use.seconds).max().orElse(0);
    return uses.stream()
        .filter(use -> use.rendition.isAtTitleStart())
        .filter(use -> use.seconds >= MIN_ALTERNATIVE_FRACTION * maxSeconds)
        .mapToDouble(use -> use.seconds / getLength(use.span))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static long getLength(Range<Long> range) {
    return range.upperEndpoint() - range.lowerEndpoint();
  }
}
