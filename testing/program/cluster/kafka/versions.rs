//! Records that come out of order leave the newest row in a table with a `version_column`.

use rdkafka::producer::BaseRecord;
use serde_json::json;

use super::broker::Broker;

#[tokio::test]
async fn an_older_record_neither_replaces_a_row_nor_undoes_a_tombstone() {
    let broker = Broker::with(&["statuses"]).await;
    let engine = broker.engine();
    let producer = broker.producer(&[]);
    let send = |id: u32, version: u32| producer.send("statuses", 0, "", json!({"id": id, "v": version}).to_string());
    [(1, 5), (1, 4), (2, 5), (3, 5)].into_iter().for_each(|(id, version)| send(id, version));
    for key in ["2", "3"] {
        producer.0.send(BaseRecord::<str, ()>::to("statuses").partition(0).key(key)).unwrap();
    }
    [(2, 4), (3, 6), (4, 1)].into_iter().for_each(|(id, version)| send(id, version));
    let topic = broker.topic("statuses");
    engine.sql.run("CREATE TABLE t (id int PRIMARY KEY, v int) WITH (version_column = 'v')").await;
    engine.sql.run(&format!("CREATE SOURCE s INTO t FROM KAFKA ({topic})")).await;
    engine.sql.comes_to("SELECT * FROM t ORDER BY id", json!([[1, 5], [3, 6], [4, 1]])).await;

    let debezium = format!("CREATE SOURCE d INTO t FROM KAFKA ({topic}, format = 'debezium')");
    assert!(engine.sql.0.sql(&debezium).await.is_err_and(|error| error.to_string().contains("version_column")));
}
