package com.sowatch.server.media;

import com.sowatch.protocol.Arguments;
import java.io.IOException;
import java.time.Instant;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.xml.datatype.DatatypeFactory;

/** Reads a static MPD (ISO/IEC 23009-1) into a {@link TitleBuilder}. */
final class DashReader {
  /** These send a player to another MPD. */
  private static final Set<String> REDIRECTING_NAMES = Set.of("Location", "PatchLocation");

  /** A player may fetch these from an advertisement server. */
  private static final Set<String> LINKABLE_NAMES = Set.of("Period", "EventStream");

  /** A player removes an element that has this link. */
  private static final String EMPTY_LINK = "urn:mpeg:dash:resolve-to-zero:2013";

  /** The value of such a descriptor lists MPDs that a player opens next, or after an error. */
  private static final Set<String> MPD_LIST_SCHEMES =
      Set.of(
          "urn:mpeg:dash:mpd-chaining:2016",
          "urn:mpeg:dash:chaining:2016",
          "urn:mpeg:dash:fallback:2016");

  private static final List<String> NESTED_LEVEL_NAMES =
      List.of("Period", "AdaptationSet", "Representation", "SubRepresentation");

  private DashReader() {}

  static void readMpd(PackageFiles directory, TitleBuilder builder, String path)
      throws IOException {
    if (builder.containsPath(path)) {
      return;
    }
    byte[] bytes = directory.readPlaylist(path);
    builder.addPlaylist(path, bytes);
    try {
      MpdElement mpd = MpdElement.parseDocument(bytes);
      mpd.listDescendants().stream()
          .filter(element -> element.findLink().filter(EMPTY_LINK::equals).isPresent())
          .forEach(MpdElement::removeFromDocument);
      checkSelfContained(mpd);
      List<MpdElement> periods = mpd.listChildren("Period");
      double startSeconds = 0;
      for (int i = 0; i < periods.size(); i++) {
        MpdElement period = periods.get(i);
        startSeconds = findSeconds(period, "start").orElse(startSeconds);
        Optional<Double> endSeconds =
            i + 1 < periods.size()
                ? findSeconds(periods.get(i + 1), "start")
                : findSeconds(mpd, "mediaPresentationDuration");
        double seconds = getPeriodSeconds(period, startSeconds, endSeconds);
        for (MpdElement adaptationSet : period.listChildren("AdaptationSet")) {
          for (MpdElement representation : adaptationSet.listChildren("Representation")) {
            List<MpdElement> levels = List.of(mpd, period, adaptationSet, representation);
            for (String basePath : resolveBasePaths(directory, path, levels)) {
              new DashRepresentation(
                      directory, builder.addRendition(startSeconds), levels, basePath, seconds)
                  .addFiles();
            }
          }
        }
        startSeconds += seconds;
      }
      addDescriptorFiles(directory, builder, path, List.of(mpd));
    } catch (IOException | IllegalArgumentException | ArithmeticException e) {
      throw new IOException(
          "in " + PackageDirectory.quoteText(path) + ": " + PackageReader.describeFailure(e), e);
    }
  }

  /**
   * Adds the fonts, steering manifests and MPDs that the descriptors in the last of {@code levels}
   * name.
   */
  private static void addDescriptorFiles(
      PackageFiles directory, TitleBuilder builder, String path, List<MpdElement> levels)
      throws IOException {
    for (MpdElement child : levels.getLast().listChildren()) {
      Optional<String> fontUrl = child.findFontUrl().filter(url -> !url.startsWith("data:"));
      if (fontUrl.isPresent()) {
        for (String basePath : resolveBasePaths(directory, path, levels)) {
          builder
              .addRendition()
              .addAuxiliaryFile(directory.resolveReference(basePath, fontUrl.get()));
        }
      }
      if (child.getName().equals("ContentSteering")
          && !PackageDirectory.isRemote(child.getText())) {
        builder.addRendition().addAuxiliaryFile(directory.resolveReference(path, child.getText()));
      }
      if (child.findAttribute("schemeIdUri").filter(MPD_LIST_SCHEMES::contains).isPresent()) {
        for (String url : child.findAttribute("value").orElse("").split("\\s+", -1)) {
          readMpd(directory, builder, directory.resolveReference(path, url));
        }
      }
      if (NESTED_LEVEL_NAMES.indexOf(child.getName()) == levels.size() - 1) {
        addDescriptorFiles(
            directory, builder, path, Stream.concat(levels.stream(), Stream.of(child)).toList());
      }
    }
  }

  private static void checkSelfContained(MpdElement mpd) throws IOException {
    if (!mpd.getName().equals("MPD")) {
      throw new IOException("the root element is not MPD");
    }
    if (!mpd.findAttribute("type").orElse("static").equals("static")) {
      throw new IOException("type is not static, so the MPD is live or incomplete");
    }
    for (MpdElement element : mpd.listDescendants()) {
      Optional<String> link = element.findLink();
      boolean isLinkAllowed =
          link.isEmpty()
              || (LINKABLE_NAMES.contains(element.getName())
                  && PackageDirectory.isRemote(link.get()));
      if (!isLinkAllowed || REDIRECTING_NAMES.contains(element.getName())) {
        throw new IOException(
            "the element " + element.getName() + " refers to outside the published directory");
      }
    }
  }

  private static double getPeriodSeconds(
      MpdElement period, double startSeconds, Optional<Double> endSeconds) throws IOException {
    return findSeconds(period, "duration")
        .or(() -> endSeconds.map(end -> end - startSeconds))
        .or(() -> period.findLink().map(_ -> 0.0))
        .orElseThrow(
            () -> new IOException("a Period's duration and mediaPresentationDuration are missing"));
  }

  /** A player may choose any of an element's base URLs, so each must have the files. */
  private static List<String> resolveBasePaths(
      PackageFiles directory, String mpdPath, List<MpdElement> levels) throws IOException {
    List<String> basePaths = List.of(mpdPath);
    for (MpdElement level : levels) {
      Set<String> resolvedPaths = new LinkedHashSet<>();
      for (MpdElement baseUrl : level.listChildren("BaseURL")) {
        for (String basePath : basePaths) {
          resolvedPaths.add(directory.resolveReference(basePath, baseUrl.getText()));
        }
        Arguments.checkRange("the number of base URLs", resolvedPaths.size(), 1, 100);
      }
      basePaths = resolvedPaths.isEmpty() ? basePaths : List.copyOf(resolvedPaths);
    }
    return basePaths;
  }

  private static Optional<Double> findSeconds(MpdElement element, String name) {
    return element.findAttribute(name).map(text -> parseSeconds(name, text));
  }

  private static double parseSeconds(String name, String text) {
    try {
      // Unlike java.time.Duration, this accepts the P0Y0M0DT... of some packagers.
      var duration = DatatypeFactory.newDefaultInstance().newDuration(text);
      return duration.getTimeInMillis(Date.from(Instant.EPOCH)) / 1_000.0;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          name + " is " + PackageDirectory.quoteText(text) + "; expected a duration such as PT9S",
          e);
    }
  }
}
