//! A real PostgreSQL to compare answers with, which lives in a temporary folder and listens on a socket there.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};

use postgres::{Client, Config, NoTls};
use tempfile::TempDir;

/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY: u32 = 65534;

const SETTINGS: &str = "-c listen_addresses= -c fsync=off -c jit=off -c timezone=UTC -c max_parallel_workers=0 \
                        -c dynamic_shared_memory_type=mmap -c log_min_error_statement=panic -c log_min_messages=log";

/// A running PostgreSQL server, which is stopped and deleted when this is dropped.
pub struct Postgres {
    folder: TempDir,
    /// A shell that stops the server and deletes its data once its input closes, as it does even if the test is killed.
    /// If it reads a line, it kills the server and leaves the data.
    keeper: Child,
    databases: AtomicUsize,
    programs: PathBuf,
    flags: String,
}

impl Postgres {
    /// Starts a server that listens only on a socket in its temporary folder.
    pub fn start() -> Self {
        Self::start_with(programs(), "")
    }

    /// Like [`Self::start`], but with the very collation that is our default, `pg_c_utf8`. That needs a newer version than
    /// Debian's.
    pub fn start_with_unicode() -> Self {
        let programs = std::env::var_os("POSTGRES_18").expect("./test sets POSTGRES_18").into();
        Self::start_in_locale(programs, &["--locale-provider=builtin", "--builtin-locale=C.UTF-8"], "")
    }

    /// One that listens on loopback too, and has a user and a database of this `name`.
    pub fn serve(port: u16, name: &str) -> Self {
        Self::serve_with(programs(), port, name)
    }

    /// The same, of the version whose `programs` are in this folder.
    pub fn serve_with(programs: PathBuf, port: u16, name: &str) -> Self {
        let postgres =
            Self::start_with(programs, &format!("-c listen_addresses=127.0.0.1 -c wal_level=logical -p {port}"));
        let mut config = Config::new();
        let mut client = config.host_path(&postgres.folder).port(port).user("oracle").dbname("postgres").connect(NoTls);
        for statement in [format!("CREATE USER {name}"), format!("CREATE DATABASE {name} OWNER {name}")] {
            client.as_mut().expect("PostgreSQL is listening").batch_execute(&statement).expect("it is new");
        }
        postgres
    }

    fn start_with(programs: PathBuf, flags: &str) -> Self {
        // The C library then gives common letters the cases and classes that they have here, and text still sorts by bytes.
        Self::start_in_locale(programs, &["--lc-ctype=C.UTF-8"], flags)
    }

    fn start_in_locale(programs: PathBuf, locale: &[&str], flags: &str) -> Self {
        let folder = tempfile::tempdir().expect("a temporary folder");
        if rustix::process::getuid().is_root() {
            std::os::unix::fs::chown(&folder, Some(NOBODY), Some(NOBODY)).expect("root may give a folder away");
        }
        let options = ["--no-sync", "--auth=trust", "--username=oracle", "--locale=C", "--encoding=UTF8", "data"];
        let made = command(programs.join("initdb"), &folder).args(locale).args(options).output().expect("initdb runs");
        assert!(made.status.success(), "initdb failed: {}", String::from_utf8_lossy(&made.stderr));

        let keeper = launch(&programs, &folder, flags)
            .unwrap_or_else(|said| panic!("PostgreSQL stopped before it was ready: {said:#?}"));
        Self { folder, keeper, databases: 0.into(), programs, flags: flags.into() }
    }

    /// Kills the server's processes with `SIGKILL`, and starts it again, so that it recovers from its WAL.
    pub fn crash_and_restart(&mut self) {
        self.crash_and_restart_after("true");
    }

    /// Like [`Self::crash_and_restart`], and meanwhile runs a shell `script` in the folder that holds `data`.
    pub fn crash_and_restart_after(&mut self, script: &str) {
        writeln!(self.keeper.stdin.as_ref().expect("it is piped")).expect("the shell is reading");
        self.keeper.wait().expect("the shell is our child");
        assert!(command("sh".into(), &self.folder).args(["-c", script]).status().expect("a shell runs").success());
        // The server does not start while a process of the old one is left.
        let mut attempts = (0..100).map(|_| launch(&self.programs, &self.folder, &self.flags));
        self.keeper = attempts.find_map(Result::ok).expect("PostgreSQL starts again");
    }

    /// Writes a file in the server's data folder, which only the server may read.
    pub fn write_file(&self, name: &str, content: &str) {
        let mut writer = command("sh".into(), self.folder.path().join("data"));
        let status = writer.args(["-c", r#"umask 077; printf %s "$1" >"$0""#, name, content]).status();
        assert!(status.expect("a shell runs").success(), "{name} could not be written");
    }

    /// Connects to a new, empty database.
    pub fn new_database(&self) -> Client {
        let name = format!("db{}", self.databases.fetch_add(1, Ordering::Relaxed));
        let connect = |name: &str| {
            Config::new()
                .host_path(&self.folder)
                .user("oracle")
                .dbname(name)
                .connect(NoTls)
                .expect("PostgreSQL is listening")
        };
        connect("postgres").batch_execute(&format!("CREATE DATABASE {name}")).expect("PostgreSQL makes a database");
        connect(&name)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.keeper.wait().expect("the shell is our child");
    }
}

/// Starts the server and its keeper, and waits until it is ready. If it stops instead, returns what it has logged.
fn launch(programs: &Path, folder: &TempDir, flags: &str) -> Result<Child, Vec<String>> {
    let script = format!(
        r#""$0" -D data -k "$PWD" {SETTINGS} {flags} & exec 2>&-
        if read _; then kill -KILL $(cat /proc/$!/task/$!/children) $!; wait; else kill -QUIT $!; wait; rm -r data; fi"#
    );
    let mut keeper = command("sh".into(), folder);
    keeper.arg("-c").arg(script).arg(programs.join("postgres")).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut keeper = keeper.spawn().expect("a shell runs");
    let mut log = BufReader::new(keeper.stderr.take().expect("it is piped")).lines().map_while(Result::ok);
    let mut said = Vec::new();
    if !log.by_ref().inspect(|line| said.push(line.clone())).any(|line| line.contains("ready to accept")) {
        keeper.kill().expect("the shell is our child");
        keeper.wait().expect("the shell is our child");
        return Err(said);
    }
    std::thread::spawn(|| log.for_each(drop));
    Ok(keeper)
}

/// The folder of the newest PostgreSQL that Debian's packages installed, unless `DELTAFLOW_POSTGRES` names another.
pub fn programs() -> PathBuf {
    let installed = || fs::read_dir("/usr/lib/postgresql").ok()?.flatten().map(|entry| entry.path().join("bin")).max();
    let found = std::env::var_os("DELTAFLOW_POSTGRES").map(PathBuf::from).or_else(installed);
    found.expect("install PostgreSQL 15, or set DELTAFLOW_POSTGRES to the folder that holds its initdb")
}

fn command(program: PathBuf, folder: impl AsRef<Path>) -> Command {
    let mut command = Command::new(program);
    command.current_dir(folder).env("LC_ALL", "C");
    if rustix::process::getuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    command
}
