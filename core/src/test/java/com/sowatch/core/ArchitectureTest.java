package com.sowatch.core;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.member.MemberLayout;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("com.sowatch.core");

  @Test
  void packagesFormNoCycle() {
    slices().matching("com.sowatch.(**)").should().beFreeOfCycles().check(CORE);
  }

  /** The runtime and admission hold no state of a shard. */
  @Test
  void noClassWritesTheShardStateOfAnother() {
    List<JavaFieldAccess> writes =
        CORE.stream()
            .flatMap(type -> type.getFieldAccessesFromSelf().stream())
            .filter(access -> access.getAccessType() == JavaFieldAccess.AccessType.SET)
            .filter(access ->
                !resideInAnyPackage("..runtime", "..admission").test(access.getTargetOwner()))
            .toList();

    assertThat(writes)
        .isNotEmpty()
        .allMatch(access ->
            getOuterName(access.getOriginOwner().getName())
                .equals(getOuterName(access.getTargetOwner().getName())));
  }

  @Test
  void columnsArePrivate() {
    fields()
        .that()
        .haveRawType(resideInAPackage("..flat"))
        .and()
        .areStatic()
        .and()
        .areNotDeclaredIn(MemberLayout.class)
        .should()
        .bePrivate()
        .check(CORE);
  }

  @Test
  void eachSegmentOfAMemberHasOneOwner() {
    List<JavaField> segments =
        CORE.get(MemberLayout.class).getFields().stream()
            .filter(field -> field.getRawType().getSimpleName().equals("Segment"))
            .toList();

    assertThat(segments)
        .isNotEmpty()
        .allSatisfy(segment ->
            assertThat(
                    segment.getAccessesToSelf().stream()
                        .filter(access -> access.getAccessType() == JavaFieldAccess.AccessType.GET)
                        .map(JavaFieldAccess::getOriginOwner)
                        .distinct())
                .as(segment.getName())
                .hasSize(1));
  }

  private static String getOuterName(String className) {
    return className.replaceFirst("\\$.*", "");
  }
}
