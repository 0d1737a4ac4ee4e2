//! The size and the words of Marrow's network, which the SQL and the traffic must agree on.

pub(crate) const HUBS: usize = 400;

pub(crate) const REGIONS: [&str; 12] =
    ["alder", "birch", "cedar", "elm", "fir", "hazel", "juniper", "larch", "maple", "oak", "pine", "rowan"];
pub(crate) const SERVICES: [&str; 4] = ["overnight", "express", "standard", "economy"];
