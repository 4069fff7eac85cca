# A worker with an underscore in its name could not be called

Case: `contracts_host_name_with_underscore.py`. Found by a model that tested the contracts with libraries and the operating
system.

**How it showed.** It was live, and every write failed with XX000.

**Cause.** gRPC's resolver accepts only the host names of `java.net.URI`.

**Fix.** `HostResolver` passes any name to the JVM's resolver.

**Test.** `NodeIdentityTest.anyHostNameIsAValidTarget`.

**Cost.** None.
