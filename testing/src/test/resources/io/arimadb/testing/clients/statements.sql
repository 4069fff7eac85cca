-- Runs through psql on arimadb and on PostgreSQL. Rows, command tags and SQLSTATEs must be identical.
\set VERBOSITY sqlstate
SET TIME ZONE 'australia/melbourne';
SHOW TIME ZONE;
CREATE TABLE "Compared table" (ts timestamptz NOT NULL, day date, n smallint, r real, d float8, b bool, "a note" text);
INSERT INTO "Compared table" VALUES
  ('2014-04-06 02:30', '2020-02-29 13:00', 2.5, 0.1, 1e23, 'yes', E'tab\there \\ "quoted"'),
  ('2014-10-05 02:30', timestamp '2020-01-01 23:59', -2.5, 1234567, '-0', false, ''),
  ('1850-01-01T00:00:00.5Z', '20200131', '7'::int8, 'NaN', 0.1 + 0.2, NULL, 1.50),
  (date '2020-06-01', NULL, 2.5::float8, '-inf', 1 / 3.0::float8, 1 < 2, true);
COPY "Compared table" (ts, "a note") FROM STDIN CSV HEADER;
ts,note
2021-01-01 00:00+05:30,"two
lines, ""quoted"""
2021-01-02 24:00,
\.
COPY "Compared table" (ts, "a note") FROM STDIN (DELIMITER '|');
2021-02-01 00:00:00.0000005-0330|\101\x42\|\\N
\.
COPY (SELECT * FROM "Compared table" ORDER BY ts) TO STDOUT;
COPY (SELECT * FROM "Compared table" ORDER BY ts) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (n));
COPY (SELECT * FROM "Compared table" ORDER BY ts) TO STDOUT DELIMITER ';' NULL 'NaN' CSV ESCAPE '\';

INSERT INTO "Compared table" (ts, n) VALUES ('2022-01-01', 32768);
INSERT INTO "Compared table" (ts, r) VALUES ('2022-01-01', 1e-50);
INSERT INTO "Compared table" (ts) VALUES ('2022-13-01');
INSERT INTO "Compared table" (ts) VALUES (1);
INSERT INTO "Compared table" (n) VALUES (1);
INSERT INTO "Compared table" (missing) VALUES (1);
INSERT INTO missing VALUES (1);
CREATE TABLE "Compared table" (ts bigint);
SET client_min_messages = warning;
CREATE TABLE IF NOT EXISTS "Compared table" (ts bigint);
RESET client_min_messages;
DROP TABLE IF EXISTS missing;

BEGIN;
BEGIN;
DELETE FROM "Compared table" WHERE ts BETWEEN '2014-01-01' AND date '2020-06-01';
DELETE FROM "Compared table" WHERE ts < timestamptz '2021-01-01' + interval '1 day';
SET TIME ZONE 'UTC';
SELEC 1;
SHOW timezone;
COMMIT;
ROLLBACK;
TRUNCATE "Compared table" \; INSERT INTO missing VALUES (1);

BEGIN READ ONLY;
DECLARE rows_by_time CURSOR FOR SELECT ts FROM "Compared table" ORDER BY ts;
FETCH 2 FROM rows_by_time;
FETCH ALL FROM rows_by_time;
CLOSE rows_by_time;
TRUNCATE "Compared table";
END;
RESET ALL;
DEALLOCATE missing;
DISCARD ALL;
DROP TABLE "Compared table";
