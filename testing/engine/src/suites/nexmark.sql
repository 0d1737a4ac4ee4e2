-- Nexmark's queries in our SQL. Where one leaves a choice among tied rows, the ORDER BY goes on until it has none.

-- q0: every bid, unchanged
SELECT auction, bidder, price, date_time, extra FROM bid;

-- q1: bids in another currency
SELECT auction, bidder, price * 0.908 AS euros, date_time, extra FROM bid;

-- q2: bids in a few auctions
SELECT auction, price FROM bid WHERE auction % 123 = 0;

-- q3: who sells in one category from three states
SELECT name, city, state, a.id FROM person p JOIN auction a ON seller = p.id
WHERE state IN ('or', 'id', 'ca') AND category = 10;

-- q4: each category's average winning price
SELECT category, avg(winning) FROM (
  SELECT category, max(price) AS winning
  FROM auction a JOIN bid b ON b.auction = id AND b.date_time BETWEEN a.date_time AND expires GROUP BY id, category
) sales GROUP BY category;

-- q5: the auctions with the most bids in each sliding window
WITH tallies AS (
  SELECT window_start, auction, count(*) AS bids FROM HOP(bid, date_time, '2 seconds', '10 seconds') b GROUP BY 1, 2)
SELECT * FROM tallies JOIN (SELECT window_start, max(bids) AS bids FROM tallies GROUP BY 1) most USING (window_start, bids);

-- q6: each seller's average over their last ten sales
SELECT seller, id, avg(winning) OVER (PARTITION BY seller ORDER BY expires, id ROWS 9 PRECEDING) FROM (
  SELECT id, seller, expires, max(price) AS winning
  FROM auction a JOIN bid b ON b.auction = id AND b.date_time BETWEEN a.date_time AND expires GROUP BY 1, 2, 3
) sales;

-- q7: the highest bids of each window
SELECT auction, bidder, price, date_time, extra FROM bid JOIN (
  SELECT window_start, window_end, max(price) AS highest FROM TUMBLE(bid, date_time, '10 seconds') b GROUP BY 1, 2
) windows ON price = highest AND date_time >= window_start AND date_time < window_end;

-- q8: who opened an auction in the window in which they joined
SELECT DISTINCT p.id, name, p.window_start
FROM TUMBLE(person, date_time, '10 seconds') p
JOIN TUMBLE(auction, date_time, '10 seconds') a ON seller = p.id AND a.window_start = p.window_start;

-- q9: each auction with its winning bid
SELECT DISTINCT ON (id) a.*, bidder, price, b.date_time AS bid_at, b.extra AS bid_extra
FROM auction a JOIN bid b ON b.auction = id AND b.date_time BETWEEN a.date_time AND expires
ORDER BY id, price DESC, b.date_time, bidder, b.extra;

-- q10: bids, labelled with the day and the minute to file them under
SELECT auction, bidder, price, date_time, extra,
  to_char(date_time, 'YYYY-MM-DD') AS day, to_char(date_time, 'HH24:MI') AS minute
FROM bid;

-- q11: how many bids each bidder made in each session
SELECT bidder, window_start, window_end, count(*) FROM SESSION(bid, date_time, '10 seconds', bidder) b GROUP BY 1, 2, 3;

-- q13: bids, each with a row of a side table
SELECT auction, bidder, price, date_time, value FROM bid JOIN side_input ON key = auction % 1000;

-- q14: dear bids, with some computed columns
SELECT auction, bidder, price * 0.908 AS euros, date_time, extra,
  CASE WHEN extract(hour FROM date_time) BETWEEN 8 AND 18 THEN 'day'
       WHEN extract(hour FROM date_time) NOT BETWEEN 7 AND 19 THEN 'night' ELSE 'twilight' END AS time_of_day,
  length(extra) - length(replace(extra, 'c', '')) AS letters_c
FROM bid WHERE price * 0.908 > 1000000 AND price * 0.908 < 50000000;

-- q15: each day's bids, bidders and auctions, by band of price
SELECT to_char(date_time, 'YYYY-MM-DD') AS day,
  count(*) AS bids,
  count(*) FILTER (WHERE price < 10000) AS cheap_bids,
  count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middling_bids,
  count(*) FILTER (WHERE price >= 1000000) AS dear_bids,
  count(DISTINCT bidder) AS bidders,
  count(DISTINCT bidder) FILTER (WHERE price < 10000) AS cheap_bidders,
  count(DISTINCT bidder) FILTER (WHERE price >= 10000 AND price < 1000000) AS middling_bidders,
  count(DISTINCT bidder) FILTER (WHERE price >= 1000000) AS dear_bidders,
  count(DISTINCT auction) AS auctions,
  count(DISTINCT auction) FILTER (WHERE price < 10000) AS cheap_auctions,
  count(DISTINCT auction) FILTER (WHERE price >= 10000 AND price < 1000000) AS middling_auctions,
  count(DISTINCT auction) FILTER (WHERE price >= 1000000) AS dear_auctions
FROM bid GROUP BY 1;

-- q16: the same for each channel
SELECT channel, to_char(date_time, 'YYYY-MM-DD') AS day, max(to_char(date_time, 'HH24:MI')) AS last_minute,
  count(*) AS bids,
  count(*) FILTER (WHERE price < 10000) AS cheap_bids,
  count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middling_bids,
  count(*) FILTER (WHERE price >= 1000000) AS dear_bids,
  count(DISTINCT bidder) AS bidders,
  count(DISTINCT bidder) FILTER (WHERE price < 10000) AS cheap_bidders,
  count(DISTINCT bidder) FILTER (WHERE price >= 10000 AND price < 1000000) AS middling_bidders,
  count(DISTINCT bidder) FILTER (WHERE price >= 1000000) AS dear_bidders,
  count(DISTINCT auction) AS auctions,
  count(DISTINCT auction) FILTER (WHERE price < 10000) AS cheap_auctions,
  count(DISTINCT auction) FILTER (WHERE price >= 10000 AND price < 1000000) AS middling_auctions,
  count(DISTINCT auction) FILTER (WHERE price >= 1000000) AS dear_auctions
FROM bid GROUP BY 1, 2;

-- q17: each auction's bids and prices, by day
SELECT auction, to_char(date_time, 'YYYY-MM-DD') AS day, min(price), max(price), avg(price), sum(price),
  count(*) AS bids,
  count(*) FILTER (WHERE price < 10000) AS cheap_bids,
  count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middling_bids,
  count(*) FILTER (WHERE price >= 1000000) AS dear_bids
FROM bid GROUP BY 1, 2;

-- q18: each bidder's last bid in each auction
SELECT DISTINCT ON (bidder, auction) * FROM bid ORDER BY bidder, auction, date_time DESC, price, channel, url, extra;

-- q19: each auction's ten highest bids
SELECT * FROM (
  SELECT *, row_number() OVER (PARTITION BY auction ORDER BY price DESC, date_time, bidder, channel, url, extra) AS place
  FROM bid
) ranked WHERE place <= 10;

-- q20: the bids in one category, each with its auction
SELECT b.*, item_name, description, initial_bid, reserve, a.date_time AS opened, expires, seller, category,
  a.extra AS auction_extra
FROM bid b JOIN auction a ON b.auction = id WHERE category = 10;

-- q21: bids with their channel's number, from its name or else from the address
SELECT * FROM (
  SELECT auction, bidder, price, channel,
    CASE lower(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
      ELSE substring(url FROM '(?:^|&)channel_id=([^&]*)') END AS channel_id
  FROM bid
) numbered WHERE channel_id IS NOT NULL;

-- q22: bids with the three folders of their address
SELECT auction, bidder, price, channel,
  split_part(url, '/', 4) AS top, split_part(url, '/', 5) AS middle, split_part(url, '/', 6) AS bottom
FROM bid;
