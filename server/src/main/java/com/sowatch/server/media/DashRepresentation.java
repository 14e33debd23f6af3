package com.sowatch.server.media;

import com.google.common.base.Strings;
import com.sowatch.protocol.Arguments;
import com.sowatch.server.media.TitleBuilder.Rendition;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the files of one representation, by a template, a segment list or its base URL. */
final class DashRepresentation {
  private static final Pattern IDENTIFIER_PATTERN =
      Pattern.compile("\\$([A-Za-z]*)(?:%0([0-9]{1,2})[diu])?\\$");
  private static final Pattern DECIMAL_PATTERN =
      Pattern.compile("[+-]?[0-9]{1,30}(\\.[0-9]{0,30})?");
  private static final Pattern RANGE_PATTERN = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})?");

  /** Packagers round durations, so a last segment that would be shorter than this may not exist. */
  private static final double ROUNDING_SECONDS = 0.5;

  private final PackageFiles directory;
  private final Rendition rendition;
  private final MpdElement representation;
  private final String basePath;
  private final double periodSeconds;

  /** Innermost first. Each inherits the attributes and children that it lacks from the next. */
  private final List<MpdElement> segmentElements;

  /** The bytes from {@code start} up to {@code end}, which is 0 for the end of the file. */
  private record Range(long start, long end) {}

  /** {@code levels} are the MPD, the period, the adaptation set and the representation. */
  DashRepresentation(
      PackageFiles directory,
      Rendition rendition,
      List<MpdElement> levels,
      String basePath,
      double periodSeconds) {
    this.directory = directory;
    this.rendition = rendition;
    this.basePath = basePath;
    this.periodSeconds = periodSeconds;
    representation = levels.getLast();
    segmentElements =
        levels.reversed().stream()
            .flatMap(level ->
                Stream.of("SegmentTemplate", "SegmentList", "SegmentBase")
                    .flatMap(name -> level.listChildren(name).stream()))
            .toList();
  }

  void addFiles() throws IOException {
    long headEnd = addInitialization();
    Optional<String> mediaTemplate = findAttribute("media");
    List<MpdElement> segmentUrls = listChildren("SegmentURL");
    if (mediaTemplate.isPresent()) {
      if (listChildren("SegmentTimeline").isEmpty()) {
        addNumberedSegments(mediaTemplate.get());
      } else {
        addTimelineSegments(mediaTemplate.get());
      }
    } else if (!segmentUrls.isEmpty()) {
      for (MpdElement url : segmentUrls) {
        Range range = parseRange(url.findAttribute("mediaRange"));
        rendition.addSegment(
            resolvePath(url.findAttribute("media").orElse("")),
            range.start(),
            range.end(),
            periodSeconds / segmentUrls.size());
        if (url.findAttribute("index").isPresent()) {
          rendition.addAuxiliaryFile(resolvePath(url.findAttribute("index").get()));
        }
      }
    } else {
      Range index = parseRange(findAttribute("indexRange"));
      // MP4 has its index after the initialization data. WebM may have it at the end.
      if (index.end() > 0 && (headEnd == 0 || index.start() <= headEnd)) {
        rendition.addHead(basePath, index.end());
      }
      double offset = getDecimal("presentationTimeOffset").doubleValue();
      rendition.addIndexedFile(
          basePath, index.end(), offset == 0 ? 0 : offset / getTimescale(), periodSeconds);
    }
  }

  /** Returns the end of the initialization data, or 0 if it has no byte range. */
  private long addInitialization() throws IOException {
    long headEnd = 0;
    for (String name : List.of("initialization", "bitstreamSwitching")) {
      Optional<String> template = findAttribute(name).filter(text -> !text.matches("true|false"));
      if (template.isPresent()) {
        rendition.addHead(expandTemplate(template.get(), 0, 0), 0);
      }
    }
    for (String name : List.of("RepresentationIndex", "BitstreamSwitching", "Initialization")) {
      for (MpdElement url : listChildren(name)) {
        headEnd = parseRange(url.findAttribute("range")).end();
        if (headEnd > 0 || url.findAttribute("sourceURL").isPresent()) {
          rendition.addHead(resolvePath(url.findAttribute("sourceURL").orElse("")), headEnd);
        }
      }
    }
    return headEnd;
  }

  private void addNumberedSegments(String template) throws IOException {
    // The schema asks for an integer, but players accept the decimals of thumbnail tracks.
    BigDecimal duration = getDecimal("duration");
    if (duration.signum() <= 0) {
      addTemplateSegment(template, getNumber("startNumber", 1), 0, periodSeconds);
      return;
    }
    double segmentSeconds = duration.doubleValue() / getTimescale();
    long startNumber = getNumber("startNumber", 1);
    long endNumber = getNumber("endNumber", Long.MAX_VALUE);
    for (long index = 0; startNumber + index <= endNumber; index++) {
      double remainingSeconds = periodSeconds - index * segmentSeconds;
      long time =
          getDecimal("presentationTimeOffset")
              .add(duration.multiply(BigDecimal.valueOf(index)))
              .longValue();
      if (index > 0
          && remainingSeconds < ROUNDING_SECONDS
          && (remainingSeconds < -segmentSeconds
              || !directory.containsFile(expandTemplate(template, startNumber + index, time)))) {
        return;
      }
      addTemplateSegment(
          template, startNumber + index, time, Math.clamp(remainingSeconds, 0, segmentSeconds));
    }
  }

  private void addTimelineSegments(String template) throws IOException {
    List<MpdElement> runs = listChildren("SegmentTimeline").getFirst().listChildren("S");
    long timescale = getTimescale();
    long periodEnd =
        getDecimal("presentationTimeOffset").longValue() + Math.round(periodSeconds * timescale);
    long number = getNumber("startNumber", 1);
    long time = 0;
    for (int i = 0; i < runs.size(); i++) {
      MpdElement run = runs.get(i);
      time = parseNumber("t", run.findAttribute("t"), time);
      number = parseNumber("n", run.findAttribute("n"), number);
      long duration = parseNumber("d", run.findAttribute("d"), 0);
      Arguments.checkRange("S@d", duration, 1, Long.MAX_VALUE);
      long lastIndex = parseNumber("r", run.findAttribute("r"), 0);
      if (lastIndex < 0) {
        Optional<String> nextTime =
            i + 1 < runs.size() ? runs.get(i + 1).findAttribute("t") : Optional.empty();
        lastIndex = Math.ceilDiv(parseNumber("t", nextTime, periodEnd) - time, duration) - 1;
      }
      for (long index = 0; index <= lastIndex; index++) {
        addTemplateSegment(template, number++, time, (double) duration / timescale);
        time += duration;
      }
    }
  }

  private void addTemplateSegment(String template, long number, long time, double seconds)
      throws IOException {
    rendition.addSegment(expandTemplate(template, number, time), 0, 0, seconds);
    Optional<String> indexTemplate = findAttribute("index");
    if (indexTemplate.isPresent()) {
      rendition.addAuxiliaryFile(expandTemplate(indexTemplate.get(), number, time));
    }
  }

  private String expandTemplate(String template, long number, long time) throws IOException {
    return resolvePath(
        IDENTIFIER_PATTERN
            .matcher(template)
            .replaceAll(match -> Matcher.quoteReplacement(expandIdentifier(match, number, time))));
  }

  private String expandIdentifier(MatchResult match, long number, long time) {
    String value =
        switch (match.group(1)) {
          case "" -> "$";
          case "Number" -> Long.toString(number);
          case "Time" -> Long.toString(time);
          case "RepresentationID" -> representation.findAttribute("id").orElse("");
          case "Bandwidth" -> representation.findAttribute("bandwidth").orElse("");
          default ->
              throw new IllegalArgumentException(
                  "the template identifier " + match.group() + " is not supported");
        };
    return Strings.padStart(
        value, match.group(2) == null ? 0 : Integer.parseInt(match.group(2)), '0');
  }

  private String resolvePath(String reference) throws IOException {
    return directory.resolveReference(basePath, reference);
  }

  private Optional<String> findAttribute(String name) {
    return segmentElements.stream().flatMap(each -> each.findAttribute(name).stream()).findFirst();
  }

  private List<MpdElement> listChildren(String name) {
    return segmentElements.stream()
        .map(element -> element.listChildren(name))
        .filter(children -> !children.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private long getTimescale() {
    long timescale = getNumber("timescale", 1);
    Arguments.checkRange("timescale", timescale, 1, Long.MAX_VALUE);
    return timescale;
  }

  private long getNumber(String name, long defaultValue) {
    return parseNumber(name, findAttribute(name), defaultValue);
  }

  private BigDecimal getDecimal(String name) {
    return parseDecimal(name, findAttribute(name).orElse("0"));
  }

  private static BigDecimal parseDecimal(String name, String text) {
    if (!DECIMAL_PATTERN.matcher(text).matches()) {
      throw new IllegalArgumentException(
          name + " is " + PackageDirectory.quoteText(text) + "; expected a decimal number");
    }
    return new BigDecimal(text);
  }

  private static long parseNumber(String name, Optional<String> text, long defaultValue) {
    try {
      return text.map(value -> parseDecimal(name, value).longValueExact()).orElse(defaultValue);
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          name + " is " + PackageDirectory.quoteText(text.orElse("")) + "; expected an integer", e);
    }
  }

  private static Range parseRange(Optional<String> text) {
    Matcher range = RANGE_PATTERN.matcher(text.orElse("0-"));
    if (!range.matches()) {
      throw new IllegalArgumentException(
          "a byte range is "
              + PackageDirectory.quoteText(text.orElse(""))
              + "; expected FIRST-LAST");
    }
    return new Range(
        Long.parseLong(range.group(1)),
        range.group(2) == null ? 0 : Long.parseLong(range.group(2)) + 1);
  }
}
