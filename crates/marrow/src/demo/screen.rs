//! Draws the board. A terminal gets a live picture that fits 80 by 24; a pipe gets one for each turn of the story.

use std::io::{self, Write};

use chrono::DateTime;
use console::{Alignment, Style, Term, pad_str, style, truncate_str};
use itertools::Itertools;

use super::Demo;
use super::board::{Board, Pulse};
use super::story::{RankingCorrection, Truck};
use crate::MarrowSchema;
use crate::clock::{HOUR, Micros, micros, now_ms, truncate};
use crate::figures::grouped;

/// The height of the two charts, which is also the number of hours for which scans are held.
const CHART_ROWS: usize = 8;
const LEFT_WIDTH: usize = 46;
const BAR_WIDTH: u64 = 14;

const CLEAR_SCREEN: &str = "\x1b[2J";
const TO_THE_TOP: &str = "\x1b[H";
const CLEAR_TO_THE_RIGHT: &str = "\x1b[K";
const CLEAR_BELOW: &str = "\x1b[J";

pub(super) struct Screen {
    terminal: Term,
    http: String,
    pg: String,
    /// The truck last shown to a pipe, and whether it had reconnected.
    shown: Option<(i32, bool)>,
}

impl Screen {
    pub(super) fn open(demo: &Demo) -> io::Result<Self> {
        let terminal = Term::stdout();
        if terminal.is_term() {
            terminal.hide_cursor()?;
            write!(&terminal, "{CLEAR_SCREEN}")?;
        }
        Ok(Self { terminal, http: demo.http[0].clone(), pg: demo.pg.clone(), shown: None })
    }

    pub(super) fn draw(&mut self, board: &Board) -> io::Result<()> {
        let (Some(truck), Some(pulse)) = (&board.truck, board.pulse()) else { return Ok(()) };
        let sections = [heading(board, &pulse), charts(board, truck), story(truck), self.invitation()];
        let lines = sections.join(&String::new());

        if self.terminal.is_term() {
            let (height, width) = self.terminal.size();
            let visible = lines.iter().take(usize::from(height).saturating_sub(1));
            let fitted = visible.map(|line| format!("{}{CLEAR_TO_THE_RIGHT}\n", truncate_str(line, width.into(), "")));
            return self.terminal.write_str(&format!("{TO_THE_TOP}{}{CLEAR_BELOW}", fitted.format("")));
        }
        let turn = Some((truck.device, truck.correction.is_some()));
        if std::mem::replace(&mut self.shown, turn) != turn {
            self.terminal.write_line(&format!("\n{}", lines.join("\n")))?;
        }
        Ok(())
    }

    fn invitation(&self) -> Vec<String> {
        vec![
            format!(
                " Open {} for the board, or ask from a terminal. Ctrl-C ends it.",
                style(format!("http://{}/", self.http)).bold()
            ),
            format!("   psql postgres://deltaflow@{} -c 'SELECT * FROM service_scorecard'", self.pg),
            format!("   curl -N 'http://{}/v1/subscribe?views=delayed_routes'", self.http),
        ]
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        if self.terminal.is_term() {
            // If the terminal has gone, there is no cursor to miss.
            self.terminal.show_cursor().ok();
        }
    }
}

fn heading(board: &Board, pulse: &Pulse) -> Vec<String> {
    let figure = |count| style(grouped(count)).bold();
    let scans = figure(pulse.scans_a_second);
    let changes = figure(pulse.changes_a_second);
    let p50 = figure(pulse.freshness.p50_ms);
    let p99 = figure(pulse.freshness.p99_ms);
    let complete = time(micros(pulse.complete), "%T%.3f");
    let sealed = board.sealed.map_or_else(|| "nothing".into(), |sealed| time(micros(sealed), "%T"));
    let name = style(" DeltaFlow ").bold().reverse();
    let views = MarrowSchema::default().views;
    vec![
        format!(" {name} keeping Marrow Logistics' {views} standing queries exactly right"),
        format!(" {scans} scans/s in, {changes} changes/s out, visible in {p50} ms (p99 {p99} ms)"),
        style(format!(" complete to {complete} UTC; sealed against late scans to {sealed}")).dim().to_string(),
    ]
}

fn charts(board: &Board, truck: &Truck) -> Vec<String> {
    let rows = delayed_routes(board, truck).into_iter().pad_using(CHART_ROWS + 2, |_| String::new());
    let side_by_side =
        |(left, right): (String, _)| format!("{}{right}", pad_str(&left, LEFT_WIDTH, Alignment::Left, None));
    rows.zip(scans_by_hour(board, truck)).map(side_by_side).collect()
}

fn delayed_routes(board: &Board, truck: &Truck) -> Vec<String> {
    let routes = board.delayed();
    let mut lines = vec![
        style(" Most delayed routes").bold().to_string(),
        style(" route  due since  late parcels").dim().to_string(),
    ];
    lines.extend(routes.iter().take(CHART_ROWS).map(|row| {
        let since = time(row.oldest_promise, "%R");
        let bar = bar(row.parcels, routes[0].parcels);
        let line = format!(" {:>5}  {since:>9}  {:>6} {bar}", row.route, grouped(row.parcels));
        emphasis(truck, row.route == truck.route).apply_to(line).to_string()
    }));
    lines
}

fn scans_by_hour(board: &Board, truck: &Truck) -> Vec<String> {
    let this_hour = truncate(micros(now_ms()), HOUR);
    let hours = (0..CHART_ROWS as i64).map(|ago| this_hour - ago * HOUR);
    let hours = hours.map(|hour| (hour, board.scans_in_hour(truck.route, hour))).collect_vec();
    // The current hour soon has far more scans than the others, so it does not set the scale.
    let most = hours.iter().skip(1).map(|(_, scans)| *scans).max().unwrap_or(0);
    let mut lines = vec![
        style(format!("Route {}, hour by hour", truck.route)).bold().to_string(),
        style(" hour     scans").dim().to_string(),
    ];
    lines.extend(hours.into_iter().map(|(hour, scans)| {
        let line = format!("{} {:>9} {}", time(hour, "%R"), grouped(scans), bar(scans, most));
        emphasis(truck, hour == truck.hour()).apply_to(line).to_string()
    }));
    lines
}

fn story(truck: &Truck) -> Vec<String> {
    let route = truck.route;
    let parcels = grouped(truck.parcels);
    let hour = time(truck.hour(), "%R");
    let headline =
        |announcement| emphasis(truck, true).apply_to(format!(" Truck {} {announcement}", truck.device)).to_string();
    let Some(RankingCorrection { visible_after_ms, before, after }) = truck.correction else {
        let seconds = truck.reconnects_ms.saturating_sub(now_ms()).div_ceil(1000);
        return vec![
            headline("has been out of signal for over five hours.".into()),
            format!(" As far as anyone knows, its {parcels} parcels on route {route} are still undelivered."),
            format!(" It reconnects in {seconds} s. Watch route {route}, and the hour from {hour}."),
            String::new(),
        ];
    };
    let late = |parcels: Option<u64>| parcels.map_or_else(|| "few".into(), grouped);
    let change = |from: String, to: String| format!("{} → {}", style(from).red(), style(to).green());
    let parcels_change = change(late(before.late_parcels), late(after.late_parcels));
    let scans_change = change(grouped(before.scans_in_hour), grouped(after.scans_in_hour));
    vec![
        headline(format!("is back, with {parcels} deliveries scanned at {}.", time(truck.delivered_at, "%R"))),
        format!(
            " {} ms later every view was right again. Only what they touch changed:",
            style(visible_after_ms).bold()
        ),
        format!("   late parcels on route {route}       {parcels_change}"),
        format!("   its scans in the {hour} hour   {scans_change}"),
    ]
}

/// Highlights the rows that the truck affects: yellow while its scans are missing, and green once they have arrived.
fn emphasis(truck: &Truck, in_the_story: bool) -> Style {
    match (in_the_story, truck.correction) {
        (false, _) => Style::new(),
        (true, None) => Style::new().yellow().bold(),
        (true, Some(_)) => Style::new().green().bold(),
    }
}

fn bar(value: u64, longest: u64) -> String {
    let length = (value * BAR_WIDTH).div_ceil(longest.max(1));
    let runs_off = if length > BAR_WIDTH { "▸" } else { "" };
    "■".repeat(length.min(BAR_WIDTH) as usize) + runs_off
}

fn time(time: Micros, format: &str) -> String {
    DateTime::from_timestamp_micros(time).unwrap_or_default().format(format).to_string()
}
