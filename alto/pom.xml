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

  <artifactId>sowatch-alto</artifactId>
  <description>ALTO network and cost maps: parsing, versions, patches and the RFC 7285 services.</description>

  <dependencies>
    <dependency>
      <groupId>com.sowatch</groupId>
      <artifactId>sowatch-protocol</artifactId>
    </dependency>
    <!-- java.net.URI resolves references by the older RFC 2396. -->
    <dependency>
      <groupId>org.apache.jena</groupId>
      <artifactId>jena-iri3986</artifactId>
      <version>5.6.0</version>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
      <version>33.5.0-jre</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.github.vishwakarma</groupId>
      <artifactId>zjsonpatch</artifactId>
      <version>0.6.2</version>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.1.0</version>
    </dependency>
    <!-- An independent ALTO parser, which needs only Jackson 2 of its many dependencies. -->
    <dependency>
      <groupId>org.opendaylight.alto.core</groupId>
      <artifactId>alto-northbound-api</artifactId>
      <version>0.6.4</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <version>2.22.3</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.sowatch</groupId>
      <artifactId>sowatch-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
