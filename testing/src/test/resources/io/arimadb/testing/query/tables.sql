SET TIME ZONE 'Australia/Melbourne';
CREATE TABLE readings (ts bigint, value double precision, site integer, small smallint, ratio real, label text, valid boolean);
INSERT INTO readings VALUES (7, 2.5, 1, 3, 0.5, 'north', true), (1, -1.25, 2, 1, 1.5, 'South', false),
    (12, NULL, 1, NULL, NULL, NULL, NULL), (-3, 100, 3, 7, 0.25, 'it''s a "long" label', true);
INSERT INTO readings VALUES (5, 2.675, 2, 2, 4, '', true), (9, 1e-7, NULL, 9, 8, 'east', false), (20, 3.5, 1, 1, 2, 'émile', true),
    (6, 99, 2, 2, 2, 'deleted', true);
DELETE FROM readings WHERE ts = 6;
CREATE TABLE demand (ts timestamp, "Load MW" double precision);
INSERT INTO demand VALUES ('2020-04-05 02:30:00', 3), ('2020-04-04 23:00:00', 1), ('2020-04-05 00:00:00', 2.5),
    ('2020-04-06 13:45:10.25', 7), ('2019-12-31 23:59:59', 4);
CREATE TABLE zoned (at timestamptz, value double precision);
INSERT INTO zoned VALUES ('2020-04-05 02:30:00+11', 1), ('2020-04-05 02:30:00+10', 2), ('2020-04-04 12:59:59+00', 3),
    ('2020-10-04 03:00:00', 4);
CREATE TABLE days (day date, total integer);
INSERT INTO days VALUES ('2020-02-29', 1), ('2020-03-01', 2), ('1969-12-31', 3), ('2020-04-05', 4);
CREATE TABLE nothing (ts integer, value double precision);
CREATE TABLE extremes (ts integer, value double precision, ratio real);
INSERT INTO extremes VALUES (1, 1e308, 3e38), (2, 1e308, 3e38), (3, 'Infinity', 1), (4, 1, 1);
