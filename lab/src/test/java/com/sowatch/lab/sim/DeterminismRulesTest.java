package com.sowatch.lab.sim;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Timer;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The simulator can run shard, viewer and server logic only while all of its inputs are injected.
 */
class DeterminismRulesTest {
  private static final ArchRule RULE =
      noClasses()
          .should()
          .dependOnClassesThat(
              resideInAnyPackage(
                      "java.io..",
                      "java.net..",
                      "java.nio.channels..",
                      "java.nio.file..",
                      "io.netty..",
                      "org.slf4j..",
                      "com.sowatch.source.*",
                      "com.sowatch.client",
                      "com.sowatch.client.storage",
                      "com.sowatch.client.transfer")
                  .and(DescribedPredicate.not(nameMatching(".*(Serializable|Exception)")))
                  .or(
                      belongToAnyOf(
                          Clock.class,
                          InstantSource.class,
                          Thread.class,
                          Timer.class,
                          Executors.class,
                          ThreadLocalRandom.class)))
          .orShould()
          .callMethodWhere(
              target(nameMatching("now|nanoTime|currentTimeMillis|random"))
                  .and(target(owner(resideInAnyPackage("java..")))));

  @Test
  void logicDoesNoIoAndReadsNoClock() {
    JavaClasses logic =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("com.sowatch.core", "com.sowatch.client.logic", "com.sowatch.source")
            .that(
                resideInAnyPackage(
                    "com.sowatch.core..", "com.sowatch.client.logic", "com.sowatch.source"));

    assertThat(logic)
        .extracting(type -> type.getSimpleName())
        .contains("ShardRuntime", "ViewerAgent", "ServerAgent");
    RULE.check(logic);
  }

  @ParameterizedTest
  @ValueSource(classes = {ReadsMonotonicClock.class, ReadsDate.class, ReadsFile.class})
  void ruleFindsViolation(Class<?> type) {
    assertThat(RULE.evaluate(new ClassFileImporter().importClasses(type)).hasViolation()).isTrue();
  }

  static final class ReadsMonotonicClock {
    final long nowNs = System.nanoTime();
  }

  static final class ReadsDate {
    final Instant now = Instant.now();
  }

  static final class ReadsFile {
    final boolean exists = Files.exists(Path.of("."));
  }
}
