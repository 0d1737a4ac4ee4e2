use std::pin::pin;

use deltaflow_model::Code;
use futures::FutureExt;

use super::*;
use crate::feed::tests::{count, counters};

#[tokio::test(start_paused = true)]
async fn a_view_that_lags_for_an_hour_is_waited_for_and_the_others_keep_their_place() {
    let (_feed, views) = counters(2);
    let prompt = &views[0];
    let slow = &views[1];
    count(prompt, 1);
    let time = prompt.complete().unwrap();
    let mut taking = pin!(histories(views.clone(), time));
    // The checkpoint drops its reference to a view once it has taken the view's history.
    while Arc::strong_count(prompt) > 2 {
        assert!(tokio::time::timeout(Duration::from_secs(3600), &mut taking).await.is_err());
    }
    count(prompt, 200);
    assert_eq!(prompt.read_as_of(time).await.unwrap_err().code, Code::HistoryGone);
    assert!((&mut taking).now_or_never().is_none());

    count(slow, 1);
    let spans = taking.await.unwrap().into_iter().map(|(_, history)| history.outline.since..=history.outline.complete);
    assert_eq!(spans.filter(|span| span.contains(&time)).count(), 2);
}

#[tokio::test]
async fn there_is_no_checkpoint_if_a_history_no_longer_reaches_back_to_it() {
    let (_feed, views) = counters(1);
    let time = views[0].complete().unwrap();
    count(&views[0], 200);
    assert!(histories(views, time).await.is_none());
}

#[tokio::test]
async fn a_view_that_ends_is_not_waited_for() {
    let (_feed, views) = counters(1);
    let time = views[0].complete().unwrap().next();
    views[0].end(stopped());
    assert!(histories(views, time).await.unwrap().is_empty());
}

#[tokio::test]
async fn there_is_no_checkpoint_while_a_view_has_failed_and_is_not_yet_suspended() {
    let (_feed, views) = counters(1);
    let time = views[0].complete().unwrap();
    views[0].fail("a check failed");
    assert!(histories(views, time).await.is_none());
}
