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

  <artifactId>sowatch-admin-client</artifactId>
  <description>The client and the documents of the trackers' admin API.</description>

  <dependencies>
    <dependency>
      <groupId>com.sowatch</groupId>
      <artifactId>sowatch-http</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.sowatch</groupId>
      <artifactId>sowatch-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
