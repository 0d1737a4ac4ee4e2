//! Marrow's tables and views, as SQL.
//!
//! The queries are in `sql/`. Those that a dispatcher asks about one region, hub or customer are templates, which this
//! module fills in.

use crate::network::{HUBS, REGIONS, SERVICES};

const TABLES: &str = include_str!("../sql/tables.sql");
const HELPERS: &str = include_str!("../sql/helpers.sql");
const NATIONAL: &str = include_str!("../sql/national.sql");
const ONE_OFFS: &str = include_str!("../sql/one_offs.sql");
const AFTERTHOUGHT: &str = include_str!("../sql/afterthought.sql");
const HINTS: [&str; 2] = ["\n  WITH (replicated = true)", " partition_by = 'parcel_id',"];
const CREATE_STANDING: &str = "CREATE MATERIALIZED VIEW";

/// What changes in the SQL when parcels are known by barcodes.
const FOR_BARCODES: [(&str, &str); 2] =
    [("parcel_id bigint", "parcel_id text"), ("parcel_id % 1000 = 7", "parcel_id LIKE '%07'")];

/// How long a manifest outlives the last scan of its parcel.
const MANIFEST_GRACE_S: u32 = 30;

/// The parameters of Marrow's SQL.
#[derive(Clone, Copy, Debug)]
pub struct MarrowSchema {
    /// How late a scan may arrive.
    pub lateness_s: u32,
    /// How long a scan is held.
    pub retention_s: u32,
    /// For how long after its booking a parcel is scanned. Manifests are held this much longer than scans.
    pub journey_s: u32,
    /// Whether `parcel_id` is a barcode, which is text in no order, rather than a serial number.
    pub barcodes: bool,
    /// How many standing queries there are. Views of hubs and customers make up the number.
    pub views: usize,
    /// Whether the tables say how they are best partitioned or replicated.
    pub hints: bool,
}

impl Default for MarrowSchema {
    fn default() -> Self {
        Self { lateness_s: 6 * 3600, retention_s: 8 * 3600, journey_s: 60, barcodes: false, views: 600, hints: true }
    }
}

impl MarrowSchema {
    /// Returns one script that creates the tables, the plain views and the standing queries.
    pub fn sql(&self) -> String {
        let mut script = [&self.tables(), HELPERS, NATIONAL, ONE_OFFS].join("\n");
        script += &delayed_routes("delayed_routes", "");
        script.extend(REGIONS.into_iter().map(regional_views));
        script.extend((0..self.watched_hubs()).map(|hub| hub_activity(hub) + &hub_overdue(hub)));
        let so_far = script.matches(CREATE_STANDING).count();
        script.extend((0..self.views.saturating_sub(so_far)).map(customer_status));
        let changes: &[_] = if self.barcodes { &FOR_BARCODES } else { &[] };
        changes.iter().fold(script, |script, (serial, barcode)| script.replace(serial, barcode))
    }

    /// Returns the script for the views that are created under load: two more instances of existing templates, a view
    /// of a new shape, and one that must read every scan.
    pub fn late_sql(&self) -> String {
        let overnight = delayed_routes("delayed_routes_overnight", " AND service = 'overnight'");
        format!("{}{overnight}\n{AFTERTHOUGHT}", hub_activity(self.watched_hubs()))
    }

    /// The names of the standing queries in [`Self::sql`].
    pub(crate) fn view_names(&self) -> Vec<String> {
        view_names_in(&self.sql())
    }

    /// The names of the standing queries in [`Self::late_sql`].
    pub(crate) fn late_view_names(&self) -> Vec<String> {
        view_names_in(&self.late_sql())
    }

    pub(crate) fn manifest_retention_s(&self) -> u32 {
        self.retention_s + self.journey_s + MANIFEST_GRACE_S
    }

    /// The hubs below this number have two views each. One hub is always left for [`Self::late_sql`].
    pub(crate) fn watched_hubs(&self) -> usize {
        (self.views / 4).min(HUBS - 1)
    }

    fn tables(&self) -> String {
        let unwanted: &[&str] = if self.hints { &[] } else { &HINTS };
        unwanted
            .iter()
            .fold(TABLES.to_owned(), |tables, hint| tables.replace(hint, ""))
            .replace("{lateness}", &self.lateness_s.to_string())
            .replace("{retention}", &self.retention_s.to_string())
            .replace("{manifest_retention}", &self.manifest_retention_s().to_string())
    }
}

fn view_names_in(script: &str) -> Vec<String> {
    let name = |rest: &str| rest.split_whitespace().next().map(String::from);
    script.split(CREATE_STANDING).skip(1).filter_map(name).collect()
}

fn regional_views(region: &str) -> String {
    let throughput = format!(include_str!("../sql/templates/hourly_throughput.sql"), region = region);
    let mut script = standing(&format!("throughput_{region}"), &throughput);
    script += &delayed_routes(&format!("delayed_routes_{region}"), &format!(" AND region = '{region}'"));
    for service in SERVICES {
        let narrowed = format!(" AND region = '{region}' AND service = '{service}'");
        script += &delayed_routes(&format!("delayed_routes_{region}_{service}"), &narrowed);
    }
    script
}

fn delayed_routes(name: &str, narrowed: &str) -> String {
    standing(name, &format!(include_str!("../sql/templates/delayed_routes.sql"), narrowed = narrowed))
}

fn hub_activity(hub: usize) -> String {
    standing(&format!("hub_{hub}_activity"), &format!(include_str!("../sql/templates/hub_activity.sql"), hub = hub))
}

fn hub_overdue(hub: usize) -> String {
    standing(&format!("hub_{hub}_overdue"), &format!(include_str!("../sql/templates/hub_overdue.sql"), hub = hub))
}

fn customer_status(customer: usize) -> String {
    let query = format!(include_str!("../sql/templates/customer_status.sql"), customer = customer);
    standing(&format!("customer_{customer}_status"), &query)
}

fn standing(name: &str, query: &str) -> String {
    format!("\n{CREATE_STANDING} {name} AS\n{};\n", query.trim_end())
}
