package com.sowatch.tracker.jit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerThreadsTest {
  /** The tests' own JVM may run without the optimizing compiler, so this starts another. */
  @Test
  void lowersPriorityOfOptimizingCompiler() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .start();

    int nice = CompilerThreads.readNice(ProcessHandle.current().pid());
    assertThat(process.inputReader().readLine())
        .isEqualTo(nice + " " + Math.min(19, nice + CompilerThreads.NICE_INCREMENT));
    assertThat(process.waitFor()).isZero();
  }

  /** Prints the nice values of its main thread and of its first compiler thread. */
  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws Exception {
      CompilerThreads.lowerPriority();
      System.out.println(
          CompilerThreads.readNice(ProcessHandle.current().pid())
              + " "
              + CompilerThreads.readNice(CompilerThreads.listThreadIds().getFirst()));
    }
  }
}
