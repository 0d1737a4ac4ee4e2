//! Tests of the tree, with measurements that are made up.

use crate::MemoryClass::{Connections, Input, Readers, Requests, Statements};
use crate::*;

const MIB: usize = 1 << 20;

/// Reserves a mebibyte at a time until that is refused.
fn fill(tree: &MemoryTree, class: MemoryClass, holder: Option<&MemoryHolder>) -> Vec<Reservation> {
    std::iter::from_fn(|| tree.reservation(class, holder.cloned()).grown(MIB, 0).ok()).collect()
}

#[test]
fn each_class_can_reach_its_limit_alone_but_together_they_stay_within_the_budget() {
    let tree = MemoryTree::new(512 * MIB);
    tree.note_measurement(60 * MIB, 0);
    let classes = [Input, Readers, Statements, Connections, Requests];
    assert_eq!(classes.map(|class| fill(&tree, class, None).len()), [256, 128, 256, 128, 128]);
    assert_eq!(classes.map(|class| fill(&tree, class, None)).map(|held| held.len()), [256, 83, 18, 18, 18]);
    assert_eq!(classes.map(|class| tree.held_bytes(class)), [0; 5]);
}

#[test]
fn memory_that_nobody_has_reserved_leaves_less_room_until_it_is_freed() {
    let tree = MemoryTree::new(512 * MIB);
    tree.note_measurement(350 * MIB, 280 * MIB);
    assert_eq!(fill(&tree, Statements, None).len(), 49);
    assert_eq!(tree.reservation(Statements, None).grow(100 * MIB, 0), Err(NoRoom::InProcess));
    assert_eq!(tree.reservation(Statements, None).grow(300 * MIB, 0), Err(NoRoom::InClass));
    (0..20).for_each(|_| tree.note_measurement(60 * MIB, 0));
    assert_eq!(fill(&tree, Statements, None).len(), 256);
}

#[test]
fn a_reservation_counts_before_its_memory_is_resident_and_only_once_afterwards() {
    let tree = MemoryTree::new(512 * MIB);
    tree.note_measurement(100 * MIB, 0);
    let _statement = tree.reservation(Statements, None).grown(250 * MIB, 0).unwrap();
    for resident_mib in [100, 250, 350] {
        tree.note_measurement(resident_mib * MIB, 0);
        assert_eq!(fill(&tree, Readers, None).len(), 49);
    }
}

#[test]
fn in_a_full_process_each_holder_leaves_room_for_the_next_and_for_an_administrator() {
    let tree = MemoryTree::new(512 * MIB);
    tree.note_measurement(600 * MIB, 400 * MIB);
    let held = [(); 6].map(|()| fill(&tree, Connections, Some(&MemoryHolder::default())));
    assert_eq!(held.each_ref().map(Vec::len), [9, 4, 2, 1, 1, 0]);
    assert_eq!(fill(&tree, Connections, None).len(), 1);
}
