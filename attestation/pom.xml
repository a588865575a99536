<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bulkhead</groupId>
    <artifactId>bulkhead</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>bulkhead-attestation</artifactId>
  <description>Sessions with a group of which one replica may lie, on the side of its peers</description>
  <dependencies>
    <dependency>
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-agreement</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
