<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bulkhead</groupId>
    <artifactId>bulkhead</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>bulkhead-lab</artifactId>
  <description>Cluster launcher, faults, workloads and evidence</description>
  <dependencies>
    <dependency>
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-adversary</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-softswitch</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
      <version>5.19.1</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <!-- Only orders a parallel build: the simulator's tests would take the cores of the Open vSwitch daemons. -->
      <groupId>io.bulkhead</groupId>
      <artifactId>bulkhead-simulator</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
