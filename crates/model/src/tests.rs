use deltaflow_tagged::UnknownFields;

use crate::*;

const LAYOUTS: [Layout; 2] = [Layout::Word, Layout::Bytes];

fn awkward_values() -> (Vec<Value>, Vec<Value>) {
    let words = [i64::MIN, -1, 0, 1, 1 << 57, i64::MAX].map(Value::Word);
    let texts =
        ["", "\0", "a", "a\0", "fifteen bytes..", "fifteen bytes..!", "much longer than a view"].map(Value::from);
    (words.into_iter().chain([Value::Null]).collect(), texts.into_iter().chain([Value::Null]).collect())
}

/// Every pair of awkward values, in order.
fn awkward_chunk() -> Chunk {
    let (words, texts) = awkward_values();
    let rows = words.iter().flat_map(|word| texts.iter().map(move |text| [word.clone(), text.clone()]));
    Chunk::from_rows(&LAYOUTS, rows.zip([1, -2, 3].into_iter().cycle()))
}

#[test]
fn a_chunk_survives_the_wire() {
    for chunk in [awkward_chunk(), Chunk::empty(&LAYOUTS), Chunk::new(vec![], vec![1, 1])] {
        let bytes = postcard::to_stdvec(&chunk).unwrap();
        assert_eq!(postcard::from_bytes::<Chunk>(&bytes).unwrap(), chunk);
    }
}

#[test]
fn words_of_every_width_are_packed_exactly() {
    for width in 0..64 {
        let words: Vec<i64> = (0..67i64).map(|n| (n.wrapping_mul(0x1e37_79b9_7f4a_7c15) & i64::MAX) >> width).collect();
        let chunk = Chunk::new(vec![words.into()], vec![1; 67]);
        assert_eq!(Packed::new(&chunk).unpack(), chunk);
    }
}

#[test]
fn a_common_stride_costs_no_bits_and_an_exception_is_noticed() {
    let mut hours: Vec<i64> = (0..1000).map(|row| 1_800_000_000_000_000 + row % 7 * 3_600_000_000).collect();
    assert!(PackedWords::new(&hours).heap_bytes() < 400);
    for _ in 0..2 {
        let packed = PackedWords::new(&hours);
        assert!(hours.iter().enumerate().all(|(row, &hour)| packed.get(row) == hour));
        hours[1] += 1024;
    }
}

#[test]
fn text_of_every_kind_is_packed_exactly_and_in_less_room() {
    type Text = fn(usize) -> String;
    let kinds: [(Text, usize); 4] = [
        (|row| ["sorted", "loaded", ""][row % 3].into(), 1),
        (|row| format!("PKG-{:08}", row * 7919), 8),
        (|row| format!("https://{}.example.org/catalogue/item-{}", ["shop", "news"][row % 2], row * 7919), 14),
        (|row| "a rather long and very common name".repeat(row % 3), 1),
    ];
    for (text, max_bytes) in kinds {
        let chunk = Chunk::new(vec![(0..2000).map(text).collect::<Strings>().into()], vec![1; 2000]);
        let packed: Packed = postcard::from_bytes(&postcard::to_stdvec(&chunk).unwrap()).unwrap();
        let tagged = deltaflow_tagged::decode(&deltaflow_tagged::encode(&chunk), UnknownFields::Refuse);
        assert_eq!(tagged.as_ref(), Ok(&chunk));
        assert_eq!((packed.unpack(), packed.get(0, 1001)), (chunk, text(1001).as_str().into()));
        assert!(packed.heap_bytes() <= 2000 * max_bytes, "{} bytes for {}", packed.heap_bytes(), text(1001));
    }
}

#[test]
fn damaged_bytes_are_refused_or_readable() {
    let bytes = postcard::to_stdvec(&awkward_chunk()).unwrap();
    for at in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[at] ^= 0x55;
        let _ = postcard::from_bytes::<Chunk>(&damaged);
    }
}

#[test]
fn rows_sort_as_their_values_do() {
    let sorted = awkward_chunk();
    let reversed = sorted.gather(&sorted.positions().rev().collect::<Vec<_>>());
    assert_eq!(reversed.sort(&[]), sorted);
    let descending = [0, 1].map(|column| SortKey { column, descending: true, nulls_first: true });
    assert_eq!(sorted.sort(&descending), reversed);
}

#[test]
fn consolidation_sums_equal_rows_and_keeps_the_checksum() {
    let chunk = awkward_chunk();
    let mixed = Chunk::concat(&[chunk.clone(), chunk.slice(0..9).negate()]);
    assert_eq!(mixed.consolidate(), chunk.slice(9..chunk.len()));
    assert_eq!(mixed.consolidate().checksum(), mixed.checksum());
    assert_ne!(mixed.checksum(), chunk.checksum());
}

#[test]
fn floats_order_as_in_postgresql() {
    let floats = [f64::NEG_INFINITY, -1.5, -f64::MIN_POSITIVE, 0.0, 2.0, f64::INFINITY, f64::NAN];
    assert!(floats.map(float_to_word).is_sorted_by(|a, b| a < b));
    assert_eq!(float_to_word(-0.0), float_to_word(0.0));
    assert_eq!(word_to_float(float_to_word(-1.5)), -1.5);
}

#[test]
fn groups_are_numbered_by_their_first_rows_whatever_the_range_of_their_keys() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let len = random.usize(..200);
        let columns = (0..random.usize(..4)).map(|_| {
            let least = [i64::MIN, -3, i64::MAX - 1000][random.usize(..3)];
            let greatest = [least, least + 3, least + 40, i64::MAX][random.usize(..4)];
            Column::from_words((0..len).map(|_| random.i64(least..=greatest)))
        });
        let chunk = Chunk::new(columns.collect(), vec![1; len]);
        let (firsts, groups) = chunk.group(0..chunk.width());
        let first_like = |row: usize| (0..len).position(|other| chunk.row(other).eq(chunk.row(row))).unwrap() as u32;
        assert!((0..len).all(|row| firsts[groups[row] as usize] == first_like(row)));
        assert_eq!(firsts, Vec::from_iter(chunk.positions().filter(|&row| first_like(row as usize) == row)));
    }
}

#[test]
fn records_of_any_width_keep_their_keys_and_values_through_growth_and_compaction() {
    for keys in [2, 40] {
        let rows = awkward_chunk().project((0..keys + 2).map(|column| column % 2));
        let reversed = Vec::from_iter(rows.positions().rev());
        let mut records = KeyedRecords::new(&rows.layouts(), keys);
        let ids = Vec::from_iter(rows.pieces(5).flat_map(|piece| records.ids(&piece)));
        assert_eq!(records.ids(&rows.gather(&reversed)), reversed);
        for order in [&reversed, &ids] {
            (keys..keys + 2).for_each(|column| records.set(column, order, rows.column(column)));
        }
        ids.iter().for_each(|&id| records.set_mark(id, u32::MAX - id % 3));
        assert_eq!(records.columns(keys + 2, &ids), rows.columns());
        assert!(records.replaced_bytes() > 0);

        records.retain(|mark| mark != u32::MAX);
        let kept = rows.filter(|row| row % 3 != 0);
        let ids = records.ids(&kept);
        assert_eq!(ids, Vec::from_iter(kept.positions()));
        assert_eq!(records.columns(keys + 2, &ids), kept.columns());
    }
}

#[test]
fn strings_that_share_prefixes_sort_stably_as_their_bytes_do() {
    let mut random = fastrand::Rng::with_seed(2);
    for _ in 0..500 {
        let prefixes = [(); 3].map(|()| vec![7; [0, 0, 5, 13, 30][random.usize(..5)]]);
        let max_len = [2, 12][random.usize(..2)];
        let strings = Vec::from_iter((0..random.usize(1..200)).map(|_| {
            let rest = Vec::from_iter((0..random.usize(..=max_len)).map(|_| [0, 0, 7, 255][random.usize(..4)]));
            [&prefixes[random.usize(..3)][..], &rest].concat()
        }));
        let chunk = Chunk::new(vec![Strings::from_iter(&strings).into()], vec![1; strings.len()]);
        let key = SortKey { descending: random.bool(), ..SortKey::ascending(0) };
        let mut ties = Vec::new();
        RowOrder::new(&chunk, &chunk, &[key])
            .sort(&mut Vec::from_iter(chunk.positions()), &mut |tie| ties.push(tie.to_vec()));

        let mut expected = std::collections::BTreeMap::<_, Vec<u32>>::new();
        strings.iter().zip(0..).for_each(|(string, row)| expected.entry(string).or_default().push(row));
        if key.descending {
            ties.reverse();
        }
        assert_eq!(ties, Vec::from_iter(expected.into_values()));
    }
}

#[test]
fn many_words_sort_stably_whatever_their_range() {
    let mut random = fastrand::Rng::with_seed(3);
    for _ in 0..300 {
        let shifts = [(); 2].map(|()| random.u32(..64));
        let word = |_| random.i64(..) >> shifts[usize::from(random.u8(..4) == 0)];
        let words = Vec::from_iter((0..[60, 200, 3000][shifts[0] as usize % 3]).map(word));
        let chunk = Chunk::new(vec![words.clone().into()], vec![1; words.len()]);
        let key = SortKey { descending: random.bool(), ..SortKey::ascending(0) };
        let mut ties = Vec::new();
        RowOrder::new(&chunk, &chunk, &[key])
            .sort(&mut Vec::from_iter(chunk.positions()), &mut |tie| ties.push(tie.to_vec()));

        let mut expected = std::collections::BTreeMap::<_, Vec<u32>>::new();
        let flip = -i64::from(key.descending);
        words.iter().zip(0..).for_each(|(word, row)| expected.entry(word ^ flip).or_default().push(row));
        assert_eq!(ties, Vec::from_iter(expected.into_values()));
    }
}

#[test]
fn a_key_is_found_behind_another_that_has_its_hash() {
    let keys = |firsts: &[i64], seconds: &[i64]| {
        Chunk::new(vec![firsts.to_vec().into(), seconds.to_vec().into()], vec![1; firsts.len()])
    };
    // The second column is XORed into the hash of the first, so it can cancel a difference between two hashes.
    let of_first = keys(&[1, 2, 3], &[0; 3]).seeded_hashes([0]);
    let colliding = keys(&[1, 2, 3], &Vec::from_iter(of_first.iter().map(|hash| (hash ^ of_first[0]) as i64)));
    let mut records = crate::KeyedRecords::new(&[Layout::Word; 2], 2);
    records.ids(&colliding.slice(0..2));
    records.set_mark(1, 1);
    assert_eq!(records.find_marked(&colliding), (vec![1], vec![1]));
}
