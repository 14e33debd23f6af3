package com.sowatch.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of a test with {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    String bugId = invocationContext.getExecutable().getAnnotation(ExpectedFailure.class).value();
    try {
      invocation.proceed();
    } catch (AssertionError e) {
      System.out.println("Expected failure of " + bugId + ": " + e.getMessage());
      return;
    }
    throw new AssertionError("the test of " + bugId + " passes; remove @ExpectedFailure");
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }
}
