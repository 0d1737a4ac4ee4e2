//! The shop that the suite runs: its tables, and its views in both engines' dialects.

use serde::{Deserialize, Serialize};

use crate::record::Millis;

pub(crate) const LATENESS: Millis = 10_000;
pub(crate) const SALES_RETENTION: Millis = 14_000;
pub(crate) const FLOOD_RETENTION: Millis = 8_000;
/// A row of `flood` in the record, and in SQLite, stands for this many in the engine, with `n` counting up from 0.
pub(crate) const FLOOD_ROWS: usize = 5_000;
pub(crate) const BACKLOG_RETENTION: Millis = 60_000;
/// The same for `backlog`. With this many rows, and this old, a batch is admitted by other rules than live ones.
pub(crate) const BACKLOG_ROWS: usize = 20_000;
pub(crate) const BACKLOG_AGE: Millis = 30_000;

pub(crate) const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS members (name text PRIMARY KEY, club text NOT NULL, credit int NOT NULL);
    CREATE TABLE IF NOT EXISTS stock (item text NOT NULL, shelf int);
    CREATE TABLE IF NOT EXISTS sales (member text NOT NULL, item text NOT NULL, amount int NOT NULL, at timestamptz)
      WITH (append_only = true, partition_by = 'item', event_time = 'at',
            lateness = '10 seconds', retention = '14 seconds');
    CREATE TABLE IF NOT EXISTS takings (till int NOT NULL, amount int NOT NULL) WITH (append_only = true);
    CREATE TABLE IF NOT EXISTS flood (n int NOT NULL, wave bigint NOT NULL, at timestamptz)
      WITH (append_only = true, event_time = 'at', retention = '8 seconds');
    CREATE TABLE IF NOT EXISTS backlog (n int NOT NULL, wave bigint NOT NULL, at timestamptz)
      WITH (append_only = true, event_time = 'at', retention = '60 seconds');
    CREATE TABLE IF NOT EXISTS photos (id int PRIMARY KEY, photo text NOT NULL);
    CREATE TABLE IF NOT EXISTS debits (transfer bigint NOT NULL);
    CREATE TABLE IF NOT EXISTS refunds (transfer bigint NOT NULL);
    CREATE TABLE IF NOT EXISTS accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    CREATE TABLE IF NOT EXISTS postings (id int NOT NULL, amount bigint NOT NULL) WITH (append_only = true);
    CREATE TABLE IF NOT EXISTS inbox (till int NOT NULL, amount int NOT NULL);
    CREATE TABLE IF NOT EXISTS filed (till int NOT NULL, amount int NOT NULL);
    CREATE TABLE IF NOT EXISTS records (lane int NOT NULL, n bigint NOT NULL);
    INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0) ON CONFLICT DO NOTHING;";

/// Few, so that transactions collide.
pub(crate) const ACCOUNTS: u32 = 3;

pub(crate) const DROP_TABLES: &str = "
    DROP TABLE IF EXISTS members, stock, sales, takings, flood, backlog, debits, refunds, accounts, postings, inbox, filed,
      photos, records CASCADE";

pub(crate) const SQLITE_TABLES: &str = "
    CREATE TABLE members (name text PRIMARY KEY, club text, credit int);
    CREATE TABLE stock (item text, shelf int);
    CREATE TABLE sales (member text, item text, amount int, at int);
    CREATE TABLE takings (till int, amount int);
    CREATE TABLE inbox (till int, amount int);
    CREATE TABLE flood (wave int, at int);
    CREATE TABLE backlog (wave int, at int);
    CREATE TABLE photos (id int PRIMARY KEY, seed int, width int, digest text);
    CREATE TABLE clock (now int);
    CREATE INDEX stock_by_item ON stock (item, shelf);
    CREATE INDEX sales_by_member ON sales (member, at, amount);
    CREATE INDEX sales_by_time ON sales (at, amount);
    CREATE INDEX takings_by_till ON takings (till, amount);
    CREATE INDEX inbox_by_till ON inbox (till, amount);
    INSERT INTO clock VALUES (0);";

#[derive(Serialize, Deserialize, Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Table {
    /// Upserts and deletes by a text key.
    Members,
    /// A multiset, with nulls and deletes.
    Stock,
    /// Lateness and retention.
    Sales,
    /// Never forgets a row, so a batch that is lost stays missed.
    Takings,
    /// Transactions move its rows to another table, of which SQLite knows nothing.
    Inbox,
    /// Bulk, for load.
    Flood,
    /// Bulk that comes late, and all at once.
    Backlog,
    /// Wide rows, with upserts and deletes. The record and SQLite have each photo's seed, width and MD5 in its place.
    Photos,
}

pub(crate) const EXPIRING: [Table; 3] = [Table::Sales, Table::Flood, Table::Backlog];

impl Table {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Members => "members",
            Self::Stock => "stock",
            Self::Sales => "sales",
            Self::Takings => "takings",
            Self::Inbox => "inbox",
            Self::Flood => "flood",
            Self::Backlog => "backlog",
            Self::Photos => "photos",
        }
    }

    pub(crate) fn columns(self) -> &'static [&'static str] {
        match self {
            Self::Members => &["name", "club", "credit"],
            Self::Stock => &["item", "shelf"],
            Self::Sales => &["member", "item", "amount", "at"],
            Self::Takings | Self::Inbox => &["till", "amount"],
            Self::Flood | Self::Backlog => &["wave", "at"],
            Self::Photos => &["id", "photo"],
        }
    }
}

pub(crate) struct View {
    pub name: &'static str,
    pub sql: &'static str,
    /// Here times are milliseconds, and a row of nothing but nulls stands for an error.
    pub sqlite: &'static str,
}

impl View {
    pub(crate) fn reads(&self, table: Table) -> bool {
        self.sqlite.split_whitespace().any(|word| word == table.name())
    }

    pub(crate) fn changes_with_time(&self) -> bool {
        EXPIRING.iter().any(|&table| self.reads(table))
    }

    /// The values of the parameters, if the view with this name is a subscription to a query.
    pub(crate) fn parameters_of(name: &str) -> Option<&'static str> {
        LIVE.iter().find(|(live, _)| *live == name).map(|&(_, values)| values)
    }

    /// Finds a view by its name, or by that of a copy such as `ranks__7a`.
    pub(crate) fn index_of(name: &str) -> usize {
        let original = name.split("__").next().unwrap_or(name);
        VIEWS.iter().position(|view| view.name == original).expect("the clients ask only for these views")
    }
}

const fn portable(name: &'static str, sql: &'static str) -> View {
    View { name, sql, sqlite: sql }
}

/// The views that exist throughout. The others exist only as short-lived copies, which need operators of their own.
pub(crate) const STANDING: &[View] = VIEWS.split_at(20).0;

/// The views of which the clients create copies, and whose SQL they run as queries.
pub(crate) const CREATABLE: &[View] = VIEWS.split_at(VIEWS.len() - LIVE.len() - KEYED.len()).0;

/// The views that exist only as subscriptions to a query: each one's name, and the values of its parameters as JSON.
pub(crate) const LIVE: [(&str, &str); 7] = [
    ("chess_players", r#"["chess"]"#),
    ("skiers", r#"["ski"]"#),
    ("choir_shares", r#"["choir"]"#),
    ("ski_shares", r#"["ski"]"#),
    ("choir_sales", r#"["choir", 20]"#),
    ("chess_sales", r#"["chess", 50]"#),
    ("first_till", "[1]"),
];
const PLAYERS: &str = "SELECT name, credit FROM members WHERE club = $1";
const SHARES: &str = "SELECT name, 1000 / credit FROM members WHERE club = $1";
const SALES: &str =
    "SELECT count(*), max(amount) FROM members JOIN sales ON member = name WHERE club = $1 AND amount > $2";

/// The queries that are answered from indexes. They never become views.
pub(crate) const KEYED: &[View] = VIEWS.split_at(VIEWS.len() - 5).1;

/// The view that a row can break.
pub(crate) const FALLIBLE: &str = "shares";
/// The view that is ordered, by its second column, descending.
pub(crate) const ORDERED: &str = "spenders";

pub(crate) const VIEWS: &[View] = &[
    portable("roll", "SELECT name, club, credit FROM members"),
    portable("shelves", "SELECT item, shelf FROM stock"),
    portable("tills", "SELECT till, count(*) AS sold, sum(amount) AS total FROM takings GROUP BY till"),
    portable(
        "clubs",
        "SELECT club, count(*) AS sold, sum(amount) AS total, max(amount) AS largest
         FROM members JOIN sales ON member = name GROUP BY club",
    ),
    portable(
        "spenders",
        "SELECT member, sum(amount) AS total FROM sales GROUP BY member ORDER BY total DESC, member LIMIT 5",
    ),
    portable(
        "richest",
        "SELECT club, name, place FROM (
           SELECT club, name, row_number() OVER (PARTITION BY club ORDER BY credit DESC, name) AS place FROM members
         ) ranked WHERE place <= 2",
    ),
    portable(
        "stocked",
        "SELECT name, count(item) AS items, count(DISTINCT item) AS kinds
         FROM members LEFT JOIN stock ON shelf = credit GROUP BY name",
    ),
    portable(
        "ladder",
        "SELECT name, sum(credit) OVER (PARTITION BY club ORDER BY credit) AS so_far,
                lag(credit) OVER (PARTITION BY club ORDER BY credit, name) AS below FROM members",
    ),
    portable(
        "heirs",
        "WITH RECURSIVE line (credit) AS (
           SELECT 0 UNION SELECT heir.credit FROM line JOIN members heir ON heir.credit / 3 = line.credit
         ) SELECT credit FROM line",
    ),
    View {
        name: "quiet",
        sql: "SELECT name FROM members WHERE NOT EXISTS (
                SELECT 1 FROM sales WHERE member = name AND at + interval '1 second' > now())",
        sqlite: "SELECT name FROM members WHERE NOT EXISTS (
                   SELECT 1 FROM sales WHERE member = name AND at > (SELECT now FROM clock) - 1000)",
    },
    View {
        name: "seconds",
        sql: "SELECT date_trunc('second', at) AS began, count(*) AS sold, sum(amount) AS total FROM sales GROUP BY 1",
        sqlite: "SELECT strftime('%Y-%m-%dT%H:%M:%SZ', at / 1000, 'unixepoch'), count(*), sum(amount)
                 FROM sales GROUP BY at / 1000",
    },
    View {
        name: "shares",
        sql: "SELECT name, 1000 / credit AS share FROM members WHERE club <> 'chess'",
        sqlite: "SELECT iif(credit = 0, NULL, name), 1000 / credit FROM members WHERE club <> 'chess'",
    },
    View {
        name: "busiest",
        sql: "SELECT max(sold) AS most, count(*) AS clubs FROM clubs",
        sqlite: "SELECT max(sold), count(*)
                 FROM (SELECT count(*) AS sold FROM members JOIN sales ON member = name GROUP BY club)",
    },
    View {
        name: "waves",
        sql: "SELECT wave, count(DISTINCT n) AS different, sum(n) AS total FROM flood GROUP BY wave",
        sqlite: "SELECT wave, 5000, 5000 * 4999 / 2 FROM flood",
    },
    View {
        name: "uploads",
        sql: "SELECT wave, count(*) AS held, max(n) AS last, sum(n) AS total FROM backlog GROUP BY wave",
        sqlite: "SELECT wave, 20000, 19999, 20000 * 19999 / 2 FROM backlog",
    },
    // A photo begins with its seed, so the greatest photo is the one with the greatest seed.
    View {
        name: "albums",
        sql: "SELECT id % 8 AS album, count(*) AS held, sum(length(photo)) AS bytes, min(md5(photo)) AS least,
                     md5(max(photo)) AS greatest FROM photos GROUP BY 1",
        sqlite: "SELECT album, count(*), sum(width), min(digest), substr(max(format('%015d', seed) || digest), 16)
                 FROM (SELECT id % 8 AS album, * FROM photos ) GROUP BY album",
    },
    // Each transaction inserts its number into both tables.
    View {
        name: "torn",
        sql: "(TABLE debits EXCEPT ALL TABLE refunds) UNION ALL (TABLE refunds EXCEPT ALL TABLE debits)",
        sqlite: "SELECT 1 WHERE false",
    },
    // Each transaction that changes a balance posts the same amount.
    View {
        name: "unbalanced",
        sql: "SELECT id FROM (SELECT id, balance AS amount FROM accounts UNION ALL SELECT id, -amount FROM postings) both_sides
              GROUP BY id HAVING sum(amount) <> 0",
        sqlite: "SELECT 1 WHERE false",
    },
    View {
        name: "mail",
        sql: "SELECT till, count(*) AS held, sum(amount) AS total
              FROM (SELECT till, amount FROM inbox UNION ALL SELECT till, amount FROM filed) everywhere GROUP BY till",
        sqlite: "SELECT till, count(*), sum(amount) FROM inbox GROUP BY till",
    },
    // A Kafka source fills this table, from partitions whose records count up from 0.
    View {
        name: "miscounted",
        sql: "SELECT lane FROM records GROUP BY lane HAVING count(*) <> max(n) + 1 OR count(*) <> count(DISTINCT n)",
        sqlite: "SELECT 1 WHERE false",
    },
    portable("unsold", "SELECT item FROM stock EXCEPT SELECT item FROM sales WHERE amount > 95"),
    portable(
        "rivals",
        "SELECT a.name, b.name AS rival FROM members a JOIN members b USING (credit) WHERE a.club < b.club",
    ),
    portable("extremes", "SELECT till % 3 AS line, min(amount) AS low, max(amount) AS high FROM takings GROUP BY 1"),
    portable("dearest", "SELECT item, max(amount) AS price, count(*) AS sold FROM sales GROUP BY item"),
    View { name: "chess_players", sql: PLAYERS, sqlite: "SELECT name, credit FROM members WHERE club = 'chess'" },
    View { name: "skiers", sql: PLAYERS, sqlite: "SELECT name, credit FROM members WHERE club = 'ski'" },
    View {
        name: "choir_shares",
        sql: SHARES,
        sqlite: "SELECT iif(credit = 0, NULL, name), 1000 / credit FROM members WHERE club = 'choir'",
    },
    View {
        name: "ski_shares",
        sql: SHARES,
        sqlite: "SELECT iif(credit = 0, NULL, name), 1000 / credit FROM members WHERE club = 'ski'",
    },
    View {
        name: "choir_sales",
        sql: SALES,
        sqlite: "SELECT count(*), max(amount) FROM members JOIN sales ON member = name WHERE club = 'choir' AND amount > 20",
    },
    View {
        name: "chess_sales",
        sql: SALES,
        sqlite: "SELECT count(*), max(amount) FROM members JOIN sales ON member = name WHERE club = 'chess' AND amount > 50",
    },
    View {
        name: "first_till",
        sql: "SELECT sold, total FROM tills WHERE till = $1",
        sqlite: "SELECT count(*), sum(amount) FROM takings WHERE till = 1 GROUP BY till",
    },
    portable("few_members", "SELECT name, club, credit FROM members WHERE name IN ('Ann 3', 'zoë-7', '李1')"),
    portable("one_item", "SELECT member, amount FROM sales WHERE item = 'item/3'"),
    View {
        name: "few_photos",
        sql: "SELECT id, length(photo), md5(photo) FROM photos WHERE id BETWEEN 2 AND 12",
        sqlite: "SELECT id, width, digest FROM photos WHERE id BETWEEN 2 AND 12",
    },
    View {
        name: "few_tills",
        sql: "SELECT till, sold, total FROM tills WHERE till BETWEEN 1 AND 3",
        sqlite: "SELECT till, count(*), sum(amount) FROM takings WHERE till BETWEEN 1 AND 3 GROUP BY till",
    },
    // A table and a view, which are held in different processes, must be read at the same time.
    View {
        name: "one_member",
        sql: "SELECT members.club, roll.credit FROM members JOIN roll USING (name) WHERE name = 'Ann 3'",
        sqlite: "SELECT club, credit FROM members WHERE name = 'Ann 3'",
    },
];
