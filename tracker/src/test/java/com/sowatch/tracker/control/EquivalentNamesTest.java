package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three canonically equivalent names, of which an earlier release may have stored several. */
class EquivalentNamesTest {
  private static final String COMPOSED = "\u00c5";
  private static final String DECOMPOSED = "A\u030a";
  private static final String ANGSTROM_SIGN = "\u212b";

  private MockControlGroup group;
  private MockControlGroup.Node node;

  @BeforeEach
  void startGroup(@TempDir Path directory) throws IOException {
    group = new MockControlGroup(directory);
    node = group.addNode();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void batchRegistersEquivalentNamesOnce() throws Exception {
    List<CatalogueEntry> entries =
        node.catalogue.registerTitles(
            node.createGuard(),
            List.of(
                MockControlGroup.createRegistration(DECOMPOSED, 1),
                MockControlGroup.createRegistration(COMPOSED, 1)),
            null);

    assertThat(entries).extracting(CatalogueEntry::name).containsExactly(DECOMPOSED, DECOMPOSED);
    assertThat(node.catalogue.listRecords()).hasSize(1);
  }

  @Test
  void eachNameOfAStoredPairKeepsItsTitle() throws Exception {
    CatalogueEntry composed = storeVerbatim(COMPOSED, 1);
    CatalogueEntry decomposed = storeVerbatim(DECOMPOSED, 2);

    assertThat(node.catalogue.findTitle(COMPOSED)).isEqualTo(composed);
    assertThat(node.publishTitle(DECOMPOSED, 2)).isEqualTo(decomposed);
    assertThatThrownBy(() -> node.catalogue.findTitle(ANGSTROM_SIGN))
        .hasMessageContaining("[A%CC%8A, %C3%85]");
    node.changeState(DECOMPOSED, TitleRecord.State.WITHDRAWN);
    assertThat(node.catalogue.findWithdrawnIds()).containsExactly(decomposed.title().id());
  }

  @Test
  void repeatedDeletionSparesTheOtherTitleOfAPair() throws Exception {
    storeVerbatim(COMPOSED, 1);
    CatalogueEntry decomposed = storeVerbatim(DECOMPOSED, 2);

    node.changeState(COMPOSED, TitleRecord.State.DELETED);
    node.changeState(COMPOSED, TitleRecord.State.DELETED);

    assertThat(node.catalogue.findTitle(COMPOSED)).isEqualTo(decomposed);
  }

  private CatalogueEntry storeVerbatim(String name, int digit) throws InterruptedException {
    return node.catalogue.runEdit(
        edit -> edit.registerTitle(MockControlGroup.createRegistration(name, digit), null, null));
  }
}
