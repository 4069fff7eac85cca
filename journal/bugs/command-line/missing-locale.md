# A missing locale made different table names equal

Case: `missing_locale_merges_table_names`. Found by a model testing the commands.

With a `LANG` that is not installed, `load --table 北京 --replace` and `load --table 上海 --replace` both succeeded, and the second deleted the rows of the first.
The JVM had fallen back to the C locale and decoded each byte as U+FFFD. The launcher chose `C.UTF-8` only if the variables named `C` or `POSIX`.

The launcher now asks `locale charmap`, which also reports a missing locale in another category, such as `LC_TIME`. `Main` refuses any argument with U+FFFD, which
covers Latin-1 bytes in a UTF-8 locale and a JVM started without the launcher. Test: `ArgumentEncodingTest`.

Cost: a name that contains U+FFFD is reachable only through SQL.
