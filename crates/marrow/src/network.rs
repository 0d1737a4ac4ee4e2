//! The sizes and the names in Marrow's network, on which the SQL and the generated traffic must agree.

pub(crate) const HUBS: usize = 400;
pub(crate) const ROUTES: usize = 12_000;
pub(crate) const CUSTOMERS: usize = 5_000;
/// The devices below this number are fixed scanners. The trucks follow them.
pub(crate) const SCANNERS: i32 = 30_000;
pub(crate) const TRUCKS: i32 = 9_000;

pub(crate) const REGIONS: [&str; 12] =
    ["alder", "birch", "cedar", "elm", "fir", "hazel", "juniper", "larch", "maple", "oak", "pine", "rowan"];
pub(crate) const SERVICES: [&str; 4] = ["overnight", "express", "standard", "economy"];

/// What a scan says happened to a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ScanKind {
    Arrived,
    Sorted,
    Loaded,
    Departed,
    Delivered,
    Damaged,
    Misrouted,
}

impl ScanKind {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Arrived => "arrived",
            Self::Sorted => "sorted",
            Self::Loaded => "loaded",
            Self::Departed => "departed",
            Self::Delivered => "delivered",
            Self::Damaged => "damaged",
            Self::Misrouted => "misrouted",
        }
    }
}
