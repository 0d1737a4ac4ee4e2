//! Turns queries into one shared graph of operators.
//!
//! ```text
//! Relation --prepare--> Relation --parameterize--> Relation --lower--> Graph --failures--> ViewPlan
//!           normal form           literals to               nodes, shared     where errors
//!                                 columns                   or narrow         come from
//! ```
//!
//! Start reading at [`Planner::follow`]. Decisions that depend on other views or on the data are made beforehand by
//! [`choose_plans`], and recorded in the catalog. Nothing here does I/O or reads a clock, so the same catalog always
//! gives the same nodes. The plans' data types are in `deltaflow_ir`.

mod backfill;
mod choice;
mod clock;
mod cost;
mod estimate;
mod explain;
mod exprs;
mod facts;
mod failures;
mod indexes;
mod infinities;
mod isolation;
mod live_query;
mod lookup;
mod lower;
mod notices;
mod parameterized;
mod planner;
mod prepare;
mod replan;
mod rescale;
mod rewrite;
mod sharding;
mod shares;
mod shortcuts;
mod statistics;
mod stream_keys;
mod ties;
mod windows;

pub use backfill::{MIN_SLICED_ROWS, choose_backfills, staging_node, tables_to_backfill_from};
pub use choice::{choose_plans, choose_plans_with_threshold};
pub use cost::{check_cost, check_heights, check_union_branches};
pub use explain::{ExplainOptions, NodeLabels, OperatorUsage, explain};
pub use indexes::declared_view_indexes;
pub use lookup::{BoundForm, BoundPlan, KeyValues, LookupInput, LookupPlan, LookupSource, ProbePlan};
pub use lower::{aggregate_over_frame, may_really_fail};
pub use notices::{CostNotice, cost_notices};
pub use planner::{Migration, Planner};
pub use replan::propose_replan;
pub use rescale::rescaling_routes;
pub use sharding::shard_graph;
pub use statistics::{recorded_statistics, tables_to_measure};
pub use stream_keys::choose_stream_keys;
