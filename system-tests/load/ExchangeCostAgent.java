import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Lowers a tracker's capacity without taking CPU time from it: opening a request takes as many more
 * microseconds as the file in the agent's argument says.
 */
public final class ExchangeCostAgent implements ClassFileTransformer {
  private static final String CODEC_CLASS = "com/sowatch/protocol/wire/TrackerCodec";
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static volatile long costNanos;

  public static void premain(String costFile, Instrumentation instrumentation) {
    instrumentation.addTransformer(new ExchangeCostAgent());
    Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
        .scheduleWithFixedDelay(() -> readCost(Path.of(costFile)), 0, 200, TimeUnit.MILLISECONDS);
  }

  public static void spendCpuTime() {
    if (costNanos > 0) {
      long endNanos = THREADS.getCurrentThreadCpuTime() + costNanos;
      while (THREADS.getCurrentThreadCpuTime() < endNanos) {}
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> previous, ProtectionDomain domain, byte[] bytes) {
    if (!CODEC_CLASS.equals(name)) {
      return null;
    }
    var addCall =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            var owner = ClassDesc.of(ExchangeCostAgent.class.getName());
            code.invokestatic(owner, "spendCpuTime", ConstantDescs.MTD_void);
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(bytes),
            ClassTransform.transformingMethodBodies(ExchangeCostAgent::isInstrumented, addCall));
  }

  private static boolean isInstrumented(MethodModel method) {
    return method.methodName().equalsString("loadCredential");
  }

  private static void readCost(Path file) {
    try {
      costNanos = TimeUnit.MICROSECONDS.toNanos(Long.parseLong(Files.readString(file)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
