//! A continuous backup gives back every moment, whatever happens to the log and to the place.

mod history;
mod place;

use deltaflow_catalog::{AccessEdit, AccessToken, NameEdit, Privilege, Role, Verifier};
use deltaflow_model::Code;
use tokio::time::sleep;

use self::history::*;
use self::place::*;
use super::*;
use crate::{BlobStore, PlainTables};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn every_moment_comes_back_less_what_was_purged_before_during_and_after_the_erasure() {
    for seed in 0..3 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut site = Site::start(Duration::from_mins(8), None).await;
        site.place.fail_some(seed);
        for round in 0..150 {
            site.write_something(&mut random).await;
            match round % 50 {
                20 | 23 | 26 => site.purge_flag(TABLES[round as usize % 3], random.i64(0..3)).await,
                40 => site.restart(),
                _ => {}
            }
        }
        site.until_erased().await;
        let history = History::of(&site).await;
        for state in site.place.some_states_while_erasing(&mut random).into_iter().chain([site.place.copy().await]) {
            for _ in 0..5 {
                history.check_some_moment(&state, &mut random).await;
            }
        }
        site.check_has_no_purged_value().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_purged_key_takes_lower_versions_afterwards_and_has_no_earlier_form() {
    let site = Site::start(Duration::from_hours(24), None).await;
    site.write(VERSIONED, Op::Upsert, &[(1, 5, 0), (2, 1, 0), (2, 2, 7)]).await;
    let before = site.write(VERSIONED, Op::Upsert, &[(3, 1, 0)]).await;
    site.write(VERSIONED, Op::Upsert, &[(1, 9, 7), (2, 3, 0)]).await;
    site.purge_flag(VERSIONED, 7).await;
    let after = site.write(VERSIONED, Op::Upsert, &[(1, 2, 0)]).await;
    sleep(2 * SECOND).await;
    let unerased = site.place.copy().await;
    site.until_erased().await;
    for place in [unerased, site.place.copy().await] {
        assert_eq!(rows_at(&place, VERSIONED, before).await, [(3, 1, 0)]);
        assert_eq!(rows_at(&place, VERSIONED, after).await, [(1, 2, 0), (2, 3, 0), (3, 1, 0)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_is_erased_from_the_changes_that_a_large_table_has_deferred() {
    let site = Site::start(Duration::from_mins(4), None).await;
    let mut moments = Vec::new();
    let many = Vec::from_iter((0..30_000).map(|id| (id, 5, 0)));
    for rows in [&many[..], &[(0, 6, 7), (9, 4, 7), (20_000, 6, 7)], &[(0, 7, 1), (29_999, 6, 7)], &[(1, 6, 2)]] {
        site.write(KEYED, Op::Upsert, rows).await;
        site.write(VERSIONED, Op::Upsert, rows).await;
        sleep(25 * SECOND).await;
        moments.push(site.server.writer.latest().time);
    }
    assert!(site.place.copy().await.names("tables").iter().any(|file| file.extension() == "changes"));
    site.purge_flag(KEYED, 7).await;
    site.purge_flag(VERSIONED, 7).await;
    site.until_erased().await;
    let history = History::of(&site).await;
    let place = site.place.copy().await;
    for &moment in &moments[..3] {
        history.check_moment(&place, moment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_into_a_table_that_only_grows_comes_back_without_its_purged_rows() {
    let site = Site::start(Duration::from_mins(4), None).await;
    let id = TableId(3);
    site.server.create(Table { key: Vec::new(), append_only: true, ..table(id) }).await;
    let first = site.import(id, &[(1, 0, 7), (2, 0, 0), (2, 0, 0)]).await;
    let second = site.import(id, &[(3, 0, 7)]).await;
    sleep(30 * SECOND).await;
    let adopted = site.write(id, Op::Upsert, &[(4, 0, 0)]).await;
    site.purge_flag(id, 7).await;
    site.until_erased().await;
    let place = site.place.copy().await;
    assert_eq!(place.names("imported").len(), 2);
    for (moment, count) in [(first.saturating_sub(Duration::from_millis(1)), 0), (first, 2), (second, 2), (adopted, 3)]
    {
        assert_eq!(rows_at(&place, id, moment).await, [(2, 0, 0), (2, 0, 0), (4, 0, 0)][..count]);
    }
    sleep(Duration::from_mins(6)).await;
    assert_eq!(site.place.copy().await.names("imported"), []);
}

#[tokio::test(start_paused = true)]
async fn a_moment_has_the_other_writes_of_a_tick_with_a_transactions_definitions() {
    let site = Site::start(Duration::from_hours(24), None).await;
    let mut shared_ticks = 0;
    for round in 0..60 {
        let define = async {
            sleep(Duration::from_millis(round)).await;
            site.define_with_rows().await
        };
        let rows = [(round as i64, 0, 0)];
        let (defined, written) = tokio::join!(define, site.write(KEYED, Op::Upsert, &rows));
        sleep(2 * SECOND).await;
        if written.next() == defined {
            shared_ticks += 1;
            History::of(&site).await.check_moment(&site.place.copy().await, written).await;
        }
    }
    assert!(shared_ticks > 0);
}

#[tokio::test(start_paused = true)]
async fn what_returns_to_the_place_after_an_erasure_brings_back_no_purged_row() {
    let site = Site::start(Duration::from_mins(8), None).await;
    site.write(KEYED, Op::Upsert, &[(1, 0, 7), (2, 0, 0)]).await;
    sleep(40 * SECOND).await;
    let before = site.write(KEYED, Op::Upsert, &[(3, 0, 7)]).await;
    sleep(SECOND).await;
    let old = site.place.copy().await;
    site.purge_flag(KEYED, 7).await;
    site.until_erased().await;
    let place = site.place.copy().await;
    for blob in old.names("") {
        place.put(&blob, old.get(&blob).await.unwrap().unwrap()).await.unwrap();
    }
    assert_eq!(rows_at(&place, KEYED, before).await, [(2, 0, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_a_table_as_it_was_before_it_was_truncated() {
    let site = Site::start(Duration::from_hours(1), None).await;
    let before = site.write(KEYED, Op::Upsert, &[(1, 0, 7), (2, 0, 0)]).await;
    let id = TableId(site.server.writer.head().await.unwrap().catalog.next_id());
    site.server.edit(Edit::Recreate(Arc::new(Table { id, ..table(KEYED) }))).await;
    site.purge_flag(id, 7).await;
    site.until_erased().await;
    assert_eq!(rows_at(&site.place.copy().await, KEYED, before).await, [(2, 0, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_place_that_refuses_is_named_and_outlasted() {
    // The log is kept for two hours, so the second outage leaves a gap, and the purge's tick is in that.
    for outage in [Duration::from_mins(5), Duration::from_mins(130)] {
        let mut site = Site::start(Duration::from_hours(24), None).await;
        let before = site.write(KEYED, Op::Upsert, &[(1, 0, 7), (2, 0, 0)]).await;
        sleep(SECOND).await;
        site.place.refuse(true);
        sleep(30 * SECOND).await;
        site.purge_flag(KEYED, 7).await;
        let during = site.write(KEYED, Op::Upsert, &[(3, 0, 0)]).await;
        sleep(outage).await;
        site.restart();
        sleep(60 * SECOND).await;
        let head = site.server.writer.head().await.unwrap();
        let progress = head.backup.unwrap();
        assert!(progress.lag(head.time) > outage);
        assert!(
            progress.trouble.as_ref().is_some_and(|it| it.contains("memory: ") && it.contains("503")),
            "{progress:?}"
        );

        site.place.refuse(false);
        let after = site.write(KEYED, Op::Upsert, &[(4, 0, 0)]).await;
        site.until_covered(after).await;
        site.until_erased().await;
        assert_eq!(site.server.writer.latest().backup.unwrap().trouble, None);
        let place = site.place.copy().await;
        assert_eq!(rows_at(&place, KEYED, before).await, [(2, 0, 0)]);
        assert_eq!(rows_at(&place, KEYED, after).await, [(2, 0, 0), (3, 0, 0), (4, 0, 0)]);
        match recover(&place, Some(during), false).await {
            Ok(_) => assert!(outage < Duration::from_hours(2)),
            Err(error) => assert!(error.hint.unwrap().contains("goes on from") && outage > Duration::from_hours(2)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn under_a_second_is_lost_and_input_can_wait_to_keep_it_so() {
    let site = Site::start(Duration::from_hours(1), Some(SECOND)).await;
    site.place.delay(Duration::from_millis(300));
    let mut last = CommitTime::default();
    for id in 0..200 {
        last = site.write(KEYED, Op::Upsert, &[(id, 0, 0)]).await;
    }
    assert!(last.since(end_of(&site.place.copy().await).await) < SECOND);

    site.place.delay(Duration::from_mins(5));
    let refusal = loop {
        match site.server.writer.transact(vec![(KEYED, Op::Upsert, chunk(KEYED, Op::Upsert, &[(0, 0, 0)]))]).await {
            Ok(time) => last = time,
            Err(error) => break error,
        }
    };
    assert!(refusal.code == Code::Overloaded && refusal.detail.as_ref().unwrap().contains("slow"), "{refusal:?}");
    assert!(last.since(end_of(&site.place.copy().await).await) <= SECOND);
    site.place.delay(Duration::ZERO);
    site.until_covered(site.server.writer.latest().time).await;
    site.until_covered(site.server.writer.latest().time).await;
    site.write(KEYED, Op::Upsert, &[(0, 0, 0)]).await;
}

#[tokio::test(start_paused = true)]
async fn the_place_is_pruned_by_age_and_keeps_every_younger_moment() {
    let keep = Duration::from_mins(4);
    let site = Site::start(keep, None).await;
    let mut random = fastrand::Rng::with_seed(1);
    let mut sizes = Vec::new();
    for _ in 0..4 {
        let until = Instant::now() + keep + keep / 4;
        while Instant::now() < until {
            site.write_something(&mut random).await;
        }
        sizes.push(site.place.copy().await.names("").len());
    }
    assert!(sizes[3] < sizes[0] * 5 / 4, "{sizes:?}");
    let history = History::of(&site).await;
    let place = site.place.copy().await;
    let now = site.server.writer.latest().time;
    history.check_moment(&place, now.saturating_sub(keep)).await;
    for time in [now.saturating_sub(2 * keep), now.saturating_add(keep)] {
        assert_eq!(recover(&place, Some(time), false).await.err().unwrap().code, Code::UndefinedObject);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_of_an_old_moment_expire_only_when_the_clock_is_resumed() {
    let site = Site::start(Duration::from_hours(24), None).await;
    let id = TableId(3);
    site.server.create(Table { id, retention: Some(Duration::from_mins(10)), ..scans() }).await;
    let moment = site.server.writer.transact(vec![(id, Op::Upsert, rows([(1, START)]))]).await.unwrap();
    site.until_covered(moment).await;
    let log = recover(&site.place.copy().await, Some(moment), false).await.unwrap();
    let count_later = async || {
        sleep(100 * SECOND).await;
        PlainTables::load(&mut log.base().await.unwrap()).await.unwrap().rows()
    };
    let clock = RuntimeClock::from(RECOVERED_AT);
    drop(Server::start(log.clone(), clock.clone()).writer.head().await);
    let server = Server::start(log.clone(), clock);
    assert_eq!(count_later().await, 1);
    server.edit(Edit::DelayClock(Duration::ZERO)).await;
    assert_eq!(count_later().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_token_that_was_revoked_or_replaced_since_does_not_come_back() {
    let site = Site::start(Duration::from_hours(24), None).await;
    let issue = |name: &str, secret, expires_at| {
        let verifier = Verifier { digest: [secret; 32], stored_key: [0; 32], server_key: [0; 32], public_key: [0; 32] };
        let token = AccessToken { name: name.into(), role: "admin".into(), verifier, expires_at };
        Edit::Access(AccessEdit::Issue(vec![token.into()]))
    };
    for name in ["kept", "revoked", "replaced"] {
        site.server.edit(issue(name, 1, None)).await;
    }
    site.server.edit(issue("expired", 1, Some(START.saturating_add(Duration::from_mins(1))))).await;
    let moment = site.write(KEYED, Op::Upsert, &[(1, 0, 0)]).await;
    site.server.edit(Edit::Access(AccessEdit::DropTokens(vec!["revoked".into()]))).await;
    site.server.edit(issue("replaced", 2, None)).await;
    site.until_covered(site.server.writer.latest().time).await;
    for (keeps_tokens, expected) in [(true, vec!["kept"]), (false, vec![])] {
        let log = recover(&site.place.copy().await, Some(moment), keeps_tokens).await.unwrap();
        let catalog = log.base().await.unwrap().position.catalog;
        assert_eq!(Vec::from_iter(catalog.access().tokens().keys().map(|name| &**name)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_grant_that_was_revoked_since_does_not_come_back_but_one_on_a_dropped_table_does() {
    use Privilege::{Insert, Select};
    // With the pauses, the backup has bases between the changes.
    for pause in [Duration::ZERO, Duration::from_mins(12)] {
        let site = Site::start(Duration::from_hours(24), None).await;
        let [kept, renamed, dropped] =
            TABLES.map(|id| site.server.writer.latest().catalog.table(id).unwrap().name.clone());
        let role = |grants: &[(&str, &[Privilege])]| {
            let grants = grants.iter().map(|&(name, held)| (name.to_owned(), held.iter().copied().collect()));
            Arc::new(Role { grants: grants.collect(), ..Role::default() })
        };
        let set = async |name: &str, role| site.server.edit(Edit::Access(AccessEdit::SetRole(name.into(), role))).await;
        let both = &[Select, Insert][..];
        set("clerk", role(&[(&kept, &[Select]), (&renamed, both), (&dropped, both)])).await;
        set("leaver", role(&[(&kept, both)])).await;
        let moment = site.write(KEYED, Op::Upsert, &[(1, 0, 0)]).await;

        sleep(pause).await;
        site.server.edit(Edit::Names(NameEdit::Rename { from: renamed.clone(), to: "later".into() })).await;
        set("clerk", role(&[(&kept, both), ("later", both), (&dropped, &[Insert])])).await;
        site.server.edit(Edit::Drop(dropped.clone())).await;
        sleep(pause).await;
        set("clerk", role(&[(&kept, both), ("later", &[Select])])).await;
        sleep(pause).await;
        site.server.edit(Edit::Access(AccessEdit::DropRole("leaver".into()))).await;
        site.until_covered(site.server.writer.latest().time).await;

        let log = recover(&site.place.copy().await, Some(moment), false).await.unwrap();
        let catalog = log.base().await.unwrap().position.catalog;
        let expected = role(&[(&kept, &[Select]), (&renamed, &[Select]), (&dropped, &[Insert])]);
        assert_eq!(*catalog.access().roles(), [("clerk".into(), expected)].into());
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_is_refused_if_it_is_another_logs_or_has_missed_a_purge() {
    let mut site = Site::start(Duration::from_hours(1), None).await;
    let trouble_of = async |server: &Server| {
        sleep(20 * SECOND).await;
        server.writer.latest().backup.unwrap().trouble.clone().unwrap()
    };
    site.until_covered(site.write(KEYED, Op::Upsert, &[(1, 0, 7)]).await).await;
    let other = site.place.serve(Memory::default().log(), site.clock.clone(), Duration::from_hours(1), None);
    assert!(trouble_of(&other).await.contains("another engine"));

    site.server = Server::start(site.stores.log(), site.clock.clone());
    site.purge_flag(KEYED, 7).await;
    sleep(30 * SECOND).await;
    site.restart();
    assert!(trouble_of(&site.server).await.contains("purged while it was turned off"));
}

#[tokio::test(start_paused = true)]
async fn whichever_file_of_the_place_is_lost_a_recovery_is_exact_or_fails() {
    let site = Site::start(Duration::from_mins(4), None).await;
    let mut random = fastrand::Rng::with_seed(2);
    for _ in 0..50 {
        site.write_something(&mut random).await;
    }
    let moment = site.write(KEYED, Op::Upsert, &[(1, 0, 0)]).await;
    site.until_covered(moment).await;
    let history = History::of(&site).await;
    let whole = site.place.copy().await;
    let mut failures = 0;
    for lost in whole.names("") {
        let place = copy_of(&whole, |blob| *blob != lost).await;
        failures += history.count_failures(&place, moment).await.min(1);
    }
    assert!((1..whole.names("").len() / 2).contains(&failures), "{failures}");
}
