//! Evaluates expressions over rows in pieces that each take little time and little memory.
//!
//! A row can cost a nanosecond or a second, and can grow to any size. So pieces are timed, and sized by how long the
//! last one took. A piece that still proves too costly is abandoned and retried with fewer rows. One row that needs a
//! reservation is offloaded, and one that is too costly fails its view.
//!
//! Invariant: whether a row fails its view depends on the row and the budget, and not on any timing.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use deltaflow_model::{Chunk, containment};
use deltaflow_scalar::{compiled_patterns, meter, work};

use super::workspace::{Offloaded, Workspace};

/// How long one piece should take.
const TARGET_PIECE_DURATION: Duration = Duration::from_millis(2);
/// The most that the expressions of a piece may allocate without a reservation.
const PIECE_BYTES: usize = 16 << 20;
/// The most [work] that super-linear functions may do for one row. It takes about 0.1 s, and a tick may have to wait
/// for it at each of its exchanges.
const ROW_UNITS: usize = 50_000_000;
/// A row has this many attempts while each compiles further patterns. Together they take about a second.
const MAX_ROW_ATTEMPTS: usize = 12;
/// The same for a piece of several rows.
const PIECE_UNITS: usize = ROW_UNITS / 4;
const FIRST_PIECE_ROWS: usize = 64;
/// The largest factor by which a piece grows at once, since the next rows may cost more than those that were timed.
const MAX_GROWTH: usize = 4;

/// Remembers how many rows to take for the next piece of one computation. Clones share that number.
#[derive(Clone)]
pub(super) struct PieceSizer {
    piece_rows: Rc<Cell<usize>>,
    workspace: Workspace,
}

impl PieceSizer {
    pub(super) fn new(workspace: &Workspace) -> Self {
        Self { piece_rows: Rc::new(Cell::new(FIRST_PIECE_ROWS)), workspace: workspace.clone() }
    }

    /// Applies `compute` to `input` lazily, one piece at a time. It must have no side effects, since it may be
    /// abandoned and called again for the same rows.
    pub(super) fn map<T: Send + 'static>(
        self,
        mut input: impl Iterator<Item = Chunk>,
        compute: impl Fn(Chunk) -> T + Clone + Send + 'static,
    ) -> impl Iterator<Item = T> {
        let mut unfinished = None;
        // A row that another thread is computing. Meanwhile the pieces are computed from no rows, in the same layouts.
        let mut offloaded: Option<(Offloaded<T>, Chunk)> = None;
        std::iter::from_fn(move || {
            if let Some((row, no_rows)) = &offloaded {
                let Some(output) = row.poll() else { return Some(compute(no_rows.clone())) };
                offloaded = None;
                return Some(output);
            }
            let (rows, start): (Chunk, usize) = unfinished.take().or_else(|| Some((input.next()?, 0)))?;
            let began = Instant::now();
            let (end, output) = loop {
                let end = rows.len().min(start + self.piece_rows.get());
                let attempt = || compute(rows.slice(start..end));
                if end - start <= 1 {
                    let output = one_row(PIECE_BYTES, true, attempt).unwrap_or_else(|| {
                        let no_rows = rows.slice(0..0);
                        offloaded = Some((self.offload(rows.slice(start..end), compute.clone()), no_rows.clone()));
                        compute(no_rows)
                    });
                    break (end, output);
                }
                match work::try_within(PIECE_UNITS, || meter::within(PIECE_BYTES, attempt)).flatten() {
                    Some(output) => break (end, output),
                    None => self.piece_rows.set((end - start).div_ceil(MAX_GROWTH)),
                }
            };
            // Resize only after a piece that was full or too slow. A short, quick piece says little.
            let fits = ((end - start) as f64 * TARGET_PIECE_DURATION.div_duration_f64(began.elapsed())) as usize;
            if end < rows.len() || fits < end - start {
                self.piece_rows.set(fits.clamp(1, MAX_GROWTH * self.piece_rows.get()));
            }
            unfinished = (end < rows.len()).then_some((rows, end));
            Some(output)
        })
    }

    /// Has another thread compute one `row`, with all the memory that can be reserved.
    fn offload<T: Send + 'static>(&self, row: Chunk, compute: impl Fn(Chunk) -> T + Send + 'static) -> Offloaded<T> {
        self.workspace.offload(move |workspace| {
            let purpose = "the values that are computed for one row";
            let room_bytes = workspace.limit_bytes();
            let _reservation = workspace.reserve(room_bytes, purpose);
            one_row(room_bytes, false, || compute(row.clone())).unwrap_or_else(|| workspace.fail(purpose))
        })
    }
}

/// Computes a piece that cannot be divided further, unless that takes more than `room_bytes`.
///
/// An attempt may spend its work on compiling regular expressions that this thread has not seen, or that some query has
/// evicted. The next finds those compiled, so whether the row fits does not depend on what others have done.
fn one_row<T>(room_bytes: usize, is_on_worker: bool, compute: impl Fn() -> T) -> Option<T> {
    let attempt = || work::of_functions_within(ROW_UNITS, || meter::within(room_bytes, &compute));
    let mut compiled = None;
    let mut attempts = (0..MAX_ROW_ATTEMPTS).take_while(|_| compiled.replace(compiled_patterns()) != compiled);
    // A worker leaves a row that needs over two attempts to another thread.
    attempts.find_map(|earlier| if is_on_worker && earlier == 2 { Some(None) } else { attempt() }).unwrap_or_else(
        || {
            containment::fail(
                "one row takes too long in a pattern match, a search or arithmetic on very long numbers. \
             Shorten the values first, with left() or round(), or simplify the pattern",
            )
        },
    )
}
