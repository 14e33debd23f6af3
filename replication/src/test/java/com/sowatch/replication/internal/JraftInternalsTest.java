package com.sowatch.replication.internal;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.core.NodeImpl;
import org.junit.jupiter.api.Test;

class JraftInternalsTest {
  @Test
  void renamedOrRetypedMemberIsNamed() {
    assertThatThrownBy(() -> JraftInternals.findField(NodeImpl.class, "fsmCaller", String.class))
        .hasMessageContaining("NodeImpl.fsmCaller is missing or has another type");
    assertThatThrownBy(
            () -> JraftInternals.findMethod(NodeImpl.class, "renamed", methodType(void.class)))
        .hasMessageContaining("NodeImpl.renamed is missing");
  }
}
