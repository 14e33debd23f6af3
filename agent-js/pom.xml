<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.sowatch</groupId>
    <artifactId>sowatch-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sowatch-agent-js</artifactId>
  <description>The viewer's logic, compiled to JavaScript and bundled into the package in web/.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
    <!-- Not earlier, since the style checks run process-classes beside the tests. -->
    <sowatch.trace.phase>process-test-classes</sowatch.trace.phase>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.sowatch</groupId>
      <artifactId>sowatch-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>com.sowatch</groupId>
      <artifactId>sowatch-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.teavm</groupId>
      <artifactId>teavm-jso</artifactId>
      <version>${teavm.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.teavm</groupId>
      <artifactId>teavm-classlib</artifactId>
      <version>${teavm.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.teavm</groupId>
        <artifactId>teavm-maven-plugin</artifactId>
        <version>${teavm.version}</version>
        <configuration>
          <optimizationLevel>ADVANCED</optimizationLevel>
          <!-- Explicit checks of null references and array bounds would add 7 kB in gzip. -->
          <strict>false</strict>
        </configuration>
        <executions>
          <execution>
            <phase>${sowatch.trace.phase}</phase>
            <goals>
              <goal>compile</goal>
            </goals>
            <configuration>
              <mainClass>com.sowatch.js.TraceScenario</mainClass>
              <targetFileName>trace.js</targetFileName>
            </configuration>
          </execution>
          <execution>
            <id>browser-agent</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>compile</goal>
            </goals>
            <configuration>
              <mainClass>com.sowatch.js.browser.BrowserAgent</mainClass>
              <targetFileName>agent.js</targetFileName>
              <jsModuleType>ES2015</jsModuleType>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <executions>
          <execution>
            <id>bundle-package</id>
            <phase>package</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <executable>${project.basedir}/../web/scripts/bundle</executable>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
