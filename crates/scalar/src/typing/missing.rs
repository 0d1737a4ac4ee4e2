//! The names of functions that PostgreSQL has, so that a call of one that we lack is not taken for a misspelling.

/// The PostgreSQL functions that users are likely to try. The list is consulted only for a name that has no overloads
/// here.
const NAMES: &str = "acosd acosh age array_dims array_fill array_ndims array_positions array_to_json asind asinh atan2d \
    atand atanh bit_and bit_count bit_length bit_or bit_xor convert convert_from convert_to corr cosd cosh cotd \
    covar_pop covar_samp crc32 currval daterange decode encode enum_range erf erfc factorial format \
    generate_subscripts get_bit get_byte grouping inet_client_addr inet_server_addr inet_server_port int4range \
    int8range isfinite json_populate_record json_to_record json_to_recordset jsonb_insert jsonb_path_exists \
    jsonb_path_match jsonb_path_query jsonb_path_query_array jsonb_path_query_first jsonb_populate_record \
    jsonb_populate_recordset jsonb_pretty jsonb_to_record jsonb_to_recordset justify_days justify_hours \
    justify_interval lastval make_time min_scale nextval normalize num_nonnulls num_nulls numrange parse_ident \
    pg_advisory_lock pg_advisory_unlock pg_advisory_xact_lock pg_backend_pid \
    pg_cancel_backend pg_column_size pg_current_wal_lsn pg_database_size pg_is_in_recovery pg_notify \
    pg_postmaster_start_time pg_sleep pg_terminate_backend pg_try_advisory_lock plainto_tsquery quote_literal \
    quote_nullable range_agg regexp_instr regexp_matches regr_avgx regr_avgy regr_count regr_intercept regr_r2 \
    regr_slope regr_sxx regr_sxy regr_syy row_to_json set_bit set_byte set_config setseed setval sha224 sha256 sha384 \
    sha512 sind sinh tand tanh to_ascii to_bin to_date to_number to_oct to_timestamp to_tsquery to_tsvector trim_array \
    trim_scale ts_rank tsrange tstzrange txid_current unistr xmlagg";

/// Whether PostgreSQL is known to have a function of this name.
pub(super) fn is_in_postgres(name: &str) -> bool {
    NAMES.split_whitespace().any(|known| known == name)
}
