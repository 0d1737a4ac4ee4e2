//! Where `scripts/setup.sh` puts the programs and libraries that the system has no package for.

use std::env;
use std::path::PathBuf;

/// Returns the folder in the user's cache that holds the installed tools.
pub fn folder() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cache")));
    cache.expect("there is a home folder").join("deltaflow/tools")
}

/// Returns the Python interpreter whose environment has the database drivers.
pub fn python() -> PathBuf {
    folder().join("python/bin/python")
}
