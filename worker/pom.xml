<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.arimadb</groupId>
    <artifactId>arimadb</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>arimadb-worker</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.arimadb</groupId>
      <artifactId>arimadb-model</artifactId>
    </dependency>
    <dependency>
      <groupId>io.arimadb</groupId>
      <artifactId>arimadb-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.arimadb</groupId>
      <artifactId>arimadb-rpc</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
    </dependency>
  </dependencies>
</project>
