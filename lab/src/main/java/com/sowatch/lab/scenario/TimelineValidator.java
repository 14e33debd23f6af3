package com.sowatch.lab.scenario;

import com.sowatch.alto.SyntheticNetwork;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that events are in order and refer to things that exist. */
final class TimelineValidator {
  private final Scenario scenario;
  private final ScenarioBinder binder;
  private final Set<String> publishedNames = new HashSet<>();
  private final int metroCount;

  TimelineValidator(Scenario scenario, ScenarioBinder binder) {
    this.scenario = scenario;
    this.binder = binder;
    Network network = scenario.network();
    double[] ispShares =
        SyntheticNetwork.computeIspShares(
            network.isps(), network.largestIspShare(), network.ispZipf());
    metroCount =
        Arrays.stream(SyntheticNetwork.allocateGroups(ispShares, network.groups()))
            .map(groupCount -> Math.ceilDiv(groupCount, network.groupsPerMetro()))
            .sum();
  }

  void validateTimeline() {
    Duration previousTime = Duration.ofDays(-1);
    for (TimelineEvent event : scenario.timeline()) {
      if (event.at().compareTo(previousTime) < 0) {
        throw binder.createError(event, "at is earlier than that of the previous event");
      }
      previousTime = event.at();
      validateEvent(event);
    }
  }

  private void validateEvent(TimelineEvent event) {
    Set<String> viewerClasses = scenario.viewers().classes().keySet();
    switch (event) {
      case ViewerEvent viewerEvent -> validateSelector(viewerEvent.select(), viewerClasses);
      case ServerEvent serverEvent ->
          validateSelector(serverEvent.select(), scenario.servers().classes().keySet());
      case ArrivalEvent.Join join -> {
        validateSelector(join.select(), viewerClasses);
        if (join.select().share() != 1) {
          throw binder.createError(join.select(), "share does not apply to a join");
        }
      }
      case MapEvent mapEvent -> {
        if (mapEvent.select().title() != null || mapEvent.select().className() != null) {
          throw binder.createError(mapEvent.select(), "title and class_name do not apply to maps");
        }
        validateSelector(mapEvent.select(), Set.of());
      }
      case TrackerEvent trackerEvent -> {
        String text = trackerEvent.tracker().text();
        if (Character.isDigit(text.charAt(0))) {
          validateIndexes(
              event, "tracker", List.of(Integer.parseInt(text)), scenario.trackers().count());
        }
      }
      case ArrivalEvent.JoinStorm _, ChangePeers _, DegradeDatagrams _, ReplayDatagrams _ -> {}
    }
    if (event instanceof ViewerEvent.SwitchTitle titleSwitch) {
      validateTitle(event, titleSwitch.title());
    } else if (event instanceof ServerEvent.MoveTitle move) {
      validateTitle(event, move.title());
    } else if (event instanceof ServerEvent.PartitionServersFromIsp partition) {
      validateIndexes(event, "isp", List.of(partition.isp()), scenario.network().isps());
    } else if (event instanceof ServerEvent.PublishTitle title
        && !(title.name().matches("[a-zA-Z].*") && publishedNames.add(title.name()))) {
      throw binder.createError(
          event, "name is '" + title.name() + "'; expected a new name that starts with a letter");
    }
  }

  private void validateSelector(Selector selector, Set<String> classNames) {
    validateIndexes(selector, "isps", selector.isps(), scenario.network().isps());
    validateIndexes(selector, "regions", selector.regions(), metroCount);
    validateTitle(selector, selector.title());
    if (selector.className() != null && !classNames.contains(selector.className())) {
      throw binder.createError(
          selector, "class_name is '" + selector.className() + "'; expected one of " + classNames);
    }
  }

  private void validateIndexes(Object record, String key, List<Integer> indexes, int count) {
    for (int index : indexes) {
      if (index >= count) {
        throw binder.createError(record, key + " has " + index + "; expected 0 to " + (count - 1));
      }
    }
  }

  private void validateTitle(Object record, @Nullable String title) {
    int titleCount = scenario.catalogue().titles();
    if (title != null
        && !publishedNames.contains(title)
        && !(title.matches("[0-9]{1,9}") && Integer.parseInt(title) < titleCount)) {
      throw binder.createError(
          record,
          "title is '%s'; expected 0 to %d or the name of an earlier publish_title"
              .formatted(title, titleCount - 1));
    }
  }
}
