package com.sowatch.source;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.protocol.Endpoint;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.io.UncheckedIOException;
import java.net.URI;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The modules {@code messages} and {@code agent} use only what TeaVM can compile to JavaScript. */
class PortabilityTest {
  private static final JavaClasses PORTABLE_CLASSES =
      new ClassFileImporter()
          .importUrls(
              List.of(
                  Endpoint.class.getProtectionDomain().getCodeSource().getLocation(),
                  ViewerAgent.class.getProtectionDomain().getCodeSource().getLocation()));

  private static final DescribedPredicate<JavaClass> IS_PORTABLE =
      resideInAnyPackage(
              "java.lang",
              "java.lang.annotation",
              "java.nio",
              "java.util",
              "java.util.function",
              "java.util.random",
              "java.util.stream",
              "org.jspecify..")
          .or(belongToAnyOf(SecureRandom.class, UncheckedIOException.class))
          .or(describe("portable", type -> isInModules(type.getBaseComponentType())));

  /** These are part of the SDK's API, and the only code that uses {@code java.net}. */
  private static final Set<String> ENDPOINT_CONVERSIONS =
      Set.of("fromAddress", "fromSocketAddress", "toSocketAddress", "parse");

  private static final ArchRule DEPENDENCY_RULE =
      classes()
          .that()
          .doNotBelongToAnyOf(Endpoint.class)
          .should()
          .onlyDependOnClassesThat(IS_PORTABLE);

  private static final ArchRule CONVERSION_RULE =
      noClasses()
          .should()
          .accessTargetWhere(
              describe(
                  "a conversion of Endpoint or java.net, outside those conversions",
                  access ->
                      (isConversion(access.getTargetOwner(), access.getName())
                              || (access.getOriginOwner().isEquivalentTo(Endpoint.class)
                                  && !IS_PORTABLE.test(access.getTargetOwner())))
                          && !isConversion(access.getOriginOwner(), access.getOrigin().getName())));

  @Test
  void modulesUseOnlyThePortableLibrary() {
    assertThat(PORTABLE_CLASSES.contain(ViewerAgent.class)).isTrue();
    assertThat(PORTABLE_CLASSES.contain(Endpoint.class)).isTrue();
    DEPENDENCY_RULE.check(PORTABLE_CLASSES);
    CONVERSION_RULE.check(PORTABLE_CLASSES);
  }

  @ParameterizedTest
  @ValueSource(classes = {UsesUri.class, UsesConversion.class})
  void rulesFindViolation(Class<?> type) {
    JavaClasses imported = new ClassFileImporter().importClasses(type);

    assertThat(List.of(DEPENDENCY_RULE, CONVERSION_RULE))
        .filteredOn(rule -> rule.evaluate(imported).hasViolation())
        .hasSize(1);
  }

  private static boolean isInModules(JavaClass type) {
    return type.isPrimitive() || PORTABLE_CLASSES.contain(type.getName());
  }

  private static boolean isConversion(JavaClass owner, String methodName) {
    return owner.isEquivalentTo(Endpoint.class) && ENDPOINT_CONVERSIONS.contains(methodName);
  }

  static final class UsesUri {
    final URI uri = URI.create("");
  }

  static final class UsesConversion {
    final Endpoint endpoint = Endpoint.parse("");
  }
}
