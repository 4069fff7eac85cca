# High orders held their Hessians outside the memory budget

Case: `stress_high_orders_exhaust_heap`. Found by a model testing the system under load.

**How it showed.** Three searches of 32 orders with p and q above 52 held over 400 MiB without a reservation, and ended a heap of 1 GiB.

**Cause.** A Hessian has an object for each element, 600 KB at the largest order. Each of 96 threads held several, and a search kept the
last one of each of its hundreds of nested orders, although it uses only their points.

**Fix.** The kept minimizations have no derivatives. A series holds the working memory of its fit threads, and runs only as many as fit
a sixth of the budget.

**Tests.** `SeriesMemoryTest.highOrdersGetFewerThreadsWhoseMemoryIsHeld`.

**Cost.** With a heap of 4 GiB, a search of the largest orders runs 24 fits at once instead of 32; with 768 MiB, 4.
