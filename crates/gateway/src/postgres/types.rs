//! Maps our types to the protocol's type OIDs, and reads parameter values.

use deltaflow_codec::decode::Quota;
use deltaflow_model::{Code, Error, Result, Type, Value};
use deltaflow_scalar::text::LocalTime;
use deltaflow_scalar::{Cost, binary, postgres};
use pgwire::api::Type as Pg;

pub(super) fn oid(ty: Type) -> u32 {
    postgres::about(ty).oid
}

/// Returns the type that a client declares by its OID, or `None` if the client leaves the type to be inferred.
pub(super) fn from_oid(oid: u32) -> Result<Option<Type>> {
    if let Some(known) = postgres::TYPES.iter().find(|known| known.oid == oid) {
        return Ok(Some(known.ty));
    }
    match Pg::from_oid(oid) {
        // An enum is inferred from its use, which gives its current labels.
        _ if oid == 0 || oid >= postgres::FIRST_USER_OID => Ok(None),
        Some(Pg::UNKNOWN) => Ok(None),
        other => {
            let name = other.map_or_else(|| format!("with OID {oid}"), |pg| pg.name().into());
            Err(Error::new(Code::NotSupported, format!("parameters of type {name} are not supported")))
        }
    }
}

/// Parses a parameter of a prepared statement, after charging the work to `quota`.
pub(crate) fn parse(
    bytes: Option<&[u8]>,
    ty: Type,
    is_binary: bool,
    times: &LocalTime,
    quota: &mut Quota,
) -> Result<Value> {
    let Some(bytes) = bytes else { return Ok(Value::Null) };
    if is_binary {
        quota.spend_on_parsing(Cost::of_binary(bytes, ty))?;
        return binary::parse(bytes, ty);
    }
    quota.spend_on_parsing(Cost::of_text(bytes, ty))?;
    let not_utf8 = |_| Error::new(Code::InvalidText, "invalid byte sequence for encoding \"UTF8\"");
    Ok(times.parse(str::from_utf8(bytes).map_err(not_utf8)?, ty, &mut Vec::new())?.to_value())
}
