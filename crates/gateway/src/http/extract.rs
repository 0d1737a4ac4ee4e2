//! The parts of a URL that handlers take as arguments.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};

/// A name from the path. Handlers take extractors as results, so that a rejection is sent in our own error format.
pub(super) type Name = Result<Path<String>, PathRejection>;

/// The options in a query string, or the reason why they could not be read.
pub(super) type Options<T> = Result<Query<T>, QueryRejection>;
