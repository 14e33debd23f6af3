<?xml version="1.0" encoding="UTF-8"?>
<!-- Extracted over the main archive, it adds `sowatch lab`. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>lab</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <baseDirectory>sowatch-${project.version}</baseDirectory>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <includes>
        <include>com.sowatch:sowatch-lab</include>
        <include>org.hdrhistogram:HdrHistogram</include>
      </includes>
    </dependencySet>
  </dependencySets>
</assembly>
