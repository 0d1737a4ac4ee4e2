//! The trucks that the demo follows. Each is ordinary input, sent through the API like the rest.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use deltaflow_client::{ApiClient, BatchProducer};
use tokio::time::sleep;

use super::board::Board;
use super::buttons::{Announcement, asked};
use crate::clock::{HOUR, Micros, SECOND, micros, now_ms, sleep_until, truncate};
use crate::figures::grouped;
use crate::network::{SCANNERS, ScanKind};
use crate::rows::{GeneratedRows, ManifestRow, ScanRow};
use crate::{MarrowSchema, sender};

/// The routes of the demo's trucks. They are busy enough to stay among the delayed routes, so that they are seen to
/// fall in the ranking.
pub(super) const ROUTES_IN_THE_STORY: Range<i32> = 3..7;
const SILENCE_MS: u64 = 15_000;
const TIME_TO_READ: Duration = Duration::from_secs(10);
/// The number of the first parcel on the demo's trucks, which is far above any in the ordinary traffic.
const FIRST_PARCEL: i64 = 1 << 40;
const MIN_PARCELS: u64 = 200;

#[derive(Clone, Copy)]
pub(super) struct Truck {
    pub device: i32,
    pub route: i32,
    pub parcels: u64,
    /// When the truck made its deliveries, which the engine learns only when the truck reconnects.
    pub delivered_at: Micros,
    pub reconnects_ms: u64,
    pub correction: Option<RankingCorrection>,
}

/// The effect that a truck's backlog had on the views.
#[derive(Clone, Copy)]
pub(super) struct RankingCorrection {
    pub visible_after_ms: u64,
    pub before: RouteStanding,
    pub after: RouteStanding,
}

#[derive(Clone, Copy)]
pub(super) struct RouteStanding {
    /// The route's late parcels, or `None` if the route is not among the most delayed.
    pub late_parcels: Option<u64>,
    pub scans_in_hour: u64,
}

pub(super) async fn tell(client: &ApiClient, board: &RefCell<Board>) -> Result<()> {
    let mut producer = sender::producer(client);
    let mut first_parcel = FIRST_PARCEL;
    // Until the subscription has opened, the board would say that no route is delayed.
    visible(board, 0).await;
    for (device, route) in (SCANNERS..).zip(ROUTES_IN_THE_STORY.cycle()) {
        let worst = board.borrow().delayed().first().map_or(0, |row| row.parcels);
        let mut truck = Truck::new(device, route, MIN_PARCELS.max(worst * 3 / 2));
        let parcels = first_parcel..first_parcel + truck.parcels as i64;
        first_parcel = parcels.end;

        publish(&mut producer, board, truck.manifests(parcels.clone())).await?;
        publish(&mut producer, board, truck.scans(parcels.clone(), ScanKind::Loaded, truck.delivered_at - HOUR / 2))
            .await?;
        board.borrow_mut().truck = Some(truck);
        let button_press = asked(board, "reconnect");
        truck.announcement().publish(client).await?;
        tokio::select! {
            () = sleep_until(truck.reconnects_ms) => {}
            _ = button_press => {}
        }

        let before = truck.standing(&board.borrow());
        let backlog = truck.scans(parcels, ScanKind::Delivered, truck.delivered_at);
        let visible_after_ms = publish(&mut producer, board, backlog).await?;
        truck.correction = Some(RankingCorrection { visible_after_ms, before, after: truck.standing(&board.borrow()) });
        board.borrow_mut().truck = Some(truck);
        truck.announcement().publish(client).await?;
        sleep(TIME_TO_READ).await;
    }
    Ok(())
}

impl Truck {
    pub(super) fn hour(&self) -> Micros {
        truncate(self.delivered_at, HOUR)
    }

    fn new(device: i32, route: i32, parcels: u64) -> Self {
        let delivered_at = truncate(micros(now_ms()), SECOND) - 5 * HOUR;
        Self { device, route, parcels, delivered_at, reconnects_ms: now_ms() + SILENCE_MS, correction: None }
    }

    fn announcement(&self) -> Announcement<'static> {
        let Self { device, route, .. } = self;
        let parcels = grouped(self.parcels);
        let words = match self.correction {
            None => format!(
                "Truck {device} has been out of signal for five hours, so its {parcels} parcels on route {route} seem \
                 to be undelivered."
            ),
            Some(RankingCorrection { visible_after_ms, .. }) => format!(
                "Truck {device} is back, and had delivered all {parcels}. Route {route} and an hour long past were \
                 corrected in {visible_after_ms} ms."
            ),
        };
        Announcement { topic: "truck", words, route: Some(*route), takes_requests: self.correction.is_none() }
    }

    /// Returns the manifests of the truck's parcels. They are late because their promised time precedes their loading.
    fn manifests(&self, parcels: Range<i64>) -> GeneratedRows {
        let manifest = |parcel_id| ManifestRow {
            parcel_id,
            route_id: self.route,
            customer_id: 0,
            service: "overnight",
            weight_g: 1000,
            created_at: self.delivered_at - 2 * HOUR,
            promised_at: self.delivered_at - HOUR,
        };
        GeneratedRows::Manifests(parcels.map(manifest).collect())
    }

    fn scans(&self, parcels: Range<i64>, kind: ScanKind, scanned_at: Micros) -> GeneratedRows {
        let scan = |parcel_id| ScanRow { parcel_id, device_id: self.device, hub_id: 1, kind, scanned_at };
        GeneratedRows::Scans(parcels.map(scan).collect())
    }

    fn standing(&self, board: &Board) -> RouteStanding {
        let late_parcels = board.delayed().iter().find(|row| row.route == self.route).map(|row| row.parcels);
        RouteStanding { late_parcels, scans_in_hour: board.scans_in_hour(self.route, self.hour()) }
    }
}

/// Sends rows, and returns how many milliseconds passed until the board showed their effect.
async fn publish(producer: &mut BatchProducer, board: &RefCell<Board>, rows: GeneratedRows) -> Result<u64> {
    let sent_ms = now_ms();
    let receipt = producer
        .send(&rows.encode(MarrowSchema::default().barcodes))
        .await?
        .context("the truck's scans were refused as too late")?;
    Ok(visible(board, receipt.stamp).await.saturating_sub(sent_ms))
}

async fn visible(board: &RefCell<Board>, stamp: u64) -> u64 {
    loop {
        if let Some(seen_ms) = board.borrow().seen_ms(stamp) {
            return seen_ms;
        }
        sleep(Duration::from_millis(10)).await;
    }
}
