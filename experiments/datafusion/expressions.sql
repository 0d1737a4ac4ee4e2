-- Everyday
7 / 2
-7 % 3
0.1 + 0.2 = 0.3
19.99 * 3
10.00 / 3
100.0 * 1 / 7
round(2.345, 2)
round(2.5)
floor(-2.5)
abs(-3)
power(2, 10)
sqrt(2)
2 ^ 3
greatest(1, NULL, 3)
nullif(1, 1)
coalesce(NULL, 2)
1 IN (2, NULL)
CASE WHEN 1 > 2 THEN 'a' ELSE 'b' END
'12'::int + 1
'ab' || 1
length('héllo')
upper('abc')
substring('hello' FROM 2 FOR 3)
split_part('a,b,c', ',', 2)
position('l' IN 'hello')
'hello' LIKE 'h_l%'
'Hello' ILIKE 'hel%'
'hello' ~ '^h.*o$'
lpad('7', 3, '0')
trim(' a ')
date '2024-03-01' - date '2024-02-01'
date '2024-02-28' + 2 = date '2024-03-01'
timestamp '2024-01-31' + interval '1 month' = timestamp '2024-02-29'
date_trunc('week', timestamp '2024-02-29 12:00') = timestamp '2024-02-26'
date_bin('15 minutes', timestamp '2024-01-01 00:20', timestamp '2000-01-01') = timestamp '2024-01-01 00:15'
extract(hour FROM timestamptz '2024-01-01 10:30+02')
extract(dow FROM date '2024-02-29')
extract(epoch FROM timestamp '2024-01-01 01:00' - timestamp '2024-01-01 00:00')
timestamp '2024-01-02' - timestamp '2024-01-01' > interval '1 hour'
to_char(timestamp '2024-02-29 13:05', 'YYYY-MM-DD HH24:MI')
-- Edges
2147483647 + 1
2147483647::int + 1::int
9223372036854775807 + 1
9223372036854775807 * 2
32768::smallint
1 / 0
1::float8 / 0
1e308::float8 * 10
2.7::float8::int
2.7::int
2.5::numeric(2,1)::int
round(2.5::float8)
99.995::numeric(4,2)
123456789012345678901234567890.5 * 123456789012345678901234567890.5
1.23456789012345::numeric
'NaN'::float8 = 'NaN'::float8
0::float8 = '-0'::float8
sqrt(-1)
ln(0)
'abcd'::varchar(2)
' 12 '::int
'yes'::boolean
substring('hello' FROM 0 FOR 3)
left('hello', -2)
'a_b' LIKE 'a#_b' ESCAPE '#'
interval '1 day' = interval '24 hours'
interval '1 day' < interval '25 hours'
interval '1 hour' * 2.5 = interval '150 minutes'
extract(year FROM timestamp '9999-12-31')
extract(second FROM timestamp '2024-01-01 00:00:01.5')
