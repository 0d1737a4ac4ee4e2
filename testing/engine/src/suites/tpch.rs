//! TPC-H's tables and its 22 queries. The rows and the queries' templates are the `tpchgen` crate's.

use tpchgen::generators::{
    CustomerGenerator, LineItemGenerator, NationGenerator, OrderGenerator, PartGenerator, PartSuppGenerator,
    RegionGenerator, SupplierGenerator,
};

use super::{Query, Suite, Table};

const REGION: &str = "r_regionkey int PRIMARY KEY, r_name text, r_comment text";
const NATION: &str = "n_nationkey int PRIMARY KEY, n_name text, n_regionkey int, n_comment text";
const PART: &str = "p_partkey int PRIMARY KEY, p_name text, p_mfgr text, p_brand text, p_type text, p_size int,
    p_container text, p_retailprice numeric(15, 2), p_comment text";
const SUPPLIER: &str = "s_suppkey int PRIMARY KEY, s_name text, s_address text, s_nationkey int, s_phone text,
    s_acctbal numeric(15, 2), s_comment text";
const PARTSUPP: &str = "ps_partkey int, ps_suppkey int, ps_availqty int, ps_supplycost numeric(15, 2), ps_comment text,
    PRIMARY KEY (ps_partkey, ps_suppkey)";
const CUSTOMER: &str = "c_custkey int PRIMARY KEY, c_name text, c_address text, c_nationkey int, c_phone text,
    c_acctbal numeric(15, 2), c_mktsegment text, c_comment text";
const ORDERS: &str = "o_orderkey bigint PRIMARY KEY, o_custkey int, o_orderstatus text, o_totalprice numeric(15, 2),
    o_orderdate date, o_orderpriority text, o_clerk text, o_shippriority int, o_comment text";
const LINEITEM: &str = "l_orderkey bigint, l_partkey int, l_suppkey int, l_linenumber int, l_quantity numeric(15, 2),
    l_extendedprice numeric(15, 2), l_discount numeric(15, 2), l_tax numeric(15, 2), l_returnflag text,
    l_linestatus text, l_shipdate date, l_commitdate date, l_receiptdate date, l_shipinstruct text, l_shipmode text,
    l_comment text";

/// For each query, what stands for `:1`, `:2` and so on.
const PARAMETERS: [&str; 22] = [
    "90",
    "15,BRASS,EUROPE",
    "BUILDING,1995-03-15",
    "1993-07-01",
    "ASIA,1994-01-01",
    "1994-01-01,0.06,24",
    "FRANCE,GERMANY",
    // TPC-H validates with Brazil, whose share is nothing at a small scale.
    "PERU,AMERICA,ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY,0.0001",
    "MAIL,SHIP,1994-01-01",
    "special,requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45,MEDIUM POLISHED,49,14,23,45,19,3,36,9",
    // TPC-H validates with Brand#23 and MED BOX, which no part has at a small scale.
    "Brand#13,JUMBO PKG",
    "300",
    "Brand#12,Brand#23,Brand#34,1,10,20",
    "forest,1994-01-01,CANADA",
    "SAUDI ARABIA",
    "13,31,23,29,30,18,17",
];

/// At `scale` 1 there are 8.7 million rows.
pub fn tpch(scale: f64) -> Suite {
    let tables = vec![
        Table::new("region", REGION, 1, RegionGenerator::new(scale, 1, 1)),
        Table::new("nation", NATION, 1, NationGenerator::new(scale, 1, 1)),
        Table::new("part", PART, 1, PartGenerator::new(scale, 1, 1)),
        Table::new("supplier", SUPPLIER, 1, SupplierGenerator::new(scale, 1, 1)),
        Table::new("partsupp", PARTSUPP, 2, PartSuppGenerator::new(scale, 1, 1)),
        Table::new("customer", CUSTOMER, 1, CustomerGenerator::new(scale, 1, 1)),
        Table::new("orders", ORDERS, 1, OrderGenerator::new(scale, 1, 1)),
        Table::new("lineitem", LINEITEM, 0, LineItemGenerator::new(scale, 1, 1)),
    ];
    Suite { tables, queries: (1..).zip(PARAMETERS).map(|(number, parameters)| query(number, parameters)).collect() }
}

fn query(number: i32, parameters: &str) -> Query {
    let template = tpchgen::q_and_a::queries::query(number).expect("there are 22");
    // PostgreSQL has no precision for days.
    let mut script = template.replace("day (3)", "day").replace(":s", "");
    // From the last, since `:10` begins with `:1`.
    for (index, value) in parameters.split(',').collect::<Vec<_>>().into_iter().enumerate().rev() {
        script = script.replace(&format!(":{}", index + 1), value);
    }
    let sql = match script.trim().split_terminator(';').collect::<Vec<_>>()[..] {
        [view, select, _drop] => {
            format!("{}) {select}", view.replace("create view", "with").replacen(") as", ") as (", 1))
        }
        _ => script.replace(';', ""),
    };
    Query { name: format!("q{number}"), in_postgres: sql.clone(), sql }
}
