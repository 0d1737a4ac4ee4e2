//! Times the core queries on dbsp, the engine inside Feldera. Arguments: DATA WORKERS STEPS_AT_ONCE.
//!
//! Prints the mean and the 99th percentile of a step in milliseconds, then every view's rows. Only the circuit is timed.

mod circuit;

use std::collections::HashMap;
use std::path::Path;
use std::time::Instant;

use dbsp::Runtime;
use dbsp::operator::Update;
use dbsp::typed_batch::IndexedZSetReader;
use dbsp::utils::{Tup2, Tup4, Tup5};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let [_, data, workers, at_once] = &std::env::args().collect::<Vec<_>>()[..] else { panic!("three arguments") };
    let (workers, at_once): (usize, usize) = (workers.parse().unwrap(), at_once.parse().unwrap());
    let mut reader = Reader { folder: Path::new(data), words: Vec::new() };
    let mut scans = reader.steps("scans", |row| Tup2(Tup4(row[0], row[1] as i32, row[2] as u8, row[3]), 1));
    let mut manifests = reader.steps("manifests", |row| {
        Tup2(row[0], Update::Insert(Tup5(row[1] as i32, row[2] as i32, row[3] as u8, row[4] as i32, row[5])))
    });
    let mut routes = reader.steps("routes", |row| Tup2(row[0] as i32, Update::Insert(row[1] as u8)));

    let (mut runtime, mut ports) = Runtime::init_circuit(workers, |root| Ok(circuit::build(root))).unwrap();
    let (mut took_ms, mut history) = (Vec::new(), Vec::new());
    let spans = (1..scans.len()).step_by(at_once).map(|first| first..first + at_once);
    for span in std::iter::once(0..1).chain(spans) {
        let began = Instant::now();
        for step in span {
            scans.get_mut(step).map(|rows| ports.scans.append(rows));
            manifests.get_mut(step).map(|rows| ports.manifests.append(rows));
            routes.get_mut(step).map(|rows| ports.routes.append(rows));
        }
        runtime.transaction().unwrap();
        history.push(ports.views.each_ref().map(|view| view.take_from_all()));
        took_ms.push(1e3 * began.elapsed().as_secs_f64());
    }

    // Doing this between steps would have given dbsp's merging threads time that is not counted.
    let mut views = vec![HashMap::<circuit::Answer, i64>::new(); circuit::VIEWS.len()];
    for changes in history {
        for (content, batches) in views.iter_mut().zip(changes) {
            for (row, (), diff) in batches.iter().flat_map(|batch| batch.iter()) {
                if *content.entry(row).and_modify(|count| *count += diff).or_insert(diff) == 0 {
                    content.remove(&row);
                }
            }
        }
    }

    let steps = &mut took_ms[1..];
    steps.sort_by(f64::total_cmp);
    println!("{} {}", steps.iter().sum::<f64>() / steps.len() as f64, steps[(steps.len() - 1) * 99 / 100]);
    for ((name, shape), content) in circuit::VIEWS.iter().zip(views) {
        for (Tup4(a, b, c, d), count) in content {
            assert_eq!(count, 1, "a row of {name} is not there just once");
            let show = |(kind, value): (char, i64)| match kind {
                'w' => reader.words[value as usize].clone(),
                _ => value.to_string(),
            };
            println!("{name} {}", shape.chars().zip([a, b, c, d]).map(show).collect::<Vec<_>>().join(","));
        }
    }
}

/// Reads CSV, and turns each word into a small number.
struct Reader<'a> {
    folder: &'a Path,
    words: Vec<String>,
}

impl Reader<'_> {
    fn steps<Row>(&mut self, table: &str, convert: impl Fn(&[i64]) -> Row) -> Vec<Vec<Row>> {
        let mut steps = Vec::new();
        for file in self.folder.join(table).read_dir().unwrap() {
            for line in std::fs::read_to_string(file.unwrap().path()).unwrap().lines() {
                let fields: Vec<i64> = line.split(',').map(|field| self.number(field)).collect();
                let step = fields[0] as usize;
                steps.resize_with(steps.len().max(step + 1), Vec::new);
                steps[step].push(convert(&fields[1..]));
            }
        }
        steps
    }

    fn number(&mut self, field: &str) -> i64 {
        field.parse().unwrap_or_else(|_| {
            let known = self.words.iter().position(|word| word == field);
            known.unwrap_or_else(|| {
                self.words.push(field.into());
                self.words.len() - 1
            }) as i64
        })
    }
}
