<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.arimadb</groupId>
    <artifactId>arimadb</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>arimadb-expression</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.arimadb</groupId>
      <artifactId>arimadb-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.randelshofer</groupId>
      <artifactId>fastdoubleparser</artifactId>
      <version>2.0.1</version>
    </dependency>
  </dependencies>
</project>
