use async_trait::async_trait;

use super::*;

/// A member with its id, its term and its head, or one that is down.
struct FixedMember(Option<(u8, u8, &'static str)>);

#[async_trait]
impl Endpoint for FixedMember {
    async fn post(&self, _: &str, _: &Value) -> Result<Value> {
        let (id, term, head) = self.0.ok_or_else(|| unavailable("it is down"))?;
        Ok(
            json!({"header": {"member_id": id.to_string(), "raft_term": term.to_string()}, "kvs": [{"value": base64(head)}]}),
        )
    }
}

fn etcd(members: [Option<(u8, u8, &'static str)>; 3]) -> Etcd {
    Etcd::with_endpoints(members.map(|member| Box::new(FixedMember(member)) as Box<dyn Endpoint>).into(), "test")
}

#[tokio::test]
async fn only_a_member_that_both_others_contradict_is_at_odds() {
    for (head, is_at_odds) in [("120", false), ("520", true), ("100", true), ("1x0", true)] {
        let all = etcd([Some((0, 1, head)), Some((1, 1, "120")), Some((2, 1, "120"))]);
        assert_eq!(join_all((0..3).map(|member| all.is_at_odds(member))).await, [is_at_odds, false, false]);
        assert!(!etcd([Some((0, 1, head)), Some((1, 1, "120")), None]).is_at_odds(1).await);
    }
}

#[tokio::test]
async fn a_head_is_vouched_for_only_while_most_members_are_in_a_term_that_all_have_reached() {
    let member = |id, term| Some((id, term, "120"));
    for third in [None, member(2, 4), member(1, 5)] {
        assert!(etcd([member(0, 5), member(1, 5), third]).common_term().await.is_none());
    }
    let terms = etcd([member(0, 5), member(1, 5), member(2, 5)]).common_term().await.unwrap();
    for later in [[member(0, 5), member(1, 5), None], [member(9, 5), member(1, 5), member(2, 5)]] {
        assert_eq!(etcd(later).head_within(&terms).await, Some(120));
    }
    for later in [[member(0, 6), member(1, 6), None], [member(0, 5), member(0, 5), None]] {
        assert_eq!(etcd(later).head_within(&terms).await, None);
    }
}
