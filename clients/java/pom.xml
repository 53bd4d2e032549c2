<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.github.ledgerline</groupId>
  <artifactId>meridian-client</artifactId>
  <version>0.4.0-dev</version>
  <name>Meridian client</name>
  <description>Timestamps, routes and holds from Meridian, through its agent</description>
  <url>https://github.com/ledgerline/meridian</url>
  <licenses>
    <license>
      <name>Apache-2.0</name>
    </license>
  </licenses>
  <properties>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>
</project>
