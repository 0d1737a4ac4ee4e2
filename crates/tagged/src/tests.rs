//! Tests the encoding with two releases' definitions of the same types.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use serde::Deserialize;
use serde::de::IgnoredAny;

use super::*;

mod old {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub(super) struct Parcel {
        pub grams: u32,
        pub state: ParcelState,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub(super) enum ParcelState {
        Waiting,
        At(String),
    }
}

mod new {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(rename = "Parcel")]
    pub(super) struct LaterParcel {
        pub limit: Option<u64>,
        pub grams: u64,
        pub notes: BTreeMap<String, (i64, Duration)>,
        pub state: LaterParcelState,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(rename = "ParcelState")]
    pub(super) enum LaterParcelState {
        Inside(Box<LaterParcel>),
        At(String),
        Waiting { days: u8 },
    }

    pub(super) fn parcel(state: LaterParcelState) -> LaterParcel {
        LaterParcel { limit: None, grams: 700, notes: BTreeMap::new(), state }
    }

    /// A parcel that uses everything that is new.
    pub(super) fn unusual() -> LaterParcel {
        let notes = BTreeMap::from([(String::new(), (0, Duration::ZERO)), ("late".into(), (-300, Duration::MAX))]);
        let inner = parcel(LaterParcelState::Waiting { days: 255 });
        LaterParcel { limit: Some(0), notes, ..parcel(LaterParcelState::Inside(Box::new(inner))) }
    }
}

fn assert_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: T) {
    let bytes = encode(&value);
    assert_eq!(decode(&bytes, UnknownFields::Refuse), Ok(value));
    assert_eq!(decode(&bytes, UnknownFields::Refuse), Ok(IgnoredAny));
}

#[test]
fn every_kind_of_value_comes_back() {
    assert_round_trip((0u8, 248u8, 249u8, u64::MAX, u128::MAX, i64::MIN, i128::MIN, i128::MAX, -1i8));
    assert_round_trip((true, false, 'é', 1.5f32, f64::MIN_POSITIVE, String::from("text"), String::new()));
    assert_round_trip(vec![None, Some(None), Some(Some(())), None]);
    assert_round_trip(vec![vec![], vec![0u8, 255, 0], vec![0]]);
    assert_round_trip(([0u8; 3], [0u8, 1, 0], Ok::<(), String>(()), 0..0u64));
    assert_round_trip(new::unusual());
}

#[test]
fn a_value_that_uses_nothing_new_has_the_same_bytes_in_both_releases() {
    let bytes = encode(&old::Parcel { grams: 700, state: old::ParcelState::Waiting });
    let parcel = new::parcel(new::LaterParcelState::Waiting { days: 0 });
    assert_eq!(encode(&parcel), bytes);
    assert_eq!(decode(&bytes, UnknownFields::Refuse), Ok(parcel));
}

#[test]
fn the_old_release_names_what_it_does_not_know() {
    let read = |parcel, unknown_fields| decode::<old::Parcel>(&encode(parcel), unknown_fields);
    let unknown = |tag: &str| Err(TaggedError::Unknown(tag.into()));
    let unusual = new::unusual();
    assert_eq!(read(&unusual, UnknownFields::Refuse), unknown("Parcel.limit"));
    assert_eq!(read(&unusual, UnknownFields::Skip), unknown("ParcelState::Inside"));

    let waiting = new::LaterParcel { state: new::LaterParcelState::Waiting { days: 2 }, ..new::unusual() };
    assert_eq!(read(&waiting, UnknownFields::Skip), Ok(old::Parcel { grams: 700, state: old::ParcelState::Waiting }));
}

#[test]
fn only_the_tags_that_are_written_are_visited() {
    let mut tags = Vec::new();
    visit_tags(&new::parcel(new::LaterParcelState::Waiting { days: 2 }), |tag| tags.push(tag.to_string()));
    assert_eq!(tags, ["Parcel.grams", "ParcelState::Waiting", "ParcelState::Waiting.days", "Parcel.state"]);
}

#[test]
fn damaged_input_is_an_error_or_another_value() {
    let bytes = encode(&new::unusual());
    for at in 0..bytes.len() {
        assert!(decode::<new::LaterParcel>(&bytes[..at], UnknownFields::Skip).is_err());
        for byte in 0..=u8::MAX {
            let mut damaged = bytes.clone();
            damaged[at] = byte;
            decode::<new::LaterParcel>(&damaged, UnknownFields::Skip).ok();
        }
    }
    let endless = [&[STRUCT, 5][..], b"state", &[VARIANT, 6], b"Inside"].concat().repeat(20_000);
    assert!(decode::<new::LaterParcel>(&endless, UnknownFields::Skip).is_err());
}
