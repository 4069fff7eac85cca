<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.arimadb</groupId>
    <artifactId>arimadb</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>arimadb-storage</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.arimadb</groupId>
      <artifactId>arimadb-common</artifactId>
    </dependency>
  </dependencies>
</project>
