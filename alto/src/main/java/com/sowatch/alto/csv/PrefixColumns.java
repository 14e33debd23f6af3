package com.sowatch.alto.csv;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chosen columns of a prefix table, each by its header or by its number from 1. A null one has
 * its default header. With {@code isp} chosen, a null {@code metro} or {@code group} is not read.
 *
 * @param length the prefix length, if it is apart from the address
 * @param end the last address of a range that starts at {@code prefix}
 */
public record PrefixColumns(
    @Nullable String prefix,
    @Nullable String length,
    @Nullable String end,
    @Nullable String isp,
    @Nullable String metro,
    @Nullable String group) {
  public static final PrefixColumns DEFAULT = new PrefixColumns(null, null, null, null, null, null);

  public PrefixColumns {
    checkArgument(length == null || end == null, "give --length-column or --end-column, not both");
  }

  List<String> listAddressColumns() {
    return Stream.of(Objects.requireNonNullElse(prefix, "prefix"), length, end)
        .filter(Objects::nonNull)
        .toList();
  }

  List<String> listNameColumns() {
    return isp == null
        ? List.of(
            "isp",
            Objects.requireNonNullElse(metro, "metro"),
            Objects.requireNonNullElse(group, "group"))
        : Stream.of(isp, metro, group).filter(Objects::nonNull).toList();
  }
}
