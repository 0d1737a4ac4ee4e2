//! The rows of Marrow's four tables, and their encoding as Arrow.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use deltaflow_client::BatchUpload;

use crate::clock::Micros;
use crate::network::ScanKind;
use crate::parcel_id::Barcode;

/// One batch for one table. A `parcel_id` here is the parcel's number, even if it is sent as a barcode.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum GeneratedRows {
    Hubs(Vec<HubRow>),
    Routes(Vec<RouteRow>),
    Manifests(Vec<ManifestRow>),
    /// The parcels whose manifests are to be deleted.
    Cancellations(Vec<i64>),
    Scans(Vec<ScanRow>),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct HubRow {
    pub hub_id: i32,
    pub name: String,
    pub region: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct RouteRow {
    pub route_id: i32,
    pub origin_hub: i32,
    pub dest_hub: i32,
    pub region: &'static str,
    pub planned_minutes: i32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ManifestRow {
    pub parcel_id: i64,
    pub route_id: i32,
    pub customer_id: i32,
    pub service: &'static str,
    pub weight_g: i32,
    pub created_at: Micros,
    pub promised_at: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ScanRow {
    pub parcel_id: i64,
    pub device_id: i32,
    pub hub_id: i32,
    pub kind: ScanKind,
    pub scanned_at: Micros,
}

impl GeneratedRows {
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Hubs(hubs) => hubs.len(),
            Self::Routes(routes) => routes.len(),
            Self::Manifests(manifests) => manifests.len(),
            Self::Cancellations(parcels) => parcels.len(),
            Self::Scans(scans) => scans.len(),
        }
    }

    pub(crate) fn encode(&self, barcodes: bool) -> BatchUpload {
        let (table, rows) = self.to_arrow(barcodes);
        if let Self::Cancellations(_) = self {
            BatchUpload::delete(table, &rows)
        } else {
            BatchUpload::upsert(table, &rows)
        }
    }

    /// Returns the name of the rows' table, and the rows as Arrow.
    pub(crate) fn to_arrow(&self, barcodes: bool) -> (&'static str, RecordBatch) {
        match self {
            Self::Hubs(hubs) => ("hubs", hub_columns(hubs)),
            Self::Routes(routes) => ("routes", route_columns(routes)),
            Self::Manifests(manifests) => ("manifests", manifest_columns(manifests, barcodes)),
            Self::Cancellations(ids) => ("manifests", batch([("parcel_id", parcel_ids(ids, barcodes, |id| *id))])),
            Self::Scans(scans) => ("scans", scan_columns(scans, barcodes)),
        }
    }
}

fn hub_columns(hubs: &[HubRow]) -> RecordBatch {
    batch([
        ("hub_id", ints(hubs, |hub| hub.hub_id)),
        ("name", texts(hubs, |hub| &hub.name)),
        ("region", texts(hubs, |hub| hub.region)),
    ])
}

fn route_columns(routes: &[RouteRow]) -> RecordBatch {
    batch([
        ("route_id", ints(routes, |route| route.route_id)),
        ("origin_hub", ints(routes, |route| route.origin_hub)),
        ("dest_hub", ints(routes, |route| route.dest_hub)),
        ("region", texts(routes, |route| route.region)),
        ("planned_minutes", ints(routes, |route| route.planned_minutes)),
    ])
}

fn manifest_columns(manifests: &[ManifestRow], barcodes: bool) -> RecordBatch {
    batch([
        ("parcel_id", parcel_ids(manifests, barcodes, |manifest| manifest.parcel_id)),
        ("route_id", ints(manifests, |manifest| manifest.route_id)),
        ("customer_id", ints(manifests, |manifest| manifest.customer_id)),
        ("service", texts(manifests, |manifest| manifest.service)),
        ("weight_g", ints(manifests, |manifest| manifest.weight_g)),
        ("created_at", timestamps(manifests, |manifest| manifest.created_at)),
        ("promised_at", timestamps(manifests, |manifest| manifest.promised_at)),
    ])
}

fn scan_columns(scans: &[ScanRow], barcodes: bool) -> RecordBatch {
    batch([
        ("parcel_id", parcel_ids(scans, barcodes, |scan| scan.parcel_id)),
        ("device_id", ints(scans, |scan| scan.device_id)),
        ("hub_id", ints(scans, |scan| scan.hub_id)),
        ("kind", texts(scans, |scan| scan.kind.name())),
        ("scanned_at", timestamps(scans, |scan| scan.scanned_at)),
    ])
}

fn batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter(columns).expect("every column is made from the same rows")
}

fn ints<R>(rows: &[R], field: impl Fn(&R) -> i32) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(rows.iter().map(field)))
}

fn parcel_ids<R>(rows: &[R], barcodes: bool, field: impl Fn(&R) -> i64) -> ArrayRef {
    let numbers = rows.iter().map(field);
    if barcodes {
        Arc::new(StringArray::from_iter_values(numbers.map(Barcode::of)))
    } else {
        Arc::new(Int64Array::from_iter_values(numbers))
    }
}

fn texts<R>(rows: &[R], field: impl Fn(&R) -> &str) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(rows.iter().map(field)))
}

fn timestamps<R>(rows: &[R], field: impl Fn(&R) -> Micros) -> ArrayRef {
    Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(field)).with_timezone("UTC"))
}
