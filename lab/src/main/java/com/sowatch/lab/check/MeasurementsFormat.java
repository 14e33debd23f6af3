package com.sowatch.lab.check;

import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.io.Json;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** The lossless JSON form of {@link Measurements}. */
public final class MeasurementsFormat {
  /** Reads and writes any record that contains {@link Measurements}. */
  public static final JsonMapper MAPPER =
      Json.MAPPER
          .rebuild()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .addModule(
              createModule(
                  Measurements.class,
                  Content.class,
                  MeasurementsFormat::toContent,
                  MeasurementsFormat::fromContent))
          .addModule(
              createModule(
                  Histogram.class,
                  byte[].class,
                  MeasurementsFormat::encodeHistogram,
                  MeasurementsFormat::decodeHistogram))
          .addModule(
              createModule(
                  RangeSet.class,
                  byte[].class,
                  MeasurementsFormat::encodeRanges,
                  bytes -> RangeSet.decode(ByteBuffer.wrap(bytes))))
          .build();

  private record Content(
      RecorderSettings settings,
      Map<String, long[]> series,
      Map<String, Histogram> histograms,
      Map<Promise, Long> violationCounts,
      List<Violation> examples,
      List<Observation> observations,
      List<StarvationChecker.Starvation> starvations,
      List<StarvationChecker.Availability> availabilities,
      Map<Long, Long> noSourceCounts) {}

  private MeasurementsFormat() {}

  private static Content toContent(Measurements measurements) {
    return new Content(
        measurements.settings,
        measurements.series,
        measurements.histograms,
        measurements.violationCounts,
        measurements.examples,
        measurements.observations,
        measurements.starvations,
        measurements.availabilities,
        measurements.noSourceCounts);
  }

  private static Measurements fromContent(Content content) {
    var measurements = new Measurements(content.settings());
    content.series().forEach(measurements::addSeries);
    content.histograms().forEach((name, values) -> measurements.getHistogram(name).add(values));
    measurements.violationCounts.putAll(content.violationCounts());
    measurements.examples.addAll(content.examples());
    measurements.observations.addAll(content.observations());
    measurements.starvations.addAll(content.starvations());
    measurements.availabilities.addAll(content.availabilities());
    measurements.noSourceCounts.putAll(content.noSourceCounts());
    return measurements;
  }

  private static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  private static Histogram decodeHistogram(byte[] bytes) {
    return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0);
  }

  private static byte[] encodeRanges(RangeSet ranges) {
    ByteBuffer buffer = ByteBuffer.allocate(ranges.getEncodedLength());
    ranges.encode(buffer);
    return buffer.array();
  }

  /** Returns a module that represents {@code type} as {@code form}. */
  private static <T, F> SimpleModule createModule(
      Class<T> type, Class<F> form, Function<T, F> toForm, Function<F, T> fromForm) {
    return new SimpleModule(type.getName())
        .addSerializer(
            type,
            new ValueSerializer<T>() {
              @Override
              public void serialize(
                  T value, JsonGenerator generator, SerializationContext context) {
                context.writeValue(generator, toForm.apply(value));
              }
            })
        .addDeserializer(
            type,
            new ValueDeserializer<T>() {
              @Override
              public T deserialize(JsonParser parser, DeserializationContext context) {
                return fromForm.apply(context.readValue(parser, form));
              }
            });
  }
}
