//! Runs plans on timely workers, with their state in differential traces.
