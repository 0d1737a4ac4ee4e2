//! Errors that reach a client. Each has a stable code, and says what to do next.

use serde::{Deserialize, Serialize};

const SKIPPED_ROW: &str = "a row is skipped";

/// A result whose error is by default the client-facing [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error as a client sees it, with the same parts as one of PostgreSQL's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The stable kind of the error, for programs to act on.
    pub code: Code,
    /// One line that says what went wrong.
    pub message: String,
    /// Why the error happened, if the message does not say.
    pub detail: Option<String>,
    /// What the reader can do about the error.
    pub hint: Option<String>,
}

impl Error {
    /// Creates an error with no detail and no hint.
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), detail: None, hint: None }
    }

    /// Stands for a row that a view skips. It is counted as errors are, but breaks nothing, and no client gets it.
    pub fn skipped_row() -> Self {
        Self::new(Code::BadRow, SKIPPED_ROW)
    }

    /// Whether this is [`Self::skipped_row`].
    pub fn is_skipped_row(&self) -> bool {
        self.code == Code::BadRow && self.message == SKIPPED_ROW
    }

    /// Adds an explanation of why the error happened.
    pub fn with_detail(self, detail: impl Into<String>) -> Self {
        Self { detail: Some(detail.into()), ..self }
    }

    /// Adds advice on what to do about the error.
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }
}

/// Defines [`Code`] from a list of variants, each with its name for HTTP clients and its SQLSTATE.
macro_rules! codes {
    ($($code:ident $name:literal $sqlstate:literal,)*) => {
        /// The kind of an error. Clients may rely on its name and its SQLSTATE.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Code { $(#[doc = concat!("The error `", $name, "`, with SQLSTATE ", $sqlstate, ".")] $code,)* }

        impl Code {
            /// Every code, in the order of declaration.
            pub const ALL: &[Self] = &[$(Self::$code,)*];

            /// The code's name in HTTP responses.
            pub fn name(self) -> &'static str {
                match self { $(Self::$code => $name,)* }
            }

            /// The code's SQLSTATE in PostgreSQL's protocol.
            pub fn sqlstate(self) -> &'static str {
                match self { $(Self::$code => $sqlstate,)* }
            }
        }
    };
}

codes! {
    // Fix the statement.
    Syntax "syntax_error" "42601",
    UndefinedTable "undefined_table" "42P01",
    UndefinedColumn "undefined_column" "42703",
    UndefinedFunction "undefined_function" "42883",
    UndefinedObject "undefined_object" "42704",
    UndefinedParameter "undefined_parameter" "42P02",
    InvalidReference "invalid_column_reference" "42P10",
    AmbiguousColumn "ambiguous_column" "42702",
    DuplicateTable "duplicate_table" "42P07",
    DuplicateColumn "duplicate_column" "42701",
    DuplicateAlias "duplicate_alias" "42712",
    DuplicateObject "duplicate_object" "42710",
    WrongObjectType "wrong_object_type" "42809",
    DependentObjects "dependent_objects" "2BP01",
    InvalidDefinition "invalid_definition" "42P16",
    TypeMismatch "type_mismatch" "42804",
    Grouping "grouping_error" "42803",
    Windowing "windowing_error" "42P20",
    NotSupported "not_supported" "0A000",
    NotMaintainable "not_maintainable" "0A000",
    TooComplex "too_complex" "54001",

    // Fix the data.
    DivisionByZero "division_by_zero" "22012",
    OutOfRange "out_of_range" "22003",
    DatetimeOverflow "datetime_overflow" "22008",
    InvalidText "invalid_text" "22P02",
    InvalidDatetime "invalid_datetime" "22007",
    InvalidArgument "invalid_argument" "22023",
    StringTooLong "string_too_long" "22001",
    MoreThanOneRow "more_than_one_row" "21000",
    BadCopyFormat "bad_copy_format" "22P04",
    BadRow "bad_row" "22000",
    NotNull "not_null_violation" "23502",
    TooLate "too_late" "23514",
    TooEarly "too_early" "23514",
    DuplicateKey "unique_violation" "23505",

    // Fix the request.
    BadRequest "bad_request" "08P01",
    Unauthorized "unauthorized" "28P01",
    Forbidden "forbidden" "42501",
    TooLarge "too_large" "54000",
    SequenceConflict "sequence_conflict" "23505",
    AlreadyApplied "already_applied" "23505",
    HistoryGone "history_gone" "72000",
    Cancelled "cancelled" "57014",
    TransactionFailed "transaction_failed" "25P02",
    ReadOnly "read_only" "25006",

    // Resend it.
    Conflict "serialization_failure" "40001",
    Overloaded "overloaded" "53000",
    Unavailable "unavailable" "57P03",

    // Call an operator.
    ViewSuspended "view_suspended" "55000",
    DiskFull "disk_full" "53100",
    Damaged "damaged" "XX001",
    UnknownVersion "unknown_version" "XX000",
    CheckViolation "check_violation" "23514",
    DuplicateStatement "duplicate_prepared_statement" "42P05",
    UndefinedSchema "invalid_schema_name" "3F000",
    DuplicateSchema "duplicate_schema" "42P06",
    SessionEnded "session_ended" "57P01",
    Raised "raise_exception" "P0001",
    IndeterminateType "indeterminate_datatype" "42P18",
    AmbiguousParameter "ambiguous_parameter" "42P08",
}
