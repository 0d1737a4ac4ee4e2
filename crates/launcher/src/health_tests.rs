use super::*;

#[tokio::test]
async fn a_node_of_too_old_a_release_must_be_stopped_first() {
    let store = NodeName { role: NodeRole::Store, number: 0 };
    let recorded = ClusterLayout { cluster_version: OLDEST_PEER_VERSION - 1, ..ClusterLayout::default() };
    for (cluster_version, is_refused) in [(OLDEST_PEER_VERSION - 1, true), (OLDEST_PEER_VERSION, false)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = Address { host: "127.0.0.1".into(), port: listener.local_addr().unwrap().port() - 2 };
        assert_eq!(address.health(), listener.local_addr().unwrap().to_string());
        let config = ClusterConfig { stores: vec![address], ..ClusterConfig::default() };
        let answer = move |_, replies: Replies<HealthProtocol>| async move {
            let mut program = Program::own().await.unwrap().clone();
            program.cluster_version = cluster_version;
            replies.send(&HealthResponse::Program(Some(program))).await
        };
        // The first call reads the whole executable, which may take longer than a node is waited for.
        Program::own().await.unwrap();
        tokio::spawn(deltaflow_wire::serve(listener, greeting(&config, store), answer));
        let outcome = check_no_old_node(&config, &recorded, [store].into_iter()).await;
        assert_eq!(outcome.is_err_and(|error| error.to_string().contains("full stop")), is_refused);
    }
}

#[tokio::test]
async fn a_node_fails_its_check_only_for_a_peer_that_others_reach_and_it_does_not() {
    let name = |name: &str| name.parse::<NodeName>().unwrap();
    // A socket that does not listen keeps its port closed.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let at = |port| vec![Address { host: "127.0.0.1".into(), port }];
    let etcd = at(closed.local_addr().unwrap().port());
    let config =
        ClusterConfig { etcd, gateways: at(listener.local_addr().unwrap().port() - 2), ..ClusterConfig::default() };
    let (set_reached, reached) = watch::channel(Vec::new());
    let answer = move |_, replies: Replies<HealthProtocol>| {
        let response = HealthResponse::Reached(reached.borrow().clone());
        async move { replies.send(&response).await }
    };
    tokio::spawn(deltaflow_wire::serve(listener, greeting(&config, name("gateway-0")), answer));
    assert_eq!(crate::check_reach(&config, name("sequencer-0")).await, Ok(()));

    set_reached.send_replace(vec![name("etcd-0")]);
    assert_eq!(crate::check_reach(&config, name("worker-0")).await, Ok(()));
    let complains = async { while crate::check_reach(&config, name("sequencer-0")).await.is_ok() {} };
    timeout(Duration::from_secs(120), complains).await.expect("the sequencer says that it cannot reach etcd");
}
