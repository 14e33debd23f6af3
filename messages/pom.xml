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

  <artifactId>sowatch-messages</artifactId>
  <description>The records that clients and trackers exchange. It compiles to JavaScript.</description>

  <properties>
    <!-- Applications embed this module. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>
</project>
